# returns-1: requests stop checkpoints after one store with lost objects returns

**Found by** a model tester of the fixes of listing-1 to listing-4, on real processes. The loss takes more than f faults. No answer was wrong.

**Steps**, on four replicas with `--standbys 0`:

1. Copy each stopped replica's `objects/`. Start them, and deposit into a quarter of 48 portfolios.
2. Stop them, and damage every copy of the 48. Start them, and read, deposit into and trade each one. All calls are rejected.
3. After a checkpoint, kill all replicas. Put replica 1's copy back, and start all but replica 2.
4. Send a deposit for each portfolio at once, 30% of them with keys, and then 40 trades with intact portfolios.

**Symptom.** One keyed deposit and 20 trades got no answer, and nor did reads of their intact portfolios. No checkpoint followed until replica 2 started. That happened in every run, also with pauses of 8 and 10 s
in step 2, so it is not the remainder of [recovery-1](recovery-1-restarted-replica-does-not-know-a-loss.md). Without the returned copy, every call was answered. Before losses were ordered, none was.

**Cause.** A build that logged the open requests showed that blocks had already rejected them, and that their tasks waited for an *intact* input. The rejected writes of step 2 had given new versions to
empty key tables and to the sellers. Where replicas 1 and 2 were the maintainers, the old store lacked those versions, and the other holder was down. Their contents had not changed, but only the exact version counted.

The guesses that losses were not yet listed, or that damaged copies got votes, were wrong. A simulated scenario shows it only if the whole store is replaced, after the checkpoint is on disk.

**Fix.** A search for a version of the stable checkpoint accepts an older version with its digest, and the worker stores it as that version. An empty version is created in the cache. This extends
[listing-3](listing-3-returned-copy-after-a-rejected-write.md) to objects that are not listed. A lost version must not return while a request that was not suspended depends on its absence.
So a replica refuses, until a checkpoint covers the listing, if it knows the loss or has a promise or a decision for such a request. It answers no search before it has applied the blocks from before its start.

| Other option | Why not |
|---|---|
| Every fetch and load accepts an older version | It changes the path of ordinary requests, and a version could return after all replicas have stated that they lack it |
| Empty versions are stored too | It was tried. Within f faults, workers without the bucket kept them forever, which failed a random run |
| A failed write keeps the version | Later requests get their input versions before its outcome is known |

**Tests.** `store_from_before_a_failed_write_suffices_while_the_other_maintainers_are_down` and `store_from_before_a_rejected_keyed_write_suffices_while_the_other_maintainer_is_down` fail without the fix.

| Unanswered calls in step 4, on real processes | Before | With the fix |
|---|---|---|
| The deposits of step 1 have no keys | 21 | 0 |
| Four of them have keys, as in the tester's script | 21 | 2 |

Two of those four keys are for portfolios of replicas 1 and 2. They were accepted after the stores were copied, so only the stopped replica has their tables. Such requests have to wait, since going on would lose accepted data:
`request_waits_for_the_only_replica_that_has_an_accepted_write`.
A run with damaged stores also left one deposit waiting, and none without keys. The likely cause is the same, since a rejection changes the key index.

**Cost.** The first request for such a version waits 2 s for the search. A faulty replica's query can make a worker read an unchanged outdated copy once, and record its new version.
