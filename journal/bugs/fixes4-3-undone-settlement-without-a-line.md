# fixes4-3: a confirmed finish undid a portfolio's settlement without a line in its feed

**Found by** a model tester of the fix of [feeds-1](feeds-1-settlement-without-a-line.md).

**Symptom.** The clearing house confirmed `finish_settlement` although a portfolio was not reported. That portfolio's collateral returned from 950,000.00 to 900,000.00, and its feed had no line.

**Cause.** The finish discards the settlement's prices, so reads no longer apply them. `describe_shared_change` described only the start.

**Fix.** From revision 5 on, every feed has a line for a confirmed finish too. The finish reads no portfolio, so it cannot tell which ones it affects.

**Test.** `feed_has_a_finish_that_can_undo_a_settlement_from_revision_5`.
