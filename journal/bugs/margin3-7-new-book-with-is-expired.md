# margin3-7: `is_expired` removed the margin of a live contract in a new book

**Found by** a model tester of the import and of uploads.

**Symptom.** 10 futures that expire in 2035 needed 0.00, without a warning.

**Cause.** The flag was honored outside an export.

**Fix.** There it needs an `expiry` up to today, and gets a warning.

**Test.** `new_book_has_an_expired_instrument_only_after_its_expiry`.

**Cost.** An export with an instrument that expired early needs its manifest.
