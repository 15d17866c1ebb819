# quota-2: a trade source fills another firm's table while checkpoints stall

**Found by** a model that checked the fix of [K28](K28-keys-in-another-firms-table.md). It is open.

**Symptom.** Three of four real replicas had stalled object stores, and each a cache of 7 GiB. A `trade_source` opened a portfolio with the table of another firm's, and filled 43,000 orders
whose keys were ascending. The clearing house's trades of that other portfolio then got 654 rejections in 3,000, and none in 200 after the next stable checkpoint.
With an arbitrary portfolio number, none was rejected. With a cache of 256 MiB, near the default, admission closed first, after about 25,000 orders.

**Cause.** A table's identifier has only 35 bits of its portfolio's hash. A node gets children only once a stable checkpoint shows that it is full, and has at most 8 MiB.
An ordinary firm cannot do this, since keys take at most 2 MiB of a node.

| Option, none of them built | Why not |
|---|---|
| Reserve half of a node for the clearing house | Another source's trades would fail after half as many |
| Refuse a portfolio whose table is in use | The order cannot list the 2^28 numbers that share a table, and stored states may have such pairs |
| Declare a node full by certified outcomes, which state its size | It removes the cause. But a voter learns those outcomes at its own time, and again after a restart, so it needs a wait like that of [quota-1](quota-1-hints-ahead-of-the-voters.md) |

**Expected to fail:** `trade_source_cannot_fail_another_firms_trade_while_tables_cannot_grow`.
