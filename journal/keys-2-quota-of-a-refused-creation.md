# keys-2: a creation that its idempotency key rejects uses object quota

**Found by** a model review of the fix of [stress-9](stress-9-rejected-creation.md).

**Symptom.** A keyed `open_portfolio` is rejected, and repeated after the cause is gone, or it reuses a key. It gets a rejection, but leaves an empty object, which counts against its
caller's quota. Opening that portfolio with a new key uses the object, and no further quota.

**Cause.** The order creates the object and charges the quota. Only executors can read the key index.

**Not fixed.** The order must not depend on outcomes, or every block would wait for executions. So it cannot know that the key is used, nor undo the creation. A refund would be a further ordered request
with proof of the outcome, and without removing the object it would let a client create empty objects without a bound. The caller loses at most the quota that its request asked for.

**Expected to fail:** `creation_that_its_key_rejects_uses_no_quota`.
