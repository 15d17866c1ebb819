# K14: a repeat in another notation was rejected after the upgrade from 0.2

**Found by** the design of release 0.3. A model tester of the known limits reproduced it.

**Symptom.** A deposit of `250.50` under release 0.2, repeated as `250.5` after the upgrade, got HTTP 409. The advice for a rejection is a new key, which deposits twice.

**Cause.** Release 0.2 retained only a digest of the payload as it was sent. A different digest thus proves no different operation.

**Fix.** The first reply cannot be given, since the operation may really differ. From revision 3, such a mismatch is `IdempotencyKeyUnresolved`, which every
interface reports as an unknown outcome with the first use's sequence number. The shared tables do not say which release wrote an entry, so this
includes the shared writes of release 0.3. It ends 24 hours after the upgrade.

**Cost.** Real reuse of such a key is also unknown, not HTTP 409. It still has no effect. `verification/upgrade.py` repeated that probe without end, and now takes this answer as final, for keys of release 0.2 only.

**What remains.** The case's script expects the first reply, and still fails. Only a search over the notations of each number could give that.

**Test.** `key_of_revision_1_is_unresolved_in_another_notation`.

**Expected to fail:** `key_of_revision_1_gets_its_first_reply_in_another_notation`.
