# starts-1: one outdated replica selected a feed's start

**Found by** a model tester of change feeds, as a regression of [integrators-1](integrators-1-feed-that-begins-during-an-outage.md). No release had it.

**Symptom.** A feed began while its link was down and one replica was paused. Another replica restarted before the link returned. 19 of 37 feeds reported changes from 15 s before their start.

**Cause.** The client took the median of the first 2f + 1 responses. That of no position, an outdated one and the correct one is the outdated one.

**Fix.** The client accepts the median at once only if f + 1 replicas report it or an earlier position. Otherwise it waits up to 3 s for further responses.
After that, the feed can still start early, but omits nothing.

**Test.** `outdated_start_position_applies_only_if_no_further_replica_responds`.
