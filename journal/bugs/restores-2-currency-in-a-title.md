# restores-2: a title's currency was ignored

**Found by:** a model tester of the fixes to restores and the book.

**Symptom:** A file with the title `All amounts shown in CZK` imported into a book in dollars. The fix of ledger-4 brought this back.

**Cause:** To accept `All times in UTC`, a code other than the 24 that cells may state counted only after one of 11 words and `in`.

**Fix:** Every code of ISO 4217, and `NIS`, `NTD` and `RMB`, counts after any `in`, and alone in parentheses.

**Test:** `title_with_a_scale_or_another_currency_is_refused` (margin/csv/tests).

**Cost:** A title such as `Positions in AMD`, whose ticker is also a currency, is refused.
