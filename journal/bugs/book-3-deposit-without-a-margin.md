# book-3: a portfolio that is too large to margin took no deposit

**Found by** a model review of the margin service.

**Symptom.** The deposit failed with "too large to margin".

**Cause.** It computed the margin only for its reply.

**Fix.** From revision 3, the reply's `margin` is null in that case.

**Test.** `portfolio_that_is_too_large_to_margin_takes_a_deposit_and_allows_no_withdrawal` (margin/service/tests).

**Cost.** The field's type is optional in Rust and Python.
