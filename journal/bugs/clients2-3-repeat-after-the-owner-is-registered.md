# clients2-3: the repeat of a rejected `open_portfolio` got a conflict once its owner was registered

**Found by** a model tester of the clients, without any fault.

**Symptom.** A keyed call named an unregistered owner, and was rejected. After `client add`, the identical call got HTTP 409.

**Cause.** Executors got only the payload in which the order had replaced the name by an identifier. The first call had kept the name, so the fingerprints differed.

**Fix.** From revision 5 on, a task also has the fingerprint of the signed payload, and either may match.

**Test.** `unregistered_owner_is_rejected`.

**Cost.** One hash on the coordinator per keyed request that names an owner.
