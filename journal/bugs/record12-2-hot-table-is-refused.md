# record12-2: the independent check's hot table no longer imported

**Found by** a model tester of the final build, and by the full check's run with `--hot-share`.

**Cause.** Its book has `retained_trades.csv` and no manifest, which the import refuses since the fix of margin5-3. No test in CI used that book.

**Fix.** The book has a manifest. The run's traffic and checks are unchanged.

**Test.** `test_book_with_a_hot_table_imports`.

That tester also found that a multiplier of `1.000e+00` is refused as ambiguous, if no other number shows the decimal mark (record12-1). That stays: the message says to write only digits, and the last exemption had let a wrong value pass.
