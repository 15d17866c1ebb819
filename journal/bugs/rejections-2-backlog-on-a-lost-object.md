# rejections-2: a backlog on a lost object stops checkpoints if a replica fails meanwhile

**Found by** a model tester of recent fixes. It takes more than f faults. No answer was wrong.

**Symptom.** 100 keyed deposits find an object lost. After 27 rejections a replica is killed. The others get no answer, and no checkpoint follows until it returns.

**Cause,** by reading. Each write that was ordered before the listing leaves a version that needs its own search, which all replicas must answer.

**Not fixed.** Such a write is not suspended, so the absent replica may have executed it.

**An attempt.** If all replicas vote that they never had the result of one write, none has executed a later request that reads its version. So the deciding block also skipped that chain.
It passed this bug's test and the other 58 scenarios of `object_votes.rs`, `loss_votes.rs` and `lost_outcomes.rs`. With four seeds, all 100 writes were answered, where 1 is today.

It was discarded, because of a flaw that was found by reading. A checkpoint can cover the first write and not the rest of the chain. A replica that starts from it applies the block without that write, so it does not skip the chain,
and would execute it if a copy returned. Deriving the chain from the votes alone would let a replayed vote skip a later request that has a result.

A safe form lets each vote name the first and the last request of the chain, and promises for all of them. That needs a revision, and was not built. It would not help if the replica fails before its first vote, which is what remains of [recovery-1](recovery-1-restarted-replica-does-not-know-a-loss.md).

**Test.** `backlog_on_a_lost_object_is_rejected_although_a_replica_fails_meanwhile` is expected to fail.
