# retirement-1: the upgrade aborted a deposit that was accepted after an ineffective `selex abort`

**Found by** a model tester of recent fixes, as a regression of the first fix of [archives-2](archives-2-upgrade-applied-an-aborted-request.md). No release had it.

**Symptom.** Under 0.3, two of four replicas crashed in a deposit, and two stalled. `selex abort` aborted nothing, and the two then answered. After the upgrade, the deposit was aborted.

**Cause.** The command counted as a crash record. So a replica that had answered, but lacked the fingerprint, voted for the abort.

**Fix.** The command only delays the execution, and causes no vote.

**Test.** `request_that_an_earlier_release_was_told_to_abort_waits_for_receipts_without_a_vote`. The tester's script passes, also with a wiped replica.
