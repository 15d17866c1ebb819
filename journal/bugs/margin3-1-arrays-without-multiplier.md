# margin3-1: arrays without the multiplier, or in another unit, were accepted

**Found by** a model tester of the import and of uploads.

**Symptom.** 10 short puts needed 2,099.95 instead of 104,997.65.

**Cause.** Options had no lower bound, and that of linear instruments was only a warning.

**Fix.** Each array has a lower bound, and so have all arrays with one multiplier. A file below one needs confirmation. See [the design](../checking-risk-arrays.md).

**Test.** `array_without_the_multiplier_or_in_a_larger_unit_is_doubtful`.

**Cost.** Correct arrays need confirmation if a risk class has far larger shocks than they do.

**Open.** A call worth 28,000 that loses 8,500 is plausible both with its multiplier of 2 and without it: `array_without_a_multiplier_of_two_is_doubtful` is an expected failure.
