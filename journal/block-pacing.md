# The overhead of a replica: pacing, pinning and memory

## Problem

A replica has 3 cores. In the first full-size run, at 1,195 accepted requests/s, execution got 2.0 of them. A profile at
load 0.75 showed 0.35 core on the protocol thread, 0.06 on disk reads and 0.06 in the kernel's memory compaction.

All figures are single runs of short sweeps of `peak`, on a host whose speed varied by 5% between runs. Several other runs
overlapped with builds and are left out. [release-0.1-one-machine.md](release-0.1-one-machine.md) has the repeated measurements.

## What was tried

| Change | Result | Kept |
|---|---|---|
| Start writeback with `sync_file_range`, not `POSIX_FADV_DONTNEED`, which evicted segments from the page cache | p50 at load 0.6 from 112 to 50 ms (other commits came in between) | yes |
| Cache of 400 MiB, not 2 GiB | page faults and compaction from 0.106 to 0.007 core. Growing the cache cost more than reading the page cache | yes, as 512 MiB |
| Pin each execution thread to one core | p50/p99 at load 0.3 from 16.6/38 to 14.9/27 ms; at 0.6 from 40/85 to 30/107 ms; 1,506 to 1,551/s saturated | yes |
| Coalesce events: the protocol thread sleeps until 0.5 ms after its last wake-up, and one more task is queued ahead | 0.02 core less, but p50 at load 0.3 from 14.9 to 18.3 ms | no |
| At saturation: 40 ms blocks, a window of 100 ms, wider spill tolerances, 1 ms coalescing | 1,594/s at a measured cost of 4.14 ms | all but the coalescing |

The kernel treats a core that runs only `SCHED_IDLE` threads as idle, so it woke execution threads on top of each other. That
is why pinning helps. It has a price: a foreign process on one core starves that core's thread in the middle of a task. With
a compiler running beside the cluster, throughput fell to 760/s, with 5.0 executions per request and 20 demotions. Replicas
therefore need their cores to themselves, and unpinned local clusters use normal priority.

## Block interval

A block costs each replica 2.2 to 2.9 ms of CPU time (agreement-engine.md), and a request waits half an interval on average.
So the interval follows the load: 5 ms when CPU time is plentiful, 11 ms near capacity, and 40 ms once the executors' queues
outlast it anyway. The steps were chosen from that arithmetic, not from a search.

## Where the rest goes

At saturation with 40 ms blocks and coalescing, in cores of one replica: execution 2.62, signatures 0.06, socket writes 0.04,
disk reads 0.03, the coordinator's state machine 0.02, allocation 0.02, the runtime 0.02, and no other item above 0.025.

Not built: executing notarized blocks, which could save the second voting round, at most half of the 5 ms from proposal to
delivery; and pushing cross-object inputs, since tasks already fetch while they wait in the queue.

## Coalescing after all, and the slow start

Since the worker has its own thread, the coordinator's sleep no longer delays the next execution. One run each; the measured cost
varied from 3.6 to 4.3 ms, so the share of the 30 cores that executed requests is the better figure.

| Least time between wake-ups at saturation | Accepted | Measured cost | Executing |
|---|---|---|---|
| none | 1,508/s | 4.22 ms | 85% |
| 2.5 ms | 1,640/s | 3.98 ms | 87% |
| 4 ms, with prefaulting | 1,566/s | 4.25 ms | 89% |

At load 0.72, 0.9 ms lowered the coordinator's thread from 0.28 to 0.25 core, with a p99 of 73 ms against 121. The chosen interval is a
twelfth of the block interval, from 11 ms blocks on. At the same load, these showed no gain: 16 ms blocks (p99 118 ms), a third of the
spill thresholds (77 ms, with 31% more fetches), and half of them with a 1 GiB cache (67 ms). At that load the cores are 94% busy, so
a p99 of 50 ms needs less overhead, not better balance.

The first second after a start had a p99 of 500 ms. The threads that prefault the cache ran beside the first requests, at the
executors' priority. Without prefaulting, the first seconds were slow too (p99 254 ms and 4.3 s at load 0.7). A worker now prefaults
before it takes tasks, for at most 1.5 s, and the first 3 s at load 0.72 have a p99 of 95 ms.

## An interval that follows the queues

The switch to 40 ms blocks came once the uncertified work stayed above about 21 ms for a period. Near capacity that happened about a tenth of
the time, starved the executors between blocks, and so set the p99. The interval now grows only by the queue that exceeds 32 ms, which
costs no latency. One run each of `peak`, at 1,421 requests/s:

| Rule | Measured cost | p99 |
|---|---|---|
| Switch | 3.98 ms | 66 ms |
| Switch, with a 512 MiB cache | 4.20 ms | 129 ms |
| Following the queues | 4.15 ms | 72 ms |

The step to 11 ms blocks moved from 65% to 58% utilization. Three faulty replicas at load 0.45 put the others at 64%, where the interval had
alternated between 8 and 11 ms; the coordinator's thread fell from 0.27 to 0.22 core. At load 0.75, 8 ms blocks cost 0.03 to 0.06 core more and
gained nothing.
