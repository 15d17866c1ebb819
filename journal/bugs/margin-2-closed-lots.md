# margin-2: an export forgot ported and closed-out trades

**Found by:** a model tester of the margin service.

**Symptom:** After an export and import, a repeat of such a trade was booked again.

**Cause:** An imported or day-old trade is retained only by its lot, and the export wrote only open lots.

**Fix:** The export writes `closed_lots.csv`, which imports as closed lots. Rows in `retained_trades.csv` would have ended after 24 hours
and lacked the counterparty, so the copy would still have answered differently.

**Test:** `imported_export_answers_random_requests_as_its_source` (margin/csv/tests/round_trip.rs) sends the same random requests to a book
and to its copy through the real files.

**Cost:** Export format 4. Exports of earlier releases lack these lots for good.
