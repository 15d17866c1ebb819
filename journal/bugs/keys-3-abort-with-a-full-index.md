# keys-3: an abort that a full key index could not retain gave its key two outcomes

**Found by** a model review of idempotency keys.

**Symptom.** While a node of the key index was full, a keyed request got `Aborted` or `ObjectLost`, and its repeat got another outcome.

**Cause.** The space was checked after the execution. A refusal could not replace the abort, since a replay would then have called the service.

**Fix.** From revision 3, a request checks before its execution that the node can take the longest entry. Otherwise the key is refused, in an execution, an abort and a replay alike.

**Test.** `abort_is_not_the_outcome_of_a_key_that_its_index_cannot_retain`.

**Cost.** One more scan of a page per new key. A full node refuses a key up to 2 KiB earlier per page.
