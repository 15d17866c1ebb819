# K11: an early finish, an export or a cancellation lost part of a settlement

**Found by:** a model tester that reproduced the known issues.

**Symptom:** An early `finish_settlement` undid the unreported side. An export during a settlement lost its amounts. A cancelled trade's
credit stayed after an export.

**Cause:** The finish discarded the saved prices. The export had no amounts. Only the trade table had the credit, and only for 24 hours.

**Fix:** From revision 3, the prices stay until the next start, whose amounts include any skipped settlement. The export carries the open
settlement and each portfolio's amounts. A lot stores its credit in one more record, which the export carries too.

Two cases remain. A market that nearly fills its 24 MiB may have no space for the prices of a finished settlement, and then
discards them rather than refuse prices. The lots of earlier releases have no credit.

**Test:** `early_finish_undoes_no_part_of_the_settlement`, `cancellation_takes_back_the_credit_of_an_old_or_exported_trade`
(margin/service/tests). `open_settlement_is_completed_in_the_imported_cluster` (margin/cli/tests/cluster).

**Cost:** 8 bytes per instrument for the prices; keeping the earlier list of changed prices was [too slow](ledger-3-settlement-snapshot.md). A trade
with a credit takes 32 more bytes.

**Expected to fail:** `early_finish_undoes_no_part_of_the_settlement_in_the_largest_market`, `cancellation_takes_back_the_credit_of_an_old_trade_of_revision_2`.
