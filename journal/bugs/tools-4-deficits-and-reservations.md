# tools-4: `deficits` counted reservations

**Found by:** a model tester of the operator's tools.

**Symptom:** A portfolio whose equity was four times its requirement was listed.

**Cause:** The command used `excess`, which subtracts `reserved`.

**Fix:** It filters and sorts by the requirement less the equity.

**Test:** `reservation_is_no_deficit` (margin/cli/tests/cluster).

**Cost:** None.
