# margin2-8: a sorted export broke spreads

**Found by** a model tester of the margin service and its files.

**Symptom.** Cancelling a spread created 90,000.00 of equity, or was rejected.

**Cause.** An amendment pairs adjacent lots with the retained legs by index, and only the order of the rows carried that.

**Fix.** Format 5 has a `sort_index` for lots, instruments and classes, so the imported objects are the same in any row order. In earlier formats, `order_legs` joins a trade's lots and orders them by retained_trades.csv.
A `leg_index` alone would have left `get_positions` and `get_market` dependent on the order.

**Test.** margin/csv/tests/round_trip/clearing_days.rs. Its property test also passed with 1,460 further seeds. One of those first showed that the lots of a later close-out can be in another order, since
slots are renumbered. The manual says so, and the test sorts such lots.

**Cost.** Release 0.5 cannot import format 5. A trade that a sorted export of an earlier format no longer retains keeps the rows' order of its legs, which changes no amount.
