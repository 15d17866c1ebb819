# Trade identifiers in the growing table

Release 0.2 spread a portfolio's trade identifiers over 16 companions from its first trade on, so that a hot portfolio could hold 2 million.
Every replica pays for each object, and 2 million traded portfolios became 34 million objects. The identifiers are now in the portfolio's
[growing table](growing-tables.md), with its idempotency keys.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| How old requests keep their plans | A new payload version for every trade. A stored idempotency key has the digest of its payload as sent, so a repeat across the upgrade could conflict, and new requests of the old version would need a refusal | `Service::plan_for_revision`. The revision is signed with the request, and already selects the rules |
| How stored identifiers migrate | Copying them. A checkpoint is certified, so only requests could do it, and the engine cannot delete the emptied objects | A trade also reads the one companion that may have its identifier. The table takes precedence. A read creates no object |
| What an import builds | The exported objects. An export of release 0.2 would bring its 16 companions back, and a node's ancestors may have no rows | One new table per portfolio, with the newest row of each key. It holds one portfolio's rows in memory per thread |
| Imported retention | The exported value, which is rounded up. The entry could outlast a later one in a child node by a minute | At most 24 hours |
| The filler's seed | All inputs. The nodes depend on the proposers' hints, so a checker could not compute `work_result` | All inputs but table nodes |

An upgraded cluster keeps the companions that it has, and gets no more. Only an export and import removes them.

## Objects and memory

Four replicas, one run each. Both releases imported the same 300,000 portfolios, without trades and with one trade per companion. Object counts follow
from the checkpoint's size, at 48 bytes each. Memory is the range of the replicas' resident sizes, 4 s after their first reply.

| | 1ece356 | Growing tables |
|---|---|---|
| Objects with 16 trades per portfolio | 5,100,001 | 600,001 |
| Memory without trades, MiB | 129 to 136 | 157 to 171 |
| Memory with trades, MiB | 1,112 to 1,177 | 399 to 445 |
| Disk of all replicas with trades, MiB | 2,190 | 744 |
| Import with trades, s | 23 | 6 |

A short run shows almost no gain. After 45 s of 20,000 uniform trades/s, which is 3 per portfolio, with a cache of 64 MiB, the largest replica had grown from 331 to 843 MiB
before (1,120,406 objects), and from 397 to 819 MiB after. The two builds also differ in much else, and that growth was not profiled.

With 2.08 million trades a day on one portfolio, a trade accesses at most three nodes: a unit test runs one of the root's 16 subtrees for four days.
A trade still values the portfolio's lots and searches them for its identifier, which takes time in proportion to the lots until netting bounds them.

## `close_out`

It became [over ten times slower](balanced-book.md) when it began to move one netted lot per instrument. The profile showed about 45% in the
`BTreeMap` that summed the positions. Sorting a vector gives the same lots. One run of `measure_operations`, in µs:

| Lots | Tree map | Sort | `get_margin` in the two runs |
|---|---|---|---|
| 3,125 | 538 | 298 | 39, 26 |
| 98,000 | 27,379 | 12,055 | 824, 731 |

What remains is spread over computing each lot's price (17%), the sort (13%), and writing and hashing the lots. Release 0.2 did none of this.
