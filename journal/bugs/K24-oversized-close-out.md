# K24: a portfolio that is too large to margin could not be closed out

**Found by:** a model tester that reproduced the known issues.

**Symptom:** `close_out` failed with "too large to margin".

**Cause:** It computed the destination's margin only for its reply.

**Fix:** From revision 3, `destination_margin` of a close-out or porting is null in that case.

**Test:** `portfolio_that_is_too_large_to_margin_is_closed_out_and_ported` (margin/service/tests).

**Cost:** The field's type is optional in Rust and Python.
