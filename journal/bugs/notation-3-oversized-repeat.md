# notation-3: the repeat of an applied price update was rejected for its size

**Found by** a model tester of the fix of [connectors-2](connectors-2-trailing-zeros.md), without any fault.

**Symptom.** A keyed update of 5,000 prices applied. Its repeat with trailing zeros exceeded 64 KiB, and was reported as rejected.

**Cause.** The size check precedes the lookup of the key.

**Fix.** A keyed call above the payload limit has an unknown outcome, whose message names the limit. Removing the zeros instead would remove the decimal point for which a book in minor units refuses a price.

**Test.** `keyed_call_that_may_have_applied_in_a_shorter_notation_has_an_unknown_outcome`.
