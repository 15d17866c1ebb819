# ordering-9: the replacement of a liar showed as `demoted (wrong results)`

**Found by** a model tester of ordering.

**Symptom.** Status blamed the new replica for its predecessor's lies, for which the runbook advises another replacement.

**Cause.** The slot's demotion record outlived its member.

**Fix.** The activation of [ordering-5](ordering-5-overlapping-replacements.md) replaces the record, with its backoff, and removes the old key's reports on other replicas.

**Test.** `new_member_counts_as_faulty_from_its_first_block_without_the_record_of_the_old_one`.
