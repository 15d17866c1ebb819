# Thread layout of a replica with an embedded worker

Problem: `many_objects` should have a p50/p99 of 25/50 ms at 20,000 requests/s; release 0.2 has 45/102. On 3 cores, both halves,
agreement and the connections share one thread. The guess was that this thread saturates while the other cores idle.

**The comparison failed, so the defaults are unchanged.** The host was oversubscribed, and less so with each group of runs, which
outweighs the differences between the variants. Each row is one run of 7 s with 200,000 portfolios and no fault, in the order of execution. Every check passed.

| Variant | Accepted/s | p50/p99, ms | Wait for the host's CPUs per CPU second, in its group |
|---|---|---|---|
| Default | 7,153 | 6,430/13,413 | 1.21 |
| `protocol_thread_count = 2` | 5,791 | 6,840/14,440 | 1.21 |
| A thread for the tracking half | 7,991 | 5,394/10,198 | 1.21 |
| Signature batches leave the shared thread from 24 requests, not 64 | 9,231 | 3,750/6,080 | 1.21 |
| No coalescing by rate | 8,858 | 4,457/9,213 | 0.98 |
| Block interval of at least 11 ms | 7,924 | 4,904/9,817 | 0.98 |
| Continuous signature checks | 11,108 | 3,023/5,754 | 0.98 |
| `protocol_thread_count = 2` without continuous checks | 7,304 | 5,754/9,777 | 0.98 |
| A tracking thread, and no coalescing by rate in the coordinator | 10,969 | 2,786/5,549 | 0.70 |
| Wake interval of 2 ms, not 1 ms | 10,721 | 3,029/5,165 | 0.70 |
| Wake interval of 0.4 ms | 11,299 | 2,431/5,323 | 0.70 |
| Default | 9,543 | 3,582/5,173 | 0.31 |
| Wake interval of 0.4 ms | 19,046 | 70/401 | 0.31 |
| Default | 19,518 | 285/470 | 0.31 |

The last run does not support the guess. These are the means per replica over the 3 s in which the shared thread was busiest:

| Threads | Cores | Seconds per second in the run queue |
|---|---|---|
| Execution | 0.96 | 1.51 |
| The shared protocol thread | 0.53 | 0.25 |
| Signature checks | 0.49 | 0.34 |
| Worker | 0.22 | 0.20 |
| Disk, jobs and the agreement log | 0.10 | 0.36 |

`protocol_thread_count = 2` had the lowest rate in both of its groups. Continuous checks, batches of 24 and the wake interval of 0.4 ms each had
the highest in one of the first three, so compare those first on a quiet host. `peak` and the full 2 million portfolios were not run.
