# K14: a repeat in another notation was rejected after the upgrade from 0.2

**Found by** the design of release 0.3. A model tester of the known limits reproduced it.

**Symptom.** A deposit of `250.50` under release 0.2, repeated as `250.5` after the upgrade, got HTTP 409. The advice for a rejection is a new key, which deposits twice.

**Cause.** Release 0.2 retained only a digest of the payload as it was sent. A different digest thus proves no different operation.

**Fix.** From revision 3, a repeat is also compared in each of `Service::list_notations`. The margin service lists 38: the operation as sent and in canonical form, with its numbers padded to 0 to 18 decimals.
A match gets the first outcome.

Any other mismatch is `IdempotencyKeyUnresolved`, since the operation may or may not differ. Every interface reports it as an unknown outcome with the first use's sequence number. The shared tables do not say which release wrote an entry, so this
includes the shared writes of release 0.3. It ends 24 hours after the upgrade.

**Cost.** Real reuse of such a key is also unknown, not HTTP 409. It still has no effect. `verification/upgrade.py` repeated that probe without end, and now takes this answer as final, for keys of release 0.2 only.

A mismatch encodes and hashes its payload 38 times.

**What remains.** No search is complete. A list of n prices has 19^n paddings and n! orders, and a portfolio's name does not follow from its number. Those repeats stay unknown, without an effect.

**Tests.** `key_of_revision_1_gets_its_first_reply_in_another_notation`, `key_of_revision_1_is_unresolved_in_a_notation_that_the_service_does_not_list` and `notations_have_each_count_of_decimals_and_one_meaning`.

**Expected to fail:** `key_of_revision_1_gets_its_first_reply_in_every_notation`.

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
