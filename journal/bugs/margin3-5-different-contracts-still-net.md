# margin3-5: two contracts with one symbol still netted

**Found by** a model tester of the import and of uploads.

**Symptom.** Positions that differed in `security_isin`, or in having a strike, needed 0.00.

**Cause.** A qualified descriptive column was ignored, and an empty cell stated nothing.

**Fix.** A descriptive column whose subject is the instrument is compared like a term. The existing lists of words are divided by subject for that. If any position states a strike or an expiry, an empty cell must agree with the instrument. That is decided after all rows, so their order does not matter.

**Test.** `descriptive_column_that_identifies_the_instrument_is_compared`, `empty_term_beside_a_stated_one_marks_another_contract`.

**Cost.** A file is refused if it has two names for one instrument, or fills in such a term only in some rows. A `#` before the column imports it.
