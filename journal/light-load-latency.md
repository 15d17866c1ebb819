# Where `peak`'s wait goes

## Problem

`peak` had a p50 of 13 ms at 560/s, against a target of 9. **That target and the two for its rates are still missed.**

## Profile

An instrumented build traced each request to its fourth reply, on 32 cores without AVX-512, with ten replicas and 5,000 portfolios. These are the p50/p90 in ms on the replica that sent that reply. Medians do not add up.

| Stage | 560/s | The limit of its median | 1,500/s | 1,600/s |
|---|---|---|---|---|
| To the entry replica, and its check | 0.2/0.8 | 0.2 | 0.9/3.5 | 3.2/9.0 |
| Until the proposal | 2.8/5.1 | 2.6, half a block interval and a hop | 7.2/13.3 | 15.9/33.0 |
| Until the worker has the task | 0.7/1.4 | 0.6 | 2.0/6.6 | 7.9/11.1 |
| Inputs, and the worker's queue | 0.1/0.7 | 0 | 10.3/19.6 | 19.8/43.8 |
| The threads' queue | 0.1/1.8 | 0 | 4.9/7.2 | 4.9/6.9 |
| Execution | 5.2/8.4 | 4.15 | 4.9/8.2 | 4.8/7.6 |
| of which beyond the declared cost | 0.8/3.6 | 0.15 | 0.5/3.3 | 0.4/3.0 |
| Agreement, beside the last four | 4.1/7.3 | hidden | 6.4/8.7 | 8.4/11.1 |
| Until the reply leaves | 0.2/2.0 | 0.1 | 0.6/1.6 | 0.5/1.7 |
| To the client | 0.2/0.8 | 0.2 | 0.3/0.8 | 0.4/1.0 |
| **The whole wait's p50** | **12.2** | **7.9** | 33 | 62 |

Agreement ends last for a fifth of the requests. The gap of 4 ms is the sum of the stages' tails on the slowest of four executors, and the largest is execution's. At 100/s, when
nearly all cores are idle, it took 2.0 ms more than its cost. A block costs the protocol threads about as much, so they were probably preempting it.

## Options

Phases of 3 or 4 s switched the variants within one run. Pairs are p50/p99 in ms. No run had a violation.

| At 560/s | Variant | Unchanged, in the same run | Cores outside execution: variant; unchanged |
|---|---|---|---|
| Blocks every 3 ms, not 5 | 15.3/41, 14.8/29 | 13.9/44, 13.6/27 | 0.77; 0.68 |
| Every 2 ms | 16.7/40, 16.5/33 | the same | 0.83; 0.68 |
| Wake the thread on the coordinator's core last | 12.1/25, 12.2/24, 11.7/21 | 12.2/23, 12.2/24, 12.4/23 | 0.58; 0.58 |
| **That, and a protocol thread moves to an idle core before it sleeps** (chosen) | 11.7/21, 11.4/21, 11.3/21 | the same | 0.58; 0.58 |
| Both, with blocks every 7 ms | 12.1/23 | the same | 0.46; 0.58 |

The choice gains 0.8 ms, with about 270 moves per second and replica. At 100/s the p50 was 8.0 ms, against 10.5 on another machine. At 1,100 to 1,500/s few cores are idle, and no difference was resolved.

Shorter intervals save up to 1.7 ms in the pool, and lose more: agreement took 8.8 ms instead of 5.9, and 18% of the requests were not executed during it.
**So the cost of a block stands in the way of 9 ms.** It is about 2 ms on each replica's three cores, and [its profile is flat](agreement-latency.md).

## Near the capacity

| p50/p99, ms | Blocks every 11 ms, as built | 16 ms | 8 ms | 22 ms |
|---|---|---|---|---|
| 1,400/s | 27/43, 26/42 | 31/48 | | |
| 1,500/s | 33/70, 37/58, 33/76, 33/57 | 32/46, 33/54, 34/52, 33/58 | 38/58, 39/68 | 44/84 |

Blocks of 16 ms save 0.04 core, which helps at 1,500/s and hurts at 1,400/s. They reach 50 ms in only one run of four, so the interval is unchanged.

An execution took 4.16 ms, so 1,600/s need 2.66 of a replica's 3 cores, and 1,720/s need 2.86. The other threads take 0.38 at 1,600/s and 0.33 at saturation, where 1,598/s were accepted.
The first target therefore needs over 100% of the cores, and the second needs those threads to take 0.14 core. With blocks of 80 ms, most of their time is per request and not per block.

**The p50 in overload is no regression in the service rate.** Offering 2,000/s to 1,600/s for 5 s builds a backlog of 1.25 s. In arrival order, the median request waits half of that, plus the window: about 750 ms.
The [measured 687 ms](request-path-third-figures.md) is close. The earlier 281 ms came with a p99 of 5.7 s already at 1,600/s, so that commit let a few requests wait for the others.
A phase of 4 s now had 327/3,241 ms. Which change altered the order was not determined.
