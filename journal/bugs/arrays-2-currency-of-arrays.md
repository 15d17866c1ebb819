# arrays-2: the arrays' currency changed the book's unit

**Found by** a model tester of release 0.5.

**Symptom.** With a `currency` column only in risk_arrays.csv, a book in cents imported as dollars.

**Cause.** Any file could state the book's currency.

**Fix.** That is refused, unless a price or a collateral has decimals, which a book in minor units cannot.

**Test.** `currency_of_the_arrays_does_not_change_the_unit_of_the_book`.

**Cost.** A book in whole dollars needs the column in another file too.
