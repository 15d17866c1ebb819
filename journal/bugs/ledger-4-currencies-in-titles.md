# ledger-4: titles with other currencies imported, and harmless ones did not

**Found by:** a model tester of the fixes to the book.

**Symptom:** `Amounts in Canadian dollars`, `HK$` and `in 10,000 USD` imported as dollars. `All times in UTC` was refused.

**Cause:** Any dollar matched the book's, and any three capitals after `in` were a currency.

**Fix:** What follows `amounts in` or the like must be the book's currency, whether or not it is a known word. A qualified dollar is another
currency, and any power of ten after `in` is a factor.

**Test:** `title_with_a_scale_or_another_currency_is_refused` (margin/csv/tests/ambiguity.rs).

**Cost:** `Canadian dollars` is refused in a CAD book too.
