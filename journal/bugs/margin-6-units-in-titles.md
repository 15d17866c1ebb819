# margin-6: a unit in a title was ignored

**Found by:** a model tester of the margin service.

**Symptom:** Under `USD '000` or `All amounts in EUR`, numbers imported as plain dollars.

**Cause:** Only seven plural words were checked.

**Fix:** A title is refused if it has a scale word, a factor, an abbreviation beside a currency, or a currency that is not the book's. A
title never sets the currency. Titles are free text, so this remains a list; refusing all titles would refuse ordinary reports.

**Test:** `title_with_a_scale_or_another_currency_is_refused` (margin/csv/tests/ambiguity.rs).

**Cost:** A title such as `Euro Stoxx positions` must be removed from a book in dollars.
