# K11: an early finish, an export or a cancellation lost part of a settlement

**Found by:** a model tester that reproduced the known issues.

**Symptom:** An early `finish_settlement` undid the unreported side. An export during a settlement lost its amounts. A cancelled trade's
credit stayed after an export.

**Cause:** The finish discarded the saved prices. The export had no amounts. Only the trade table had the credit, and only for 24 hours.

**Fix:** From revision 3, the prices stay until the next start, whose amounts include any skipped settlement. The export carries the open
settlement and each portfolio's amounts. A lot stores its credit in one more record, which the export carries too.

A market that nearly fills its 24 MiB at first discarded the prices of a finished settlement when a change needed their space. It now refuses
the change, until a finish with `confirm` states that all portfolios are reported. The service cannot know that itself: counting portfolios would
make `open_portfolio` a shared write. Refusing until the next start would freeze such a market's prices for a day.

The lots of earlier releases have no credit, and it cannot be derived, because the market price of their time is not stored. Their amendment is refused
while the portfolio has credit that no lot accounts for. To keep that from other trades, a lot of revision 3 or of an import flags a credit of 0.

**Test:** `early_finish_undoes_no_part_of_the_settlement`, the same `_in_the_largest_market`, `cancellation_takes_back_the_credit_of_an_old_or_exported_trade`,
`trade_whose_credit_is_not_recorded_is_cancelled_only_after_a_settlement` (margin/service/tests). `open_settlement_is_completed_in_the_imported_cluster` (margin/cli/tests/cluster).

**Cost:** 8 bytes per instrument for the prices; keeping the earlier list of changed prices was [too slow](ledger-3-settlement-snapshot.md). A trade
with a credit takes 32 more bytes. A program that settles a nearly full market must send `confirm`. Amending an old trade may have to wait for a settlement.
