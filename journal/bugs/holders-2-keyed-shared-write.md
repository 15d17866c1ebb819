# holders-2: a keyed write of a shared object can wait for a bucket without a holder

**Found by** the [independent check](../independent-check.md#release-05-the-final-check). Open.

**Symptom.** Four replicas each lost two of three workers for 80 s, twice, which left nearly half of the buckets without a holder. The other requests went on for 24 s in the first outage, and for about 2 s in the second.
After that, under one call per second was accepted until the workers returned, while status reported a partial outage. No answer was wrong, and every call was answered afterwards.

**Cause.** A request that writes a shared object may name only shared objects, so it should need no bucket. But its idempotency key adds a write of a node of the key index, which is in an ordinary bucket.
If only the failed workers have that node's version, the write waits, and so does every later request that reads the market. Admission never refuses a request because of a shared object, so about 800 of those were ordered too.

Each stall began with such a write: `set_price_floor` and `set_scenarios`. The second was sent close to the workers' end, which the test repeats. The first was ordered 24 s into the outage.
Eleven other requests had been ordered and blocked by then, ten of them with a key, so the search for stranded versions probably misses some nodes of the key index. That was not traced.

**Possible fixes.** Neither was tried.

- Keep the keys of shared writes in a shared table. A repeat can name any object, so every keyed request would have to read that table. This changes the replicated state.
- Refuse keyed shared writes while any bucket has no holder. That stops keyed price updates, and does not cover a write that is ordered before the failure is known.

**Tests.** `keyed_shared_writes_block_no_request_while_a_bucket_has_no_holder` is the expected failure, and `shared_writes_without_keys_block_no_request` its control. Both behaved so with ten seeds.
