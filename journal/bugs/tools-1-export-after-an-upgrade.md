# tools-1: an export counted an upgrade's stop as retention

**Found by:** a model tester of the operator's tools.

**Symptom:** An export before the first request after a 48-hour upgrade from release 0.2 had no retained trades, so a cancelled trade was
booked again.

**Cause:** That state has no running time yet, and the export used the block time.

**Fix:** The export and the upgrade take the running time from one function.

**Test:** `retention_of_an_upgraded_state_counts_from_its_last_request` (margin/csv/tests/round_trip.rs).

**Cost:** None.
