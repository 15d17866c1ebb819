# procedures-2: a restore did not say that it omitted a later weight

**Found by** a model tester of the runbooks.

**Symptom.** `restore --until-sequence` printed "Kept the revocation, key or roles of" a command that had also set a weight. The weight was undone, as documented, without a word.

**Cause.** One message served commands that are kept whole and in part.

**Fix.** It says "Kept only the roles of" an `update_client`.

**Test.** `restore_to_an_earlier_request_keeps_later_revocations_keys_and_roles`.
