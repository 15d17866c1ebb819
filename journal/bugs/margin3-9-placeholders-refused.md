# margin3-9: files that release 0.5 read correctly were refused

**Found by** a model tester of the import and of uploads.

**Symptom.** `N/A`, `XX` or `0` in `put_call`, `N/A` in `isin`, `-` in `unrealized_profit`, or no line break after an empty `put_call` failed the import.

**Cause.** Release 0.5 ignored these columns, and their new comparison took only punctuation for a placeholder.

**Fix.** They accept the placeholders that names already have. `put_call` also accepts a filler or a linear type, and may end `positions.csv`.

**Test.** `placeholder_states_nothing`.

**Cost.** `prices.csv` still needs the line break, since a lost `P` would make an option linear.

## A put with FIX's code 0

That fix let a put import as a future, as in release 0.5, if only a `put_call` of 0 marks it.

**Fix.** FIX leaves the field of a linear instrument empty, whereas a filler is in every such row. So a file is refused if only some of its unmarked rows have 0. A `type` or a `strike` column, there or in `prices.csv`, settles the question.

**Test.** `code_0_that_only_some_instruments_have_is_refused_unless_a_type_or_a_strike_explains_it`.

**Cost.** A book of linear instruments with 0 in some rows and another placeholder in others needs a `type` column, or `#put_call`.

**No fix is possible** if every unmarked row has 0. `instrument,price,multiplier,put_call` with the row `X,100,1,0` is both a put and a future with a filler. Release 0.5 read the second correctly, so it must import, and
no margin suits both without an array. The import warns that it takes such rows as linear. To refuse them instead, make that warning in `report_zero_codes` an error.

**Expected to fail:** `put_that_only_the_code_0_of_fix_marks_is_an_option_or_is_refused`.
