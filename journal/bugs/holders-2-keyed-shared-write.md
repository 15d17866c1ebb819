# holders-2: a keyed write of a shared object can wait for a bucket without a holder

**Found by** the [independent check](../independent-check.md#release-05-the-final-check). Open.

**Symptom.** Four replicas each lost two of three workers for 80 s, twice, which left nearly half of the buckets without a holder. The other requests went on for 24 s in the first outage, and for about 2 s in the second.
After that, under one call per second was accepted until the workers returned, while status reported a partial outage. No answer was wrong, and every call was answered afterwards.

**Cause.** A request that writes a shared object may name only shared objects, so it should need no bucket. But its idempotency key adds a write of a node of the key index, which is in an ordinary bucket.
If only the failed workers have that node's version, the write waits, and so does every later request that reads the market. Admission never refuses a request because of a shared object, so about 800 of those were ordered too.

Each stall began with such a write: `set_price_floor` and `set_scenarios`. The second was sent close to the workers' end, which the test repeats. The first was ordered 24 s into the outage.
Eleven other requests had been ordered and blocked by then, ten of them with a key, and admission did [not refuse further keys of their nodes](limits-2-holders-3-K71-replays-after-an-outage.md), which is the likely cause. It now does.

**What remains** is a keyed shared write that is ordered before the failure is known, and whose node no running worker has cached.
Once it is 2 s old, admission refuses the requests that read its object, where it used to order them without a limit (`request_that_would_wait_for_a_blocked_shared_write_is_not_ordered`). They still get no answer until a holder returns.

**Possible fixes,** examined by reading. None was built.

| Fix | Obstacle |
|---|---|
| Keep the keys of shared writes in a shared table | The write must still read the key index, or it would miss that an ordinary request has used its key ([K1](K1-key-reused-for-another-object.md)) |
| Refuse keyed shared writes while any bucket has no holder | That stops keyed price updates, and does not cover the remaining case |
| Keep the nodes that shared writes have produced in the cache of shared objects | It covers neither a restart, nor a node that an ordinary request of that client wrote last |
| Vote for a block with a keyed shared write only once a local worker has its nodes | This closes the gap, and adds a fetch to each such write. Admission cannot ask a worker for a version today, and a node's latest version may have no outcome yet |
| Let all replicas vote that nobody has a result, as for a lost input | The node then gets a new version that nobody can produce, although its predecessor returns later. The rules for returned copies assume a listed loss |

**Tests.** `keyed_shared_writes_block_no_request_while_a_bucket_has_no_holder` is the expected failure, and `shared_writes_without_keys_block_no_request` its control. Both behaved so with ten seeds.
