# record8-2: a feed that begins during a restart fails if the earlier history has expired

**Found by** a model tester of the core, as a regression of the fix of [starts-3](starts-3-feed-after-a-clock-step.md).

**Symptom.** With `history_retention_s = 10` and 45 s without requests, feeds of all interfaces failed as discarded. They started with the default retention.

**Cause.** `find_position_before` finds neither a chunk that is old enough nor the history's origin.

**Not fixed,** and no fix was tried. The fix of starts-3 stays, since a silent omission is worse than an error.

**Test.** Only the tester's script.
