# resumption-1: a feed that started after a restart omitted changes

**Found by** a model tester of recent fixes, as a regression of the first fix of [commands-4](commands-4-present-after-a-restart.md). No release had it.

**Symptom.** All replicas restarted, and their first checkpoint was 5 s late. A new feed omitted five deposits that were sent 2 s after its start, without an error.

**Cause.** Replicas reported no present until that checkpoint, which then covered the deposits.

**Fix.** A replica reports a present as soon as it serves calls: its certified checkpoint, or its start if that is later.

**Test.** `restarted_replica_reports_the_present_as_soon_as_it_is_ready` failed without the fix.
