# margin2-7: arrays that were added to an export were unused

**Found by** a model tester of the margin service and its files.

**Symptom.** The import announced them, but the requirement stayed 240,490.00 instead of 900,000.00.

**Cause.** An export always kept its logic version.

**Fix.** Arrays that the manifest does not name are checked like a new book's, and select version 3. An export's own arrays under an earlier version get a warning.

**Test.** `arrays_that_are_added_to_an_export_are_checked_and_used`.

**Cost.** None.
