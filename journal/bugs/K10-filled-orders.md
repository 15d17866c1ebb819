# K10: the repeat of a filled order reserved again

**Found by:** a model tester that reproduced the known issues.

**Symptom:** After 257 filled orders, a repeat of the first was `applied`.

**Cause:** A new reservation replaced the oldest filled one, which was the only record of its identifier.

**Fix:** From revision 3, the last fill moves the order to the portfolio's growing table, which `reserve_margin` reads. Recording it there
at the reservation would have left entries that a close-out cannot end.

**Test:** `any_number_of_filled_orders_is_retained_until_its_expiry` (margin/service/tests).

**Cost:** One more table access for a request with an order, and 84 bytes per filled order for an hour.
