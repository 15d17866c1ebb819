# leads-15: expired keys exhausted the key quota of shared writes

**Found by** a model tester of earlier leads.

**Symptom.** After a day without keyed updates, a price feed's invalid update got HTTP 429 instead of its error.

**Cause.** The limit of [clients-12](clients-12-rejected-shared-writes.md) compared the object's length, which never shrinks, and a table without unexpired
entries counted as having only failures.

**Fix.** The same: the limit applies only to requests of earlier revisions.

**Test.** `rejected_shared_write_gets_its_error_after_all_keys_have_expired`.
