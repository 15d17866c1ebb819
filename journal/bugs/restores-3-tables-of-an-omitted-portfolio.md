# restores-3: a reopened portfolio confirmed trades that it lacked

**Found by:** a model tester of the fixes to restores and the book.

**Symptom:** After `--omit-lost-objects` omitted a portfolio, a new one of that name answered `duplicate_trade` without having the lot, and
`applied` to the repeat of a keyed deposit without having the collateral.

**Cause:** The restore kept the portfolio's intact table nodes and companions, and the new portfolio inherited them.

**Fix:** The restore finds the lost objects before it loads any, omits their companions, and replaces their table nodes by the mark of a lost table. Empty tables would
instead let a repeat book a cancelled trade again.

**Test:** `restore_marks_the_intact_tables_of_an_omitted_object` (crates/selex-operations/tests).

**Cost:** For 24 hours, a reopened portfolio that had a table takes no trade. A restore makes one more pass over the objects' lengths.
