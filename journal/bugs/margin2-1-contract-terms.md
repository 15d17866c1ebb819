# margin2-1, margin2-2, reports2-15: a position could differ from its instrument

**Found by** a model tester of the margin service and its files.

**Symptom.** An option that only `put_call` marked imported as a future (margin2-1). Positions with another strike or `put` in place of `call` netted to a requirement of 0.00 (margin2-2).
The same expiry in two notations was refused (reports2-15).

**Cause.** `put_call` and `underlying` were ignored, `type` and `strike` were reduced to one flag, and expiries were compared as bytes.

**Fix.** `import/contract.rs` keeps the first value that any row states for an instrument's type, strike, call or put, underlying, ISIN and exchange, and refuses another. Expiries are compared as dates.
`unrealized_profit` and `equity` in a new book were ignored too, and must now agree with the lots.

**Test.** margin/csv/tests/contracts.rs, and `stated_profit_and_equity_must_agree_with_the_lots`.

**Cost.** A file whose `exchange` is each trade's venue needs `#` before that name. So does a `put_call` such as `1` without a `type` or `strike`.
