# record8-1: a feed that begins at a whole start reports changes from before the stop

**Found by** a model tester of the core, as a regression of the fix of [starts-3](starts-3-feed-after-a-clock-step.md). It partly brings back [commands-4](commands-4-present-after-a-restart.md).

**Symptom.** After three deposits and a stop of 30 s, feeds of all interfaces that began with the replicas also reported those deposits. Nothing was omitted.

**Cause,** by reading. The feed's wait is subtracted from the running time, which excludes the stop.

**Not fixed,** and no fix was tried. The fix of starts-3 stays, since a silent omission is worse than an early start.

**Test.** `feed_that_begins_during_a_stop_reports_no_earlier_change` is expected to fail.
