# margin3-10: SPAN's sign passed if no option could gain more than its price

**Found by** a model tester of the import and of uploads.

**Symptom.** 10 short puts needed 20,000.00 instead of 45,000.00.

**Cause.** A loss above the gain only selected a tolerance.

**Fix.** An option is convex in its underlying, so it gains more than it loses, apart from time decay and the skew of the scenarios. See [the design](../checking-risk-arrays.md).

**Test.** `option_that_loses_more_than_it_gains_is_doubtful`.

**Cost.** A book of only calls, with skewed scenarios and no linear instrument, may need confirmation.

**Open.** A reversed linear array is the correct one for the mirrored scenarios, and the file does not state its scenarios. The same holds for an option deep in the money. `future_with_a_reversed_sign_is_doubtful` is an expected failure.
