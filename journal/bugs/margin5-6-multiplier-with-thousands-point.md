# margin5-6: a multiplier of `1.000` imported as 1

**Found by** a model tester of margins.

**Symptom.** A comma-separated file with whole prices gave a requirement of 30,800 instead of 30,800,000.

**Cause.** Only quantities and amounts were checked for that ambiguity.

**Fix.** A multiplier with three decimals is refused if no number of `prices.csv` shows the mark, apart from an export's. A price such as `3.125` stays accepted on purpose: many contracts are quoted so, and release 0.5 read those files correctly.

**Test.** `multiplier_whose_point_may_mark_thousands_is_refused`.

**Cost.** Such a multiplier needs a fourth decimal, or none.
