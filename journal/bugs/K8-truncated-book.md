# K8: a truncated book imported

**Found by:** a model tester that reproduced the known issues.

**Symptom:** A last owner `GSI2` that was cut to `GSI` gave the portfolio to another firm. A file cut between rows lost positions.

**Cause:** Unterminated text passed if it was as long as in the row before.

**Fix:** A last value that is read needs a line break or a closing character, unless the value itself rules out a cut, as a name from
another file does if it starts no longer one.

A cut exactly between two rows is **not fixed**: the result has the same bytes as a valid smaller book, so no rule can refuse one and import
the other. Requiring a row count would refuse every ordinary file. Exports have one.

**Test:** `last_value_without_a_line_break_is_refused` (margin/csv/tests/ambiguity.rs).

**Cost:** More files need a final line break.

**Expected to fail:** `file_that_is_truncated_between_rows_is_refused`.
