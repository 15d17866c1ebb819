# ordering2-2 and ordering2-2b: a faulty replica replayed a firm's reads, and the firm was refused as a flood

**Found by** a model tester of the ordering, with one faulty replica.

**Symptom.** The replica submitted a firm's signed `get_positions` again (ordering2-2), or as the leader put 400 copies in each block (ordering2-2b). Each copy was executed and counted
against the firm's share of the history, so the firm's calls were refused.

**Cause.** No session retains a read with a large reply or a read-only key. Only a cache of 64 MiB recognized a repeat, and voters took repeats for requests without an effect.

**Fix.** [Replicas keep each such read until its deadline](../replayed-reads.md), do not admit it again, and vote for at most one repeat, which no client is charged for. It needs no revision.

The same mistake elsewhere: a replayed acknowledgement was pooled again, and used up its signer's limit on forbidden requests. It is now answered at once.

**Tests.** `read_whose_reply_is_evicted_is_not_admitted_again`, `leader_repeats_a_read_at_most_once_and_not_on_its_signers_account` and `applied_acknowledgement_is_not_admitted_again`.

**Cost.** About 70 bytes per such read until its deadline. A client that misses an evicted reply waits 2 s before it reads again.
