# margin5-10: futures' arrays without a multiplier of 5 to 20 passed

**Found by** a model tester of margins.

**Symptom.** With one scenario of 12% in a class of 8%, the requirement fell from 3,835,635.50 to 366,063.34.

**Cause.** A linear array fitted one unit only up to 4/3 of its class's move, a tolerance that is meant for an option's price. One larger row also cleared its whole product.

**Fix.** The reading with the smaller ratio to the class's move counts, so the bound is that move divided by the multiplier's square root. Most rows of a product suffice instead of all.

**Open.** A scenario beyond the class's shock times that root still hides the omission: 18% for a class of 8% and a multiplier of 5. The same bytes are right for scenarios of up to 3.6%.

**Test.** `future_without_the_multiplier_is_doubtful_although_a_scenario_exceeds_its_class`. `future_without_the_multiplier_is_doubtful_with_a_scenario_far_beyond_its_class` is an expected failure.

**Cost.** Correct arrays that move by less than 45% of their class's shock need confirmation with a multiplier of 5, instead of 27%. With 10 it is 32% instead of 13%, and with 50 it is 14% instead of 10%.
