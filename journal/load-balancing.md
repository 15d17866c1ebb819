# Load balancing: move single requests, steered by the proposer

## Problem

Under Zipf 0.9 the busiest portfolio takes 6% of all requests, so fixed maintainers are unevenly loaded. A request waits for
the slowest of its four executors, and the cluster saturates when its busiest replica does.

## Options

**Rebalance buckets** (the starting design; not built). It reacts in seconds, moves data on disk, changes who must vote for
what in a checkpoint, and cannot split one hot object's reads.

**Spill single requests, open loop.** The selector counts the estimated cost that it has assigned to each replica, and
replaces a maintainer that is 16 ms (reads) or 40 ms (writes) ahead of the least loaded replica. It needs no data movement,
since any replica can fetch a verified input. I expected this to be enough. It was not: replicas on the same machine differ
in speed by a few percent from moment to moment (one is the leader, one shares a physical core), and an open loop integrates
that error. The slowest replica collected the whole admission window, its receipts timed out, and substitutes added load,
while 7 to 11% of the CPU time was idle.

**Spill single requests, closed loop** (chosen). The proposer sees which receipts are outstanding. It puts into each block
the difference between that and the selector's account, halved because it acts a block or two late. The correction is
clamped to 40% of a replica's share of the block, which bounds a faulty proposer. Safety does not depend on placement.

One run each of a four-phase sweep of `peak` (load 0.3, 0.6, 0.75, 1.0) on 32 cores. The host was noisy: the same work
measured 4.05 to 4.28 ms. The last two rows had the event coalescing of block-pacing.md, and the last a 400 MiB cache.

| Variant | Accepted at load 1.0 | Executions per request | Escalations | Demotions |
|---|---|---|---|---|
| Open loop | 1,223/s | 4.185 | 5,739 | 2 |
| Open loop, with coalescing | 1,390/s | 4.102 | 2,870 | 0 |
| Closed loop, with coalescing | 1,447/s | 4.003 | 72 | 0 |

With the closed loop, the profiled replica's cores were idle for 0.3% of the time at saturation.

## Details

- A write to an object that was written within the last 128 requests never moves, so a hot chain does not cross replicas.
- Reads of recently written objects move first (10 ms against 32 ms), because the target probably has most of their pages.
  This did not measurably change the fetch count, which is about one per request and mostly due to cross-object requests.
- The tolerances grow with the block's cost. Its gain was measured only together with wider blocks (block-pacing.md).
- Within a replica, tasks spill between workers by the same idea, locally.

## One rule for all named objects

A request that named several objects ran on the maintainers of its most recently written one, and fetched the others. That fetched
cold objects whole, although the hot one costs only a delta, and it wasted a free choice: the maintainers of any named object can
execute for about the same price. Now each replica's cost is its load plus a penalty for each object that it does not maintain, and the
f + 1 cheapest execute. For one object this is the earlier rule. At load 0.75 it lowered network bytes per request from 93 to 79 KB, and
fetches from 0.90 to 0.84.

The earlier trial of lower thresholds had been drowned by the stalls of page-faults.md. One run each, 9 s at load 0.72 and 14 s at 0.76:

| Penalties (popular read, other) | Measured cost | p99 at 0.72 | p99 at 0.76 | Fetches per request |
|---|---|---|---|---|
| 10 and 32 ms | 4.04 ms | 54 ms | 67 ms | 0.85 |
| 4 and 12 ms (chosen) | 3.95 ms | 44 ms | 57 ms | 0.99 |
| 2 and 6 ms | 4.08 ms | 53 ms | 78 ms | 1.24 |

The cost differed enough to explain these differences, so the choice rests on arithmetic too: 20 ms less imbalance on 3 cores is 7 ms of
latency, and 0.14 more fetches are 0.2% of the CPU time. The tolerances at saturation are about what they were.
