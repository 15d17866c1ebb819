# losses-1: a paused log reader was taken for a deadlock, and an accepted write was aborted

**Found by** a model tester of 5ea7d706, with real processes. No replica was faulty, and no release had the bug.

**Symptom.** A service printed to standard error in `execute`. All replicas were killed after a write's reply, before they had stored its fingerprint. They restarted with a full pipe as their standard error.
After two timeouts, the accepted write was aborted.

**Cause,** by reading. The log thread held the lock of standard error while it slept in `write`, and the execution waited for that lock. The watchdog took those thread states for a deadlock, and recorded it like a crash.

**Fix.** [That commit is reverted](K17-hang-while-a-replica-is-down.md#a-reverted-attempt-thread-states-as-evidence).

**Test.** `paused_log_reader_on_all_replicas_aborts_no_accepted_request` (real processes). It fails if the watchdog has that commit's check of thread states. The tester's scenario passed with a build that omitted the check.
