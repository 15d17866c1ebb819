# margin-17: invalid bytes merged two firms

**Found by:** a model tester of the margin service.

**Symptom:** After a UTF-8 byte order mark, `Müller` and `Möller` in Windows-1252 became one owner.

**Cause:** The decoder replaced invalid bytes before the import saw them.

**Fix:** UTF-8 passes through unchanged. A new book's value with U+FFFD is refused, which covers UTF-16.

**Test:** `invalid_text_is_never_replaced` (margin/csv/tests/ambiguity.rs).

**Cost:** None.
