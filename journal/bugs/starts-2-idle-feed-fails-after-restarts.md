# starts-2: a feed fails after restarts although no write occurred (open)

**Found by** a model tester of change feeds, as a regression of [integrators-1](integrators-1-feed-that-begins-during-an-outage.md).

**Symptom.** A feed begins while its link is down, the replicas of an idle cluster restart, and the link returns. The feed fails as discarded.

**Cause.** `record_initial_checkpoint` dates a position at the checkpoint's block, and an idle cluster makes checkpoints too.

**Considered, not built.** The block time of the last request would have widened [starts-3](starts-3-feed-after-a-clock-step.md).
The history's position alone, from `find_position_before`, is the likely fix. `late_query_gets_the_position_at_the_start_of_its_feed` asserts
that a position before the checkpoint is unknown, and there was no time before the release to replace that test and have it reviewed.

**Test.** `feed_of_an_idle_cluster_starts_after_a_restart` is expected to fail.
