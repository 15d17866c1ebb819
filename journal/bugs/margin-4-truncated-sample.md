# margin-4: a cut cell decided the decimal mark

**Found by:** a model tester of the margin service.

**Symptom:** In a file over 4 MiB, every `"959,000"` imported as 959.00.

**Cause:** The sample from which the mark is inferred ended within a cell, and `959,00` is a number only with a decimal comma.

**Fix:** The sample has whole rows only. In the same spirit, a collateral of `250.000` is refused where no number shows the mark, as a
quantity already was.

**Test:** `cell_at_the_end_of_the_first_chunk_does_not_decide_the_decimal_mark`, `collateral_whose_point_may_mark_thousands_is_refused`
(margin/csv/tests/ambiguity.rs).

**Cost:** One more pass over the first chunk.
