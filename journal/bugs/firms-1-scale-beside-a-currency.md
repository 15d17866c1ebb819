# firms-1: a title's scale was ignored beside most currencies

**Found by** a model tester of the firms' interfaces.

**Symptom.** `Amounts in CZK m`, `USD tn` and `Units: MM` imported unscaled.

**Cause.** Scales were a list, and counted only beside 24 currencies.

**Fix.** [All currencies](book-4-currencies-in-any-notation.md) count. A title that names a currency or a unit may have only known, harmless words, as a column's name may. Other titles are still checked against the list of scales: known words only would refuse every title with a firm's name.

**Test.** `title_with_a_scale_or_another_currency_is_refused` (margin/csv/tests).

**Cost.** A title such as `ACME book in USD` must be removed.
