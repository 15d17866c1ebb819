# integrators-3: a totals row's text was ignored

**Found by** a model tester of the integrations.

**Symptom.** A USD book imported as written with the row `Total (in thousands),,3000.00` or `Total (EUR),,3000.00`. `Total: 9000.00` was not compared with the sum of 3000.00.

**Cause.** Only one cell of a totals row was read.

**Fix.** Each text cell gets a title's checks of scale and currency. If the summed column is empty, a number in the label or after the last column must be the sum or the row count.
An integer beside a word such as `firms` is another count, and is not compared.

**Tests.** `totals_row_with_a_scale_or_another_currency_is_refused`, `total_outside_its_column_is_compared_with_the_sum`, and `consistent_totals_row_is_skipped` as their control.
