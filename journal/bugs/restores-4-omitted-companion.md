# restores-4: an omitted trade table of release 0.2 got no mark

**Found by:** a model tester of the fixes to restores and the book.

**Symptom:** After `--omit-lost-objects` omitted such a table, the repeat of a cancelled trade was booked. The restore did not name the portfolio.

**Cause:** Those tables are companions, and the fix of leads-4 marked only objects that may hold idempotency keys.

**Fix:** The restore adds the mark to the root of the parent's table, whose entries stay, and names the parent. A mark in the companion
itself would refuse fewer trades, but other services have their own format there.

**Test:** `restore_marks_an_omitted_companion_and_names_its_parent` (crates/selex-operations/tests).

**Cost:** For 24 hours, the portfolio refuses new trade identifiers, and for an hour new order identifiers.
