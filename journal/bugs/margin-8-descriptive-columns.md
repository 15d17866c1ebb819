# margin-8: `side_name` was ignored as a description

**Found by:** a model tester of the margin service.

**Symptom:** Sales imported as purchases, and euros as dollars.

**Cause:** Only the last word of a column's name was examined.

**Fix:** All other words must be known to be harmless, or name a column that the file also has. `as_of_time` and the like are book dates. An
unnamed first column is ignored only if it has row numbers.

**Test:** `column_is_descriptive_only_if_all_its_words_are` (margin/csv/tests/ambiguity.rs).

**Cost:** An unusual descriptive column needs a `#`.
