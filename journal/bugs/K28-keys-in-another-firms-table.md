# K28: a firm's keys filled another firm's table

**Found by** a review of release 0.3. A model tester of the known limits reproduced it.

**Symptom.** 80,000 denied reads with keys grew the state by 10.7 MB, in the table of the portfolio that they named. While no checkpoint became stable,
that table could not grow, and the portfolio's trades failed.

**Cause.** A rejection was retained beside the object, whoever owned it. Keys and trade identifiers competed for a node's space. Nothing bounded a client's keys.

**Fix.** From revision 3:

- Rejections and reads are retained in the client's own [key index](K1-key-reused-for-another-object.md). A [read of another firm's portfolio](ledger-5-rejected-keyed-read.md)
  retains nothing, like that of an absent one.
- A reply goes to the index too once the object's node has 2 MiB, so three quarters of a node are the service's. That also covers a firm that chooses a
  portfolio number whose table is another's, or that fills its own portfolio's node to fail a counterparty's trade.
- The order charges each keyed request to a token bucket in the client's record: 8,640,000 per unit of weight, refilled in 24 hours of running time.
  One client of the clearing house thus has 25,600 a second. The order cannot tell a repeat from a new key, so it charges both. Beyond the quota,
  executors only look the key up: a repeat gets its outcome, and a new key is refused and not retained.

**Tests.** `rejected_read_is_retained_unless_access_is_denied`, `rejections_are_all_retained_and_only_in_the_index_of_their_client`, `keys_leave_space_for_the_service_in_a_table_that_cannot_grow`,
`quota_refuses_new_keys_without_an_effect_and_answers_repeats`. The simulator's oracle now accepts a refusal only beyond the quota.

## The space of expired keys

Nodes are never removed, and expired entries are reclaimed only by insertions into their page. So the quota bounded only a client's unexpired keys
and the growth per day. A client that chose keys of other nodes each day added its quota's bytes each day. A restore refills all quotas.

A request cannot reclaim that space, since it writes only the nodes on its key's path. These designs were calculated at first:

| Design | Why not |
|---|---|
| A depth limit for the index, by weight | It bounds a firm's index at 34 GB, and leaves the tables of its portfolios and their trade identifiers unbounded |
| A quota of nodes per client | Honest use at the full quota needs up to 200,000 nodes, each of which a client can fill to 8 MiB. At the quota, trades fail |
| A salt in the choice of the node | Every replica needs it to plan a request, so a client can learn it |
| The order empties a node that no request has written for its longest retention | It would work. But checkpoints, stores and the replay of the history would need versions that no request has written |

**A failed attempt: sweeps by other requests.** The commit "Try sweeps of table nodes by other requests" has it, and the next one reverts it. One request in 16 also writes
a node of a table that it writes, and drops that node's expired entries and empty pages. A pseudorandom walk from the sequence number selects the node. A client's 256
index tables count as one. That passes the test below. `measure_growth_with_sweeps` then used 4,000 keys a day with replies of 500 bytes:

| Each day's keys | Day 1 | Day 64 without sweeps | Day 64 with sweeps | Objects on day 64, either way |
|---|---|---|---|---|
| Uniform | 4.6 MB | 6.0 MB | 6.0 MB | 256 |
| In another table of the index | 3.4 MB | 218 MB | 117 MB | 17,472 |
| 400 in another subtree of the index | 0.4 MB | 30 MB | 13 MB | 1,092 |
| Writes of another object | 3.7 MB | 221 MB | 221 MB | 1,408 |

It was not kept:

- The growth stays linear. A client makes a node of a few entries with each few keys, faster than sweeps visit nodes, and an emptied node keeps its row in every
  coordinator's digest table. A higher rate or a cursor would reclaim more bytes, but no row.
- No request sweeps the table of a portfolio that gets no more writes.
- The swept node is an input and an output of an unrelated request. Three tests of [ledger-2](ledger-2-loss-through-the-key-index.md) failed: in two a lost outcome also lost the swept
  node, and in one checkpoints stopped after a loss. An optional input would have to be built into loss detection, the rebuild, fingerprints and the restore.

**Fix: a bound instead of a sweep.** It takes up the first design, and closes that design's gap for keys. It stores nothing new, and removes no node.

- The order adds no child to an index node once its level has a node per 132 keys of the client's quota: at depth 2 for a weight of 1, and 4 for the clearing house.
- An index node below a root has at most 512 KiB. At that size, a split takes its page from two sparse neighbours. Without that merge, a node with two
  quotas of the longest replies refused a key on its second day; with it, none in 365 days. Only the client's own new keys can be refused.
- A reply goes to an object's table only while the key's path there has just the root. So keys take at most 2 MiB and 16 empty nodes per object, and the object quota covers that.
- A reply in the index would confirm a write of an object that a restore has omitted, as in [restores-3](restores-3-tables-of-an-omitted-portfolio.md). It now yields to
  the mark in the object's table. The checker no longer predicts the bytes of an index root whose requests wrote a table that has grown.

A firm's index thus has at most 69,888 nodes and 36 GiB. That is large, but its unexpired keys alone may have 18 GB. The bound grows in steps: a weight of 2 allows 548 GiB, like one of 16.
A depth of 1 with nodes of 8 MiB has the same bound and needs no size limit, but a busy firm's executors would fetch about 600 KB per request.

