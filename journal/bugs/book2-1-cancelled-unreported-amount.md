# book2-1: `selex settle` undid a portfolio's settlement

**Found by** a model tester of the fix of [K11](K11-one-sided-settlements.md), as its regression.

**Symptom.** After an early finish, a portfolio stored an unreported amount of 600,000. The price returned, so the next settlement reported 0. Its repeat reported 600,000 on one side, and the collateral was too high by that.

**Cause.** A report of 0 stored nothing, also if two amounts had cancelled. The confirmed finish then discarded the prices, from which the portfolio's settlement was computed.

**Fix.** From revision 3, a report also writes if the settlement has changed the collateral. So every report leaves an object whose funds no longer depend on those prices.

**Test.** `settlement_that_cancels_an_unreported_amount_is_stored` (margin/service/tests).
