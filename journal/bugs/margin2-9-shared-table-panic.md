# margin2-9: a fill between two portfolios that share a table panicked

**Found by** a model tester of the margin service and its files.

**Symptom.** A `clear_trade` that filled only the seller's order always failed with "the service panicked", for one pair of portfolios in 2^35.

**Cause.** `open_accounts` gave each account the next order table with its root, so the buyer took the seller's.

**Fix.** From revision 5, an account takes only the node that its own order plans. Two sides can also plan the same node, which the plan names once and which panicked too.
The side without the view then retains its filled order in its summary, as revision 2 did.

**Test.** `portfolios_that_share_a_table_fill_their_own_orders` and `orders_of_both_sides_may_plan_the_same_table_node`.

**Cost.** None.
