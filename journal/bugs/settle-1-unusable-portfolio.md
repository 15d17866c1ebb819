# settle-1: one unusable portfolio stopped every settlement and export

**Found by** a model tester of the margin service, by reading. It was then reproduced on release 0.5.

**Symptom.** After one portfolio had missed eight confirmed settlements, `export` and `settle --dry-run` failed, and `settle` never finished, so no later settlement could start.

**Cause.** That portfolio's position has lost its final price, and the tools treated its permanent error like one that a repeat can resolve.

**Fix.** `settle` and `deficits` name it in a warning and continue. `export` omits it, and the import needs `--discard unusable-portfolios`. No outcome of a request changes.

**Test.** `unusable_portfolio_is_named_and_stops_neither_a_settlement_nor_an_export`.

**Cost.** The portfolio itself stays unusable until a restore.
