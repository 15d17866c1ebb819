# K31: CPU time and memory rose during a soak

**Found by** the [one-hour soak](../trading-day-benchmark.md#the-one-hour-soak): from 2.2 to 3.7 cores, and from 405 to 766 MB.

**Runs.** Two release builds of `f913109` ran side by side with four replicas and caches of 64 MiB, at load averages of 40 to 240. One ran `soak.toml` for 40 minutes,
and all 2,455,355 replies were right.

| Minutes | Cores | Largest memory of a replica, MiB | Growth of the state, MiB | Fetched per request, KB | Executions per request |
|---|---|---|---|---|---|
| 1 to 10 | 2.50 | 534 | 70 | 4.8 | 2.07 |
| 11 to 20 | 2.60 | 626 | 140 | 7.3 | 2.06 |
| 21 to 30 | 2.68 | 692 | 210 | 9.9 | 2.07 |
| 31 to 40 | 2.66 | 692 | 280 | 12.3 | 2.07 |

The other was a control without faults, trades or transfers, at 500 requests/s with keyed deposits. No replica restarted. From minute 13 to 28, each kept 334 to 426 MiB and about 0.5 core.

**Finding.** No leak was found. The workload's trades grow the state from 100 to about 380 MB, and the bytes that a request fetches follow it. A portfolio's lots are [netted](../../docs/margin.md) at
196,608, and keys and trade identifiers expire after 24 hours, so that growth is bounded. Memory follows the faults more than the time: single replicas moved between 407 and 688 MiB in both directions.
CPU time rose by 7%, and varied from 2.1 to 3.5 cores with the machine's other load. In a profile at minute 29, the declared cost of requests was 36% of a replica, and no other function of the program over 4%.

**Not shown.** The rise to 3.7 cores did not recur, so its cause is not known. No run reached the netting or the end of retention.

**Fix and test.** None.

## On 2a8881aa, which closed it

A release build ran `soak.toml` for 45 minutes at 700 requests/s, with four replicas, caches of 64 MiB and 45 faults, at load averages of 95 to 400 on 32 cores. All 1,933,387 replies were right.

| Minutes | CPU time per request, ms | Largest memory of a replica, MiB | Growth of the state, MiB | Fetched per request, KB |
|---|---|---|---|---|
| 1 to 9 | 2.49 | 614 | 41 | 2.1 |
| 10 to 18 | 2.95 | 654 | 82 | 3.2 |
| 19 to 27 | 2.86 | 572 | 124 | 2.9 |
| 28 to 36 | 2.90 | 617 | 165 | 4.8 |
| 37 to 45 | 3.08 | 617 | 207 | 7.0 |

Nine profiles of 20 s, five minutes apart, had 15,100 to 25,000 samples: 18,032 in the first and 18,382 in the last. The service's samples stayed about constant. The largest two were taken at load averages
of 95 and 138, and had up to twice the kernel's samples of the others, above all for context switches. Probably a replica with more CPU time handles smaller batches, and so wakes more often.
CPU time thus varies by a factor of 1.65 without a trend, which is as much as the original rise. That may explain it, but does not prove its cause.

Memory did not grow, so the observation is no longer listed. Fetched bytes and hashing rise with the state, and hashing stayed under 2% of the samples.
The longest time without a restart of a replica was about 35 minutes, and no run has reached the end of a retention period.

## On 7589a74f

The whole hour ran at 1,000 requests/s with relayed replies, its data in memory, and five cores that compilers also used, at load averages of 50 to 225. **It is no measurement of this bug.**
For 33 minutes, the largest replica had 491 to 658 MB, and the cluster 2.0 to 3.0 cores. At the highest load averages, the execution threads then got too little CPU time, and the run became an overload as in [K18](K18-client-at-its-reply-quota.md).
It accepted 305 to 639/s for its last 24 minutes, and 572,460 calls were still open 300 s later. Only 8,267 replies could be checked, without a violation.
With that backlog, a replica had up to 2.7 GB, and a request cost 266 KB of disk writes instead of 24 KB. The likely cause, not traced, is that each checkpoint has the replies which their clients cannot yet acknowledge.

## On 71be9ed2, with reserved cores

The whole hour ran at 1,000 requests/s with 60 faults, its data in memory, and five cores that other processes did not get. All 3,681,935 replies were right. The p99 was 37 ms, and the longest wait 254 ms.

| Minutes | A replica's CPU time per request, µs | Largest memory of a replica, MB | Fetched per request, KB | Written per request, KB |
|---|---|---|---|---|
| 1 to 10 | 668 | 600 | 2.4 | 19 |
| 11 to 20 | 706 | 600 | 3.4 | 28 |
| 21 to 30 | 707 | 595 | 6.0 | 31 |
| 31 to 40 | 726 | 599 | 7.6 | 35 |
| 41 to 50 | 718 | 662 | 9.3 | 37 |
| 51 to 60 | 710 | 666 | 10.8 | 40 |

CPU time levels off after ten minutes, and the rate did not fall after any fault, as it had in [K25](K25-slow-drain.md). Memory took one step of 10%. Fetched and written bytes still rise, while the state grows from 100 to about 500 MB.
