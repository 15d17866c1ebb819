# reports2-14: a totals row of the arrays became an instrument

**Found by** a model tester of bug reports of similar systems.

**Symptom.** It also hid a missing row from `--control-total`. Separately, a currency with three decimals could not have profits below 1,000.

**Cause.** The schema had no column for totals, and `parse_profit` lacked the exception that collateral has.

**Fix.** `profit_1` is that column, and both use `parse_amount`.

**Test.** `totals_row_is_verified_and_skipped`, `profit_may_have_the_three_decimals_of_its_currency`.

**Cost.** An instrument named like a total needs `'`, as in prices.csv.
