# margin-11: a stray quote dropped rows

**Found by:** a model tester of the margin service.

**Symptom:** All rows up to the next quote became part of a note.

**Cause:** Only a chunk's last record was checked for an unclosed quote.

**Fix:** A new book's record, header or title is refused if two of its lines each have a whole row's fields. Strict quoting would not
suffice, since two ditto marks are valid CSV. An export has row counts instead.

**Test:** `quoted_field_that_contains_rows_is_refused` (margin/csv/tests/ambiguity.rs).

**Cost:** One scan of each record for line breaks.
