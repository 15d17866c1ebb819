# book-4: titles with `czk`, `kronor` or `kUS$` imported as dollars

**Found by** a model review of the import.

**Symptom.** Such a title was skipped, so its currency or scale was not applied.

**Cause.** Currencies, scaled currencies and scales beside a currency each had their own, shorter list.

**Fix.** One function decides whether a word is a currency: any ISO 4217 code, name or symbol, in any letter case. All three rules use it. Titles are free text, so a word that no list has still passes. The only closed rule would refuse all titles.

**Test.** `title_with_a_scale_or_another_currency_is_refused` (margin/csv/tests).

**Cost.** A name such as `kronor` is refused in a book in SEK too, since several currencies share it.
