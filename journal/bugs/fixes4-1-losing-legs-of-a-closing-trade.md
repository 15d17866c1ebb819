# fixes4-1: a closing trade passed with further legs that lost any amount

**Found by** a model tester of the fix of [margin2-4](margin2-4-closing-trade.md).

**Symptom.** One trade closed an option without a risk array, and also bought and sold another such option at different prices within the band. It was applied, also under `reduce_only`,
and the equity fell from 900,000.00 to about -2 billion.

**Cause.** Every leg in an option without an array counted as a closing leg, and the check that the trade reduces its positions ignores prices.

**Fix.** A leg is a closing one only if no other leg trades its instrument in the opposite direction. The others must improve on the balance after the closing legs, and are declined if that has no margin.

**Test.** `legs_that_buy_and_sell_an_option_without_an_array_are_no_closing_legs`.
