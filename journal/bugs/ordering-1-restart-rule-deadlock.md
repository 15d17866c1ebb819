# ordering-1: the restart rule deadlocked after a rolling restart during a disk stall

**Found by** a model tester of ordering.

**Symptom.** One replica of four was down, and another's disk hung. After a restart of the three in turn, two never voted again.

**Cause.** The stalled replica had entered a view on a certificate with its own unsynced vote, and answered probes with that view. A prober kept
each peer's first answer, and waited for that certificate. The restart lost the vote, and the certificate then needed the probers' votes.

**Fix.** A prober keeps each peer's lowest answer. The rule is as strong as before: that answer could have been the first, had the earlier ones been lost.
The other records of peers' statements in agreement, epochs and clock readings, already keep the latest.

**Test.** `rolling_restart_during_a_disk_stall_resumes_ordering`.
