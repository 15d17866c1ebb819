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
