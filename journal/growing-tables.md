# Growing tables for idempotency keys and trade identifiers

**Problem.** A client's keys were in 256 objects of up to 8 MiB, in buckets unrelated to the request. An outside check saw one client fall
from 8,900 to 1,500 writes/s at 5 million keys, and be refused at 7.6 million. The target is 20,000/s for a day, 1.7 billion keys. They are
skewed: a mean portfolio gets a few thousand, and one with 300 writes/s gets 26 million, which is 5.7 GB. No fixed number of tables suits both.

**The constraint.** The order must name a request's objects before execution, and it knows no outcomes, so it does not know a table's size.

**Options.** Only the last was built; the others' figures are calculated.

1. *A companion plus overflow tables per bucket,* both in every plan. Unrelated portfolios would execute serially, and one firm could fill another's.
2. *Grow at random,* with a probability of one over a node's capacity. It needs no state, but a table at a tenth of its capacity would have split
   in a tenth of the cases.
3. *Count insertions in the order.* A count ignores expiry and the sizes of replies, so every portfolio would split in time. It also needs a field in
   each checkpoint row, and in the import.
4. *Let the client ask for growth* after a refusal. Each interface would need a second request, and the refusal a meaning under the key.
5. *Let the proposer say which nodes are full.* Checkpoints already had size classes. Chosen.

**The trie.** Linear or extendible hashing moves entries at a split, in one request that writes both halves. In a trie whose entries stay where they
are, a late or early split changes no result. That is what makes an untrusted hint safe, and lets the checker execute plans without resolving them.
The price is one more node to read per level, and inner nodes whose expired entries remain: a sixteenth of the nodes.

A faulty leader could still create one object per request, so a voter abstains unless each hinted node is half full in its own stable checkpoint.
A history has no blocks, so a record names the node that its request split, in 1 byte if none.

Nodes were first 512 KiB. At 40,000/s over 500,000 portfolios the mean one has 3,110 keys and 2,070 trades a day, about 780 KB, so they are 1 MiB.

The root is not companion 0, because services of release 0.2 may keep anything there. A node's identifier has room for only 35 bits of its parent's
hash, so about 60 pairs among 2 million portfolios share a table. Keys cover the parent, and a request that names both merges its insertions.

**Scope.** A key is found only beside the request's first object, so reuse with another first object is a separate call. The digest covers that
object. Otherwise such reuse would be detected or not depending on which tables a request happens to read.

**Absent objects.** A rejection beside an absent parent would let each request create an object. In one table per client, every keyed request would
depend on the client's latest rejection and fetch it. So a client has one table per 4,096th of the hash range, usually in the parent's bucket.

**Measured.** `measure_keys` in a release build, one object, replies of 100 bytes, all in memory; two runs on a busy machine. The time includes
planning, the lookup, the insertion and hashing.

| Earlier keys | 0 | 1,000 | 3,000 | 100,000 | 1,000,000 | 3,000,000 |
|---|---|---|---|---|---|---|
| µs per key | 10.7, 8.5 | 12.6, 15.0 | 21.5, 18.2 | 14.3, 13.4 | 33.4, 27.7 | 24.7, 25.0 |
| Bytes per key | 237 | 225 | 221 | 233 | 217 | 223 |
| Nodes | 1 | 1 | 1 | 273 | 273 | 4,369 |

The cost is bounded but not flat. It rises as the written node fills, since an object's digest covers all its page digests, and falls after a split.

`trading_day` for 25 s, one run each: a replica used 1.88 cores with keys and 1.91 without, against 2.01 and 1.83 with the former tables. The noise
is about 5%. A request fetched 2.1 KB against 1.4.

**Not measured.** A day's tables exceed the caches, and a worker loads or fetches a whole node. Executor selection does not count a table's size.
