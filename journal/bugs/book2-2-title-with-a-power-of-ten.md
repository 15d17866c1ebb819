# book2-2: a title with a power of ten imported unscaled

**Found by** a model tester of the book's import.

**Symptom.** `USD 10^6`, `Collateral (×10³)`, `Collateral (1e6)`, `Collateral (MMs)` and `単位:百万` imported unscaled.

**Cause.** Only runs of letters and numbers of three or more digits were checked.

**Fix.** A power of ten, the plural of an abbreviation, and a Chinese or Japanese numeral that ends a word are scales in any title.

**Test.** `title_with_a_scale_or_another_currency_is_refused` (margin/csv/tests).

**Cost.** A title with an identifier such as `1E2` must be removed.
