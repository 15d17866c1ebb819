# The proof of one result, and the evidence of a demotion

**Problem.** To show one result to a regulator, a clearing house had to hand over an archive file with every firm's requests. A demotion for a wrong result left only a
line in each replica's memory, without the request.

## The proof

The rejected options were not built, so their figures are calculations.

| Question | Option | Verdict |
|---|---|---|
| What the votes sign | The manifest, as before | It has 340 KB at 4,096 buckets. It also has the size of each client table, which with up to 256 clients is one firm's activity |
| | **A summary with the history's position, the members and the manifest's digest** | Chosen, from revision 4 on. A proof of a small cluster has under 2 KB |
| How a replica gets the later chunks' roots | From its index | No reads, but the history store would need a new format and a migration |
| | In one read | Up to 76 MB on the thread that also syncs the history, for which checkpoint votes wait |
| | **One read of up to 1 MiB per tick, and one proof at a time** | Chosen. Each client has one query in the queue. Another firm's record is refused after the first read |
| The distance to a stored certificate | 32 MiB, as before | 80,000 chunks in a quiet cluster, and a path of 2.9 MB |
| | **A chunk counts as at least 32 KiB** | Chosen. A path has about 1,000 chunks at most, for one more manifest per 1,024 checkpoints with requests |
| Replaced keys | Only forward from the verifier's file | A new file would exclude retired keys, but a firm could not verify its own old requests with its own directory |
| | **A checkpoint of each epoch, followed in both directions** | Chosen. It assumes that at most f keys of any one membership ever leak |
| Which replicas a client asks | f + 1 at once | Every proof would cost f + 1 times the reads |
| | **One after another, in random order** | Chosen |

My first plan took the first valid proof. But a faulty replica can send one without the epochs' checkpoints. That is valid for the firm, which knows the present members,
and useless for a regulator with the first file. So the client merges the authentic checkpoints, and returns once it has every epoch, or proofs from f + 1 replicas.

A key with fewer roles than its client must not read the replies to a stronger key, so the replica compares the record's roles with the key's. That did not suffice: see [disclosure.md](disclosure.md).

## The evidence

A report now has the reporter's first wrong receipt, and the state keeps those of the f + 1 reports that demote. A file on each replica would have been simpler, but
a wipe would lose it, and no backup or archive would have it. Reports are in no history record, so a restore takes the evidence from the archive's checkpoint.

- Receipts are not signed, since that would cost a signature per batch and recipient. So the evidence is a statement of f + 1 replicas, and not a self-contained proof.
- A faulty reporter can attach invented evidence to the demotion of a silent replica, or omit its own. An entry is therefore kept if any report has evidence, is marked
  unless all have, and a marked one is evicted first.
- Status is public, and a request's digest lets its holder poll for the reply. The evidence has a hash of that digest.

## Next

- Keep the chunks' roots in the index, or in a cache. A busy replica reads tens of megabytes per proof, so it serves only a few per second. That rate was not measured.
- A replica that lies while it is already demoted for another reason leaves no evidence, since no report on it is ordered.
