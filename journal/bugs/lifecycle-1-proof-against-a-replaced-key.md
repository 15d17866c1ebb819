# lifecycle-1: the successor of a liar was demoted for its lies

**Found by** a model tester of the operator's tools, as a remainder of [ordering-9](ordering-9-inherited-demotion.md).

**Symptom.** The replacement of an equivocating replica was twice `demoted (wrong results)` in its first 8 s. If all peers had a proof, it stayed `demoted (silent)` for that time instead.

**Cause.** A new membership did not reset the failure detector, so a proof against the old key lasted for its 8 s.

**Fix.** The detector discards the slot's proof, lateness and pooled reports. Until the new member is first ready, it neither endorses it nor records a proof, which may come from the old key's last messages.

**Test.** `proof_against_a_replaced_key_does_not_keep_its_successor_demoted` failed without the fix. The tester's script passed twice, and its control once.
