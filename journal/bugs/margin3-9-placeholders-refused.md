# margin3-9: files that release 0.5 read correctly were refused

**Found by** a model tester of the import and of uploads.

**Symptom.** `N/A`, `XX` or `0` in `put_call`, `N/A` in `isin`, `-` in `unrealized_profit`, or no line break after an empty `put_call` failed the import.

**Cause.** Release 0.5 ignored these columns, and their new comparison took only punctuation for a placeholder.

**Fix.** They accept the placeholders that names already have. `put_call` also accepts a filler or a linear type, and may end `positions.csv`.

**Test.** `placeholder_states_nothing`.

**Cost.** FIX writes a put as 0. A file with only such puts, and without `type` and `strike`, cannot be told from one of futures, as in release 0.5. `prices.csv` still needs the line break, since a lost `P` would make an option linear.

**Expected to fail:** `put_that_only_the_code_0_of_fix_marks_is_an_option_or_is_refused`.
