# Replays of reads that no session retains

**Problem.** A session does not retain a read with a large reply or a read-only key, so the order gave each copy of one a sequence number, and charged it to its signer.
Any replica has the signed request, and can repeat it until its deadline ([ordering2-2](bugs/ordering2-2-ordering2-2b-replayed-reads.md)).

The rejected options were not built.

| Option | Verdict |
|---|---|
| Retain each such read's digest in the client's record | Exact, but it changes the checkpoints, so it protects nobody before revision 5 is activated. A read-only key would also write to its client's record, which every checkpoint copies |
| A local table, and no vote for any block that repeats a read | A correct leader that has installed a checkpoint lacks the table, and may have such a read in its pool. Its blocks would fail until that read's deadline, after an ordinary restart |
| **A local table, and no vote for a third copy or for two in the unapplied blocks** | Chosen. A correct leader knows its block's ancestors, and sees its own repeat. The second copy counts under an account of no client |

The table keeps 8 bytes of the digest until the deadline, and the reply only while 64 MiB last. Before, a client whose reply was evicted had its request ordered again.
Now it gets `NotReady` for 2 s, in which the executors' replies usually arrive, and then `SessionClosed`, on which clients since release 0.4 sign a new request.
An immediate `SessionClosed` could overtake large replies on a slow link, at every attempt.

## What remains

- A faulty leader can double the cluster's work for these reads, at no cost to their signers.
- A leader of release 0.5 admits a replay once its cache has evicted the reply. During an upgrade, a faulty replica can thus make its blocks lose the votes of the upgraded replicas.
- Beyond 2^20 such reads within their deadlines, those with the latest deadlines are unprotected.
