# The worker's overhead, and the start of a hot account

## Problem

A worker should take 25 µs per execution of a keyed request besides the request's own cost, and took about 60. A hot account had a p99 of 80 ms at 1,200/s, and ended near 4,400/s.

In saturated `trading_day`, a request writes 1.47 objects on four maintainers each, and causes about 2.6 fetches: 1.1 for the maintainers of key index nodes, 1.0 for the second portfolio of transfers, and 0.5 for other inputs.
These counts are calculated. The profile of 87e3f8b4 was flat: apart from the filler, no function had over 1.2 µs of a replica's 125 per request. The allocator was first in two of the worker's three kinds of thread.

## A keyed write still touches two buckets

| Layout | Verdict |
|---|---|
| The index beside the portfolio | It misses a key's reuse for another portfolio |
| A filter of all keys in the coordinators | 2 GB of replicated state for a day at 42,000/s |
| An index that the order alone determines, which its maintainers answer | A second task and a second set of receipts per write |
| One index root per client | A client's writes become one chain across executors, at about 40 a second |
| No reply beside the object unless the service writes that table | A tenth fewer versions, about 1 µs. A repeat must still read the table for a restore's mark |

None was built. The name of the risk arrays in each plan costs the worker about 0.04 µs per request in that profile while no arrays are active, and stays.

## Changes

| Change | Reason |
|---|---|
| Each thread keeps up to 31 freed blocks per size class | mimalloc hands out a whole 64 KiB page before it reuses a block, so temporary allocations missed the CPU's cache |
| A page remembers the prefix that it shares with its predecessor, and a maintainer loads a base of one page | A transfer's second portfolio returned whole. Unlike the [rejected history of edits](appended-entries.md), this comes only from a local comparison |
| The store's index is a hash table per bucket, with a single version and a single page inline | A lookup followed about eight pointers |
| A diff omits the common prefix and suffix | LZ4 hashed the whole page and its base |
| An output enters the cache at once, and is pinned in a flat table | One lookup instead of two |
| A step's fetch messages share frames, permits and charges, and its jobs one lock | A step took at most 32 messages, and each step wrote to every link |
| Versions share groups of 16 pages | A write cloned every page, with an atomic operation each |

**A mistake.** An output first displaced its input from memory. No test noticed, but substitutes ask the executors for inputs first. The input is now pinned too.

## Results

All figures are from 32 virtual cores without AVX-512. Two builds, with and without all changes of this entry, ran alternately: `trading-day --rates 32000 --duration-s 4 --seed 90417` with 300,000 portfolios
and 1/32 of the replies checked. The host's stolen time decided the rate more than the build did.

| Per request and replica | Without | With |
|---|---|---|
| Stolen, s | 1.3, 10.6, 18.8 | 20.5, 14.6, 0.1 |
| Accepted per second | 21,607, 20,988, 17,732 | 18,094, 20,410, 23,202 |
| The worker's thread, µs | 12.1, 12.5, 13.5 | 13.0, 12.6, 9.8 |
| Execution threads, µs, of which 40.3 are the requests' cost | 50.0, 52.4, 52.0 | 52.8, 51.4, 49.0 |
| The thread for object writes, µs | 2.4, 2.7, 2.9 | 1.7, 1.6, 1.6 |
| Fetched in the cluster, KB | 1.6, 1.6, 1.6 | 0.8, 0.8, 0.7 |
| Network in the cluster, KB | 6.4, 6.1, 6.5 | 5.9, 5.5, 5.4 |
| Disk in the cluster, KB | 7.2, 7.4, 8.0 | 7.3, 6.9, 7.7 |

Only the gains in bytes fetched and sent, and in the writing thread, exceed the noise. Between the two quietest runs, an execution's overhead fell from 61 to about 50 µs, **so the budget is missed by half**.
In a profile, about 15 µs of that were the kernel: interrupts, wake-ups, sockets and reads.

The allocator's cache was also switched within one build, in two pairs of runs at 30,000/s. A replica took 115.4 and 115.7 µs with it, against 118.4 and 119.6, and accepted 24,766 and 24,116/s, against 24,124 and 22,738.
The other changes were not measured alone.

## Did appended entries lower the saturated rate?

After each run of the changed build, the same build ran with sorted leaves and with replies beside the object. It accepted 22,726, 22,638 and 24,660/s, so more in every pair again. But the first two pairs had
14 and 2 times less stolen time, and those rules always ran second. In the quiet third pair they made the worker's and the execution threads slower, 60.3 against 58.8 µs, while signature checks took 2.1 µs less and
the cores were busier, 2.78 against 2.66. So the cause is not the worker's CPU time. Whether there is another is open: alternate the order, with phases longer than 4 s.

## The hot account

The simulator showed both problems once its links had a delay of 0.6 ms, and another client sent a request twice a second. That client makes the account's client a heavy one, as price updates do.

| Cause | Change |
|---|---|
| A new chain's speed was an average over 100 ms that began at 1, and its window followed that speed | The average covers only the chain's life |
| A heavy client's window was about 30 ms of the cluster's time, although most of a spread chain's requests wait without a thread | The window grows with the share of the cluster that the chain leaves idle |
| Half of a replica's segments went to the worker that still had the previous one | A segment goes to the worker with the least load at its start |

In the simulator at 5,000/s, the first second accepted 3,714 requests without them, and 3,985, 4,497 and 4,879 with one, two and all three. The real runs had 200 portfolios:

| | Without | With |
|---|---|---|
| 1,200/s for 5 s, every reply checked: p99, ms | 73, 76, 95 | 50, 52, 41 |
| The same in the first second | 78, 80, 98 | 47, 56, 42 |
| 5,300/s for 6 s, two workers of eight sleeping threads, replies unchecked: accepted per second | 4,218, 4,843, 4,336 | 4,812, 4,582, 5,022 |

The third run with the changes was the quiet one, and only it met both targets. Its rate fell from 5,300 to 4,800/s within the 6 s, while the tables' leaves filled. Two runs without the changes had one violation each, which
was not printed. On another machine that build failed in the same way, because the checker took a read-back that was ordered twice for a double execution. That is fixed.

**Longer segments failed.** They raised the simulator's rate on slow links. But at 5,000/s on real processes, the sixth second's p50 was 257 ms with segments of 15 ms, and 406 ms with segments that followed the backlog, against 124 ms.

## `peak`

One run with 5,000 portfolios accepted 1,605/s saturated. Of a replica's 1,860 µs per request, executions took 1,666, the coordinator 133, and the worker with its loads and writes 60. The target of 1,720/s allows 1,744.
At 560/s the p50 was 12.8 ms. A task's median waits were 0.2 ms for its dispatch, 0.2 for its inputs and 0.6 for a thread, against 4.3 for agreement and 3.8 for the slowest of four executors.
So the worker cannot reach either target, and nothing was changed for them.

## Next

1. Load and fetch single leaves of a cold node. After a day at the full rate, a keyed trade needs about 200 KB of tables on each executor, which no benchmark shows.
2. Predict an object's table on a hot account. It no longer has replies, and a move would then need no fetch of it.
3. Keep the chaining values of a page's unchanged chunks. Hashing is the largest item of validation, and an appended entry changes one chunk of eight.
4. Let execution threads load from the page cache. That saves little in all, but shortens the thread that limits a separate worker.
