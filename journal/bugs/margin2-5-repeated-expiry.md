# margin2-5: a repeated expiry restarted the count of settlements

**Found by** a model tester of the margin service and its files.

**Symptom.** A daily job that named all contracts past their date never let one be removed.

**Cause.** `mark_expired` overwrote the state of every named instrument with 1.

**Fix.** From revision 5, `expire_instruments` marks only the instruments that have not expired.

**Test.** `repeated_expiry_keeps_the_count_of_settlements`.

**Cost.** None.
