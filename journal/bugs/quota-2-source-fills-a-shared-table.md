# quota-2: a trade source fills another firm's table while checkpoints stall

**Found by** a model that checked the fix of [K28](K28-keys-in-another-firms-table.md).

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
| Count a table's writes since the stable checkpoint | The order knows no entry's size. At the longest value, a node allows about 1,000 writes, which a busy portfolio has between two checkpoints |

**Fix: backpressure from certified sizes.** Outcomes already state each written node's size, and an insertion adds at most one page. A proposer delays a write while the
certified size plus a page per uncertified write of the table reaches 6.5 MiB. Once the size alone does, replicas refuse new writes as `Throttled`. No format or rule of the voters changes.

- It cannot deadlock: a node that the proposer may declare full counts as empty, so the request that splits it passes. Checkpoints need no requests.
- The size alone would not do, since the window can hold more cheap writes than a node. Sizes from built checkpoints would miss a stall by a hung request.
- A waiting request reserves no objects, so its counterparty's other requests pass.
- Keys take at most 2 MiB of a node, so an ordinary firm cannot cause the refusal.
- Key indexes are exempt. A node at its depth limit never grows, and it refuses only its own client's new keys, without retaining that.

**Tests.** `writes_of_a_table_that_cannot_grow_wait_for_a_stable_checkpoint` fails without the certified sizes, and `burst_of_writes_does_not_fill_a_node_before_its_size_is_certified`
without the count of writes. `table_grows_without_delays_while_checkpoints_become_stable` is the control.

On four real replicas with three stalled stores, the source sent 55,000 orders and their fills. With the limit switched off, 933 of the clearing house's 3,000 trades were rejected.
With it, the source waited after about 33,900 orders, and the counterparty booked 1,000 trades in 0.2 s. All 3,000 were applied within 2.7 s after the stores resumed, and no request was rejected.

**Cost.** A table has about 700 uncertified writes at most. In the simulator, one object got 300 requests/s of 60 µs with three table writes each, for 15 s:

| One-way delay | 1 ms | 50 ms | 100 ms | 200 ms | 400 ms |
|---|---|---|---|---|---|
| Answered by then, without the limit | 4,496 | 4,438 | 4,378 | 4,258 | 2,881 |
| With it | 4,496 | 4,438 | 4,378 | 4,258 | 2,355 |

On real replicas of a busy machine, one portfolio got keyed trades from 4,000 open calls. Alternate runs gave 2,404, 1,962 and 1,663 per second without the limit, and 1,655, 1,402 and 852 with it.
The machine's load varied, so four pairs then ran at the same time: 859, 1,168, 1,501 and 1,974 without it, against 868, 1,185, 1,567 and 1,779.
The CPU time of the proposer's further lookups was not measured.

## Nodes that fill up despite the limit

Voters do not check the limit, so a faulty leader could still fill a node. So could a client under correct leaders: admission expects a child for each write of a node that
may be declared full, but `resolve_tables` adds one child per request. Requests with 31 insertions, the first for a new child each, filled a root that had reached the limit.

| Option, none of them built | Why not |
|---|---|
| Voters apply the proposer's bound | A voter that certifies later counts more unfinished writes, and an abstention is final for its view. A busy table would fail correct leaders' blocks |
| Voters check the certified size and the block's own writes | A faulty leader can order many blocks before one is certified |
| The order skips the request when it applies the block | Replicas know different sizes at that time |
| A request adds a child to each of its full nodes | It changes the history's format, and does not restrain a faulty leader |

**Fix: the failure is not final.** Executors know the exact size. Under revision 3, a request that the service fails while it writes a node with fewer than 32 free pages gets
`Failure::TableNodeFull`. It changes nothing, and its key stays unused. The client numbers the command again, as after an evicted session. Successes, smaller nodes and earlier revisions keep their outcomes.

- A failed request still adds its one child, so its successor adds the next.
- The client ignores that answer until the request is 1 s old. A faulty leader could otherwise make each call a chain of hundreds of requests per second.
- A restored attempt with that answer has an unknown outcome, since its process may have sent a successor.

**Tests.** `leader_that_overfills_a_node_cannot_get_another_clients_write_rejected`, `writes_that_get_no_child_of_a_full_node_are_not_rejected` and
`trade_source_cannot_get_another_firms_trade_rejected_while_tables_cannot_grow` fail without the rule. `request_that_finds_a_table_node_full_is_sent_again_after_a_delay` covers the client.

On four real replicas with stalled stores, built so that every leader ignored the limit, the source sent 46,000 orders and their fills. Without the rule, 4,437 fills and 440 of the clearing house's 1,500 trades were rejected for lack of space.
With it, the source waited after about 41,800. After a kill of all replicas and the end of the stall, all fills and the clearing house's 1,500 trades were applied once, and none was rejected.

**Cost.** A new variant of `Failure`. Each repeat takes a history record, and one of the client's key quota if it has a key. A request that the service fails for another reason
while its node is that full gets its rejection only after the node has a child.

**Limit.** A node at depth 6 never gets children, so its rejections are final. Filling one takes about 2^41 hashes to choose the identifiers.
