# keys-2: a creation that its idempotency key rejects uses object quota

**Found by** a model review of the fix of [stress-9](stress-9-rejected-creation.md).

**Symptom.** A keyed `open_portfolio` is rejected, and repeated after the cause is gone, or it reuses a key. It gets a rejection, but leaves an empty object, which counts against its
caller's quota. Opening that portfolio with a new key uses the object, and no further quota.

**Cause.** The order creates the object and charges the quota. Only executors can read the key index.

**Options.** The order must not depend on outcomes, or every block would wait for executions. So it cannot know that the key is used, nor undo the creation.

| Option | Why not |
|---|---|
| Refund the quota by an ordered proof of the outcome | Objects are never removed, so a client could create empty objects without a bound, and fill them later for free |
| Keep the keys of creations in the client's record | Every checkpoint would encode 12 bytes per created object, and a key that a deposit had used would still be missed |
| Look the key up first, without a reservation | Concurrent creations with one key all pass the lookup |
| The same, and let the order check that the index node is unchanged since the lookup | Requests for one node invalidate each other, so a batch of creations would starve |

**Fix, from revision 4.** A keyed request that would create an object only reserves its key: the order gives it `IdempotencyKeyReserved`, which the index retains with the operation's fingerprint. A used key gets its outcome
or a conflict at this step, and nothing is created. Otherwise the client sends the command again with a mark in the key's unused bytes, and the order creates the object. The order trusts that mark, because a false one costs
only its sender's quota. A field in the request was tried first. It would have added a byte to every request.

**Cost.** A keyed creation is ordered twice, so it takes two sequence numbers, two units of the key quota and about twice the time. Other requests pay one scan of their plan.

**What remains.** If two concurrent calls have the same key and operation, the order rejects the second step of one, and the cause ends before the second step of the other, that one still leaves an empty object.

**Tests.** `creation_that_its_key_rejects_uses_no_quota`, `concurrent_creations_with_one_key_use_the_quota_of_one` and `reserved_key_takes_the_result_of_its_operation_only`.
