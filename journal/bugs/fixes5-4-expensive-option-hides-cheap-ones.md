# fixes5-4, fixes6-3, fixes6-4, fixes7-2: an expensive option hid the wrong arrays of cheap ones

**Found by** a model tester of the fix of margin3-1.

**Symptom.** Beside an option on a stock of 5,000 dollars, ten arrays without their multiplier passed with no warning. A requirement fell from 573,640.00 to 5,740.00.

**Cause.** Instruments with one multiplier count as one product. An option worth at most 1% of that group's largest move had no lower bound, since its price may be the smallest increment.

**Fix.** That exemption also needs the shape of an option far out of the money: a gain of at least eight times the loss. The ratio does not depend on the unit.
A first fix asked for a price of at most two significant digits. Another model tester showed that it passed all prices below 1.00 (fixes6-3), and refused converted minimum prices (fixes6-4).
The ratio alone passed options near their expiry (fixes7-2). So an array that loses over half of one unit's price, and no more than that price allows, is not exempt either.

**Test.** `expensive_option_does_not_hide_cheap_ones_without_the_multiplier`.

**Open.** If all such rows are far out of the money, and their model's price is under half of the market's, they still pass. The market data has neither an underlying nor a price increment.
`option_far_out_of_the_money_without_its_multiplier_is_doubtful` is the expected failure.
