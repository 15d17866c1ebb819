# Hedging, and suspicion per worker

## Problem

A request waits for the slowest of four workers, and the first substitute started after 80 ms. In the simulated slice, where each
worker stalls for 40 to 100 ms every 5 s, that set the p99. Lateness was also judged per replica against an absolute timeout. So it
needed a miss score, a median, probation and exceptions for overload, and one slow disk still demoted a replica and moved its data.

## Decision

- **Measure lag behind the request's first receipt.** Overload delays all executors alike, so the exceptions could go. One estimate, the
  98th percentile of the median replica, gives both the hedge delay and the timeout.
- **A circuit breaker per worker** replaces the miss score and probation.
- **Blocks name the replicas to avoid,** in the field of the load corrections. The alternative was a kind of demotion that moves no data.
  It would have kept the reports, their signatures and their backoff, and reacts in a second instead of one block.
- **A hedge fetches from a worker that has sent a receipt.** That worker is not stalled, and has the inputs in memory.

Not built: sending receipts to the first substitute without delay. It would allow a hedge delay below 12 ms, for one more write per execution.

## What failed

- A least hedge delay of 6 ms hedged the requests of an idle cluster, because receipts wait up to 10 ms for other traffic.
- A second hedge after two delays came before the first could finish.
- The estimate first ignored overdue receipts, so with slow disks it never rose. Then it fell too slowly after an outage, and now halves
  when no lag comes near it.
- The estimate was limited only once per tick. A burst of overdue receipts overflowed it, and under an overload of short requests
  all coordinators panicked. It saturates now.
- With more than f replicas silent, as before their workers start, demotions displaced each other in every block. A replica now
  reports no one while all f demoted replicas still look faulty.
- A planted bug that counted a running hedge as a receipt passed every test, until
  `running_hedge_does_not_complete_the_receipts_of_three_liars`. One that did not charge the budget was found.

## Results

Hedges alone, with speculation on in both columns. Each figure is the p99 in ms of one period.

| Run | Without | With |
|---|---|---|
| Simulated half slice, 2,500/s | 89, 88 | 48, 47 |
| The same at 2,000/s, 5 to 10 s after three replicas fail | 97 | 57 |
| Simulated single machine at 1,550/s, without stalls | 26, 27 | 27, 30 |
| Slice on virtual machines, 5,000/s, alternating periods of 6 s while the caches filled | 95, 76, 78 | 110, 92, 86 |
| The same with a budget of 8% and a hedge delay of at most 14 ms | | 83, 77, 73 |

So **on the virtual machines hedges gained nothing.** The default came first in each cycle, which the warm-up counts against it. The tail
there was not that of single workers: the p99 of agreement was 40 ms, and that of the way to a worker and back 20 ms, on all replicas.
The simulator has no such jitter. Hedges stay on because they cost 1 to 2% of executions, and cover the stalls that an earlier slice had.

On 32 cores, with every replica stopped for 60 ms once in 5 s at load 0.5, hedges and speculation together lowered the p99 from 148, 88 and 81 ms
to 78, 77 and 78. A later build, which also replaces a silent leader sooner, had 137, 78 and 67. The first run of each series had much stolen CPU time.

With three faulty replicas for 12 s at load 0.45 on 32 cores, one run each at 6a97722:

| Fault | `pause` | `wrong_result` | `slow` | `withhold` | `equivocate` | `wrong_object` |
|---|---|---|---|---|---|---|
| Steady p99, ms | 86 | 57 | 49 | 41 | 47 | 39 |
| Longest wait, ms | 130 | 71 | 138 | 55 | 62 | 54 |

The run with `slow` and `withhold` had 4.22 executions per request. Probably replicas that suspected a peer started substitutes while the leader did not avoid it.

## Spilling between workers

A task left its bucket's owner at 23 ms more work than the idlest worker. Machines differ in speed, so slow ones kept that queue.
Alternating periods on the slice, p50/p99 in ms:

| Threshold for reads | 5,000/s | 4,000/s, three replicas faulty |
|---|---|---|
| 23 ms | 55/107, 41/77, 42/77 | 78/115, 65/104, 67/103 |
| 4 ms (chosen) | 55/110, 47/92, 40/86 | 63/97, 54/88, 57/93 |

With three replicas faulty the slice still saturated at 4,300/s, 70% of the roofline at the measured cost of 4.6 ms.
