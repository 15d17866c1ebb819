# Fetching insertions instead of pages

## Problem

An insertion into a table moved half of its leaf, so each fetch of a table carried whole pages: 52 KB per request on a [hot account](value-speculation.md), for about 250 new bytes.

## Options

| Option | Verdict |
|---|---|
| Each page remembers its recent edits, and passes them on with a fetch | No format changes. But a faulty source could plant a false history, from which a correct worker would then serve wrong bytes, and a page from disk has no history |
| Checksums of blocks, as in rsync | It would also serve portfolios. But the requester must hash its whole base, and a request for a node of 1 MiB would have 32 KB |
| Maintainers apply the certified insertion themselves | It saves only their fetches, which are already batched, and needs the payload in each persist job and the base's bytes in memory |
| **Leaves append their entries** | Chosen. An old page is then the start of the new one, which its digest proves. The source needs no state |

A request states each base page's length without its padding. The source hashes that much of its own page, and sends only the rest if the digest matches. So a wrong response still proves a fault.
A leaf is rewritten in key order when it splits, when a key is replaced, or when a quarter of it has expired. Lookups scan the whole leaf, which also reads the sorted leaves of earlier releases.

## A day's keys

`measure_keys 370000 167` is one firm of `trading_day` after a day at 42,000 requests/s, without its trade identifiers. The bytes are what one executor needs for one keyed write.

| Rule | Nodes | Object's table, KB | Written index node, KB | Its ancestors, KB | Deltas, KB |
|---|---|---|---|---|---|
| Replies beside the object up to 1 MiB, as in release 0.4 | 4,519 | 491 | 1.0 | 66 | 0.48 |
| The same with index nodes of 6 KiB | 4,519 | 491 | 2.7 | 6 | 0.48 |
| **Replies beside the object up to 6 KiB** | 4,519 | 6 | 24 | 66 | 0.21 |
| The same with index nodes of 16 KiB | 60,177 | 6 | 0.3 | 49 | 0.17 |

My guess was that the index is the problem after a day. It was the object's table, so replies now leave that early: 96 KB instead of 558. The ancestors drop out once their keys have expired.
Trade identifiers add about 130 KB to both rows, by calculation. The cost is an index that has four times the bytes, and so reaches each further level earlier. Smaller index nodes multiply the rows of every checkpoint, and were not chosen.
The checker follows the moved replies, so it still compares the bytes of these tables.

**A keyed write still touches two buckets.** A key's reuse for another portfolio can only be detected in a place that depends on the key alone. A second task at the index would double the write's tracking, and a set in the coordinators has over 12 GB.
Fewer roots per client would merge the maintainers' fetches, but make a client's writes one chain across executors.

## The worker's overhead

The profile of `trading_day` is flat. Cache misses in the allocator, copies and hashing take 4 to 6% of the worker's thread each, and wake-ups 10 to 16%. By calculation, over half of the 2.7 fetches per request are those of maintainers at a checkpoint.
These changes were measured only together:

- A maintainer requests a missing object of one page like a patch, without an acquisition.
- A recent version with a base in memory is requested without a lookup on disk.
- Missing inputs are in a hash table, and a response recomputes the median timeout only if it can change it.
- The store writes up to 64 versions with one system call.

Batching fetches into one frame was not built, since framing, permits and rate limits were about 3% of that thread.

## The hot account

Workers now learn the other executors' requests of a spread chain when they are proposed. In the simulator, whose agreement is short, that changed nothing: a p99 of 25 and 26 ms.

Segments of a chain with a speed over 12 grow with that speed. These are runs of 8 s at 5,000/s with two workers of eight sleeping threads, on a shared machine with a load of about 14. All have the other changes.

| Segments grow from the speed | Accepted per second |
|---|---|
| Never | 4,222, 4,125 |
| 16 | 4,618 |
| **12** | 4,513, 4,690, 4,758 |
| 6 | 4,173, 4,300 |

Longer segments take longer to execute, and admission limits a chain's wait. The rate still falls as the portfolio grows, because each prediction takes longer.

## Results

One commit with and without all these changes, alternately on a separate 32-core machine. An eighth of `trading_day`'s replies were checked, and all of `hot_account`'s. The host stole up to 22 s per benchmark, and least in the third runs.

| | Without | With |
|---|---|---|
| `hot_account` at 1,200/s for 10 s: p50, ms | 74, 41, 37 | 40, 33, 33 |
| The same: p99, ms | 191, 80, 68 | 82, 88, 79 |
| The same: fetched KB per request | 48, 48, 49 | 2.0, 1.9, 2.0 |
| At 5,000/s for 6 s with sleeping executions: accepted per second | 3,235, 3,626, 3,501 | 4,283, 4,422, 4,518 |
| `trading_day` at 15,000/s: network, KB per request | 7.8, 8.3, 8.0 | 7.6, 7.8, 7.6 |
| Saturated: the worker's thread, µs | 17.7, 16.5, 15.4 | 16.5, 15.6, 15.4 |
| The same: the thread for object writes, µs | 5.8, 4.8, 5.0 | 4.5, 4.1, 4.1 |
| The same: accepted per second | 13,206, 13,543, 13,048 | 12,767, 12,005, 10,626 |

Both targets of the hot account are missed. In the two quieter runs, the p99 is that of the first second, 87 to 95 ms against 76 to 89 without, and the later seconds have 38 to 51 ms.
Both builds saturate `trading_day` far below the earlier 22,000/s, while their signature threads take about 40 µs per request. The changed build is the lower one in each pair, which is not explained.

## Next

1. Load and fetch single leaves of a cold node, with its page digests. An object would have to exist with absent pages, and the next writer would need the base from a maintainer and the change from an executor.
2. Choose a segment's worker by load. With two workers, half of a replica's segments follow one on the same worker, which is still busy.
3. Wake one execution thread per batch of short tasks. That needs a timer for a task behind one that hangs.
4. Send a portfolio's changes instead of its page. Transfers fetch about 1 KB per request of `trading_day` that way.
