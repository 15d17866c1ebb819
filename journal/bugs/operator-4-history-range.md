# operator-4: `history` succeeded for a range outside the archive

**Found by** a model tester of the operations.

**Symptom.** With one bound outside the archive, or with swapped bounds, it printed nothing and exited with 0.

**Cause.** The other bound defaulted to the archive's own, which made the range empty.

**Fix.** Each given bound must be in the archive, and the first must not be after the last.

**Tests.** `restore_applies_the_archive_up_to_any_request_and_history_prints_it`.

**Cost.** None.
