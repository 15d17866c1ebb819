# Live requests pass a sweep

## Problem

A sweep got about 470 of 740 spare requests/s, raised the live p99 to 87-284 ms, and made an idle cluster report overload. Its low
priority applied only in the pool. The stages showed where live requests waited. With a sweep, the median `pool` stage rose from 4 to 16 ms,
because its backlog lengthened the block interval. The median `queue` stage rose from 1 to 21 ms, because workers started tasks in sequence order.

## Options for the worker

| Option | Verdict |
|---|---|
| Strict priority | Not built. An overload would starve ordered tasks, and with them the checkpoints |
| Priority in the admission of inputs too | Not built. Later tasks that wait for a sweep's write could hold all the memory for inputs, which deadlocks |
| A fixed delay | Not built. It needs a constant, and a clock in the executor's queue |
| A ready task yields to as many later requests as are uncertified | **Chosen.** It is one static rank, and scales with the rate and the costs |

## Variants

`peak` with 8,000 portfolios, ten pinned replicas on 32 cores, 900 live requests/s, and a continuous `selex deficits`. Each run switched
the variants every 5 s in one cluster, and measured the last 4 s. No reply was checked. Other programs disturbed both runs at times, so
the single steps are uncertain. Without a sweep, the live p50/p99 was 31/76 ms in the first run, and 16/27 in the second.

| Run | Variant | Sweep, requests/s | Live p50/p99, ms |
|---|---|---|---|
| 1 | Before | 413 | 73/144 |
| 1 | Tasks yield, and are neither hedged nor late | 488 | 60/128 |
| 1 | Also, their backlog does not lengthen the block interval | 399 | 52/115 |
| 1 | Also, none is queued ahead for a thread; an interval of 11 ms | 477 | 44/86 |
| 1 | Queued ahead, and an interval of 8 ms | 572 | 31/64 |
| 2 | Before | 522 | 58/136 |
| 2 | All of these: none queued ahead, and 8 ms. Also twice the queue limit for speculation | 736; 945 | 23/41; 19/30 |
| 2 | Also a queue of 4 ms in their window, instead of 14 | 773; 610 (disturbed) | 19/35; 26/114 |

Kept are the steps of run 1. Only normal requests now count toward the utilization that selects the least interval, which is then 8 ms at this load.
The limit for speculation is unchanged, since its effect could not be told from the noise. The queue of 4 ms failed in the simulator, where a sweep got only two thirds of the spare capacity.

## The final code

In the simulator, a sweep of reads or of writes gets over 80% of the spare capacity, and adds less than 8 ms to the live p99.

`benchmarks/interference.py` ran only while other programs used much of the machine, so **the target is not shown on real processes.**
`selex_overloaded` was 0 at the end of every phase with a sweep. Before the change it was 1, both alone and beside live traffic.

| Sweep, seed | Saturated, requests/s | Sweep, of the spare requests/s | Live p50/p99, ms |
|---|---|---|---|
| `deficits`, 2401 | 1,312 | 399 of 401 | 35/116, and 23/68 without the sweep |
| `deficits`, 2403 | 1,086 | 113 of 166 | 76/180 |
| `settle`, 2407 | 1,230 | 86 of 334 | 99/242 |
| `deficits`, 5511, beside only a soak test | 1,397 | 334 of 506 | 69/119, and 28/59 without the sweep |
| `settle`, 5511, the same | 1,403 | 230 of 511 | 66/115, and 33/97 without the sweep |

In the two quietest runs, the last ones, a sweep still doubled the live median. So contention probably does not explain the whole miss.
