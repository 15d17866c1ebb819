# K3: old timeouts aborted a deposit that a removed worker had answered

**Found by** a model tester (known).

**Symptom.** Each replica's worker timed out on a deposit. Two temporary workers executed it, and it was accepted. After a crash of all and the removal of those workers, it was aborted.

**Cause.** "Never answered" was read from the workers' files, and trusted if the coordinator knew no other worker now.

**Fix.** The coordinator keeps that fact in its own file, and removes it there before it takes a result from any worker. See [the design](../ordered-aborts.md).

**Test.** `old_timeouts_do_not_abort_the_accepted_result_of_a_removed_worker` (sim).

**Cost.** That of the design.