**Tests.** Each failed with its rule switched off: `key_index_stops_growing_although_each_day_has_keys_of_other_nodes` (5.6 MB against 0.47),
`key_index_grows_only_to_the_depth_that_the_quota_needs` (simulator), `keys_take_only_the_root_of_the_table_of_an_object`, `reply_in_the_index_confirms_no_write_of_an_omitted_object`,
`node_of_a_key_index_retains_two_quotas_of_longest_replies_on_every_day` and `index_with_the_replies_of_a_grown_table_passes`. The first replaces `space_of_expired_keys_is_reused_by_keys_of_other_nodes`,
which demanded reuse across the 256 tables. It makes the same demand of the nodes below the depth limit; the space is bounded, not reused.

On four real processes, a client of weight 1 sent 6,000 chosen keys, 4,800 of them for one node of depth 2, through a wipe and a kill of all replicas. That node stopped at 512 KiB, and 2,039 keys were refused.
An audit matched every outcome, and after a restore each accepted key had its first result. Without the depth limit, the same keys reached depth 4.

**Cost.** A busy object's replies move into the index, whose nodes are smaller and are usually fetched. With one client, one object and replies of 100 bytes:

| Keys | Bytes per key, before and after | Nodes, before and after |
|---|---|---|
| 3,000 | 273, 273 | 257, 257 |
| 100,000 | 340, 229 | 529, 4,368 |
| 1,000,000 | 333, 258 | 4,625, 14,732 |

If a restore omits the index node with such a reply, a repeat now gets an unknown outcome. The fetches were not measured.

## The space of expired trade identifiers

A service's own entries, such as trade identifiers, have no such bound. They cannot move to a table of the client, and a limit on an object's table would let one firm fail another's trades:

| Limit | Why not |
|---|---|
| A depth | A firm that chooses a portfolio number with another's table can fill that table's last nodes |
| A quota of new nodes per client | A firm fills the nodes of its own portfolio, and the clearing house's trades create their children. That uses up the clearing house's quota |

**Who can cause it.** Only a trade or its amendment adds an entry, so only the clearing house and a `trade_source`. Both are trusted, since they can create money.
An ordinary firm adds none (`firm_without_a_further_role_adds_no_record_to_a_table`). It chooses its orders' identifiers, and so the node of one entry per order that the clearing house fills.
A trade takes about 43 bytes per side. One source booked 1,660 trades/s on four real replicas of a busy machine, which would be 6 GB a day. Uniform identifiers in the same portfolios level off.

**A failed attempt: a share per source.** The commit "Try a share of each table node per trade source" has it, and the next one reverts it. A record names its source. A source may have 64 unexpired
trades in each of 32 key ranges of a node at depth 2, which is too few to fill that node. Only its own trades count, so it cannot fail another's, and nothing is forgotten early.
`measure_growth_with_shares` booked 40,000 trades a day. These are the tables' MB:

| Each day's identifiers | Day 1 | Day 16 | Day 16 with shares | The same, from 16 sources |
|---|---|---|---|---|
| Uniform | 1.7 | 3.1 | 3.3 | 3.3 |
| In another node at depth 2 | 1.6 | 26.4 | 0.1, with 95% refused | 29.2 |
| In another node at depth 3 | 1.6 | 25.8 | 0.1, with 95% refused | 28.3 |
| Uniform, in another portfolio | 1.7 | 27.3 | **30.4** | 30.4 |

It was not kept:

- It bounds one table, but a source may open 10,000 portfolios. With another one each day, it keeps its full rate for 27 years.
- It limits an honest source to at most 524,288 trades a day per portfolio, a quarter of the documented figure. Each further level multiplies the bound by 16.
- A table's growth can hide a source's records in other children, so a refusal would depend on the proposers' hints.

Any limit that admits each portfolio's busiest day has the first flaw. A useful bound has to reclaim space.

| Way to reclaim | Verdict |
|---|---|
| The order treats a node that was not written for a day as empty | A service chooses its retention, and a restore's marks never expire, so the order cannot know. Stores would also need a deletion that no request has caused |
| Replicas order compactions by themselves | Every request has a client's signature, a session and a history record that an audit verifies. A request of the replicas would need a second kind of each |
| **An administrator's command with executors** | Chosen. It is a write of one node, so receipts, checkpoints, losses and replays need nothing new. A lost node fails only that command |

**Fix.** `selex compact` lists the nodes of a stable checkpoint and sends `CompactTableNode` for each that has several pages, or that no request has written for a day. Executors pack the
unexpired entries, and keep the result if it has at most half the size. The operator has to run it, like a backup.

**What remains.** No node is removed. An emptied one keeps about 300 bytes in rows and indexes, and a source needs 1 MiB of trades for 16 new nodes, so such growth is 200 times slower.
Objects' quotas bound the roots.

**Tests.** `space_of_expired_records_is_reused_by_records_of_other_tables` and `space_of_expired_trades_is_reused_by_trades_of_other_nodes` were expected to fail, and now compact after each round.
`compacted_node_keeps_its_unexpired_entries_and_takes_new_ones` covers the packing. `compaction_keeps_every_key_and_passes_an_audit` runs the command on real processes, where no entry has expired yet.
