# access3-4: the first proof after the activation revealed the last rejected write before it

**Found by** a model tester of the fix of [clients2-5](clients2-5-proof-reveals-a-portfolio.md), without any fault.

**Symptom.** In a quiet cluster, a firm computed another's collateral from the proof of a read that followed `upgrade activate 5`.

**Cause.** The earlier chunks were not checked if a chunk's first record had a salt, which the activation's own record has.

**Fix.** They are also checked for a chunk that starts with an activation.

**Test.** `no_record_or_hash_of_a_proof_reveals_an_object_that_the_key_may_not_read`.

**Cost.** A firm may be refused its proofs of that one chunk.
