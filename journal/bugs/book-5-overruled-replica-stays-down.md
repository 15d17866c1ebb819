# book-5: `selex up` left a replica down that an abort had overruled

**Found by** a model review of aborts.

**Symptom.** The replica halted, which is exit status 1, because its outcome contradicted f + 1 receipts.

**Cause.** Those receipts can arrive before the aborting block, which would have ended it as a crash does.

**Fix.** A contradiction by f + 1 receipts of `Aborted` ends it in that way too, and so does one after an abort that no checkpoint covers yet. The simulator no longer lets an overruled replica halt.

**Test.** `replica_that_an_abort_overrules_ends_as_after_a_crash` (simulator).

**Cost.** None.
