# margin-7: a cancelled trade imported as a position

**Found by:** a model tester of the margin service.

**Symptom:** A new book's row with `lot_kind` `cancelled` offset a real position.

**Cause:** The kinds of an export, where another lot reverses it, were accepted in any book.

**Fix:** `cancelled` and `migrated` need an export's manifest.

**Test:** `only_an_export_has_cancelled_or_migrated_lots` (margin/csv/tests/ambiguity.rs).

**Cost:** None.
