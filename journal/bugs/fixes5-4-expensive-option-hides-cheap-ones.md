# fixes5-4: an expensive option hid the wrong arrays of cheap ones

**Found by** a model tester of the fix of margin3-1.

**Symptom.** Beside an option on a stock of 5,000 dollars, ten arrays without their multiplier passed with no warning. A requirement fell from 573,640.00 to 5,740.00.

**Cause.** Instruments with one multiplier count as one product. An option worth at most 1% of that group's largest move had no lower bound, since its price may be the smallest increment.

**Fix.** That exemption also needs a price that can be a few increments: one of at most two significant digits, or a binary fraction such as 0.015625.

**Test.** `expensive_option_does_not_hide_cheap_ones_without_the_multiplier`.

**Open.** If all such rows have prices like 4.20, they still pass. The market data has neither an underlying nor a price increment.
