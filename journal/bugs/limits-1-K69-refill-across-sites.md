# limits-1 and K69: a refill across sites fetched two objects per round trip

**Found by** a model tester of the system's limits. K69 was first seen on the [rig](../rig.md).

**Symptom.** A wiped replica in four sites, 30 ms apart, refilled 75 objects/s, against over 2,000 with 30 ms on all links. With 4,096 buckets and 100 ms, a restart of 12 s needed 55 s of repair.

**Causes.**

1. `Budget` compared each latency with the least one ever, from any source. A response from the own site made all others look queued. A link that became slower, or jitter over 10 ms, did the same.
2. A worker had four buckets in repair at a time, and one for outdated copies, however small they were. Each cost a round trip and a sync.
3. A lane had at most 512 fetches in flight, which is 25 MB/s with objects of 5 KB at 100 ms.

**Fix.**

1. Each source has a `RoundTripEstimator`, which rises only while the window is empty. The target delay is half of the mean round trip, within 10 and 150 ms.
   The window shrinks only once a source's last four responses, and all of one round trip, were late. It grows by up to half per round trip, and less as the delay nears the target. The disk's budget is the same type.
2. Open repairs are limited to 64 MiB per worker, of which one counts for at most a quarter. Jobs for outdated copies are limited to 8 MiB.
3. Only the budget's 32 MiB limit the background lanes. Unavailable versions shrink it back to 512 entries, since each asks all workers (`large_window_shrinks_when_its_versions_become_unavailable`).

**Not chosen.** A minimum that expires after a fixed time rises by the target delay in each period while the window keeps its own queue. One budget per source does not fit, since an entry's source is chosen after it starts.

**Tests.** `refill_across_sites_uses_half_of_the_link`, `repair_of_many_small_buckets_uses_half_of_a_long_link` and `standby_fills_many_small_buckets_at_once` (sim), and those in `worker/budget.rs`.
`delay_stays_near_the_target_when_the_bandwidth_changes` now runs on a model with a real queue, since the budget needs the times of the responses.

| Development build, 32 shared cores | Target | Measured | Load average |
|---|---|---|---|
| The tester's script | As fast as its control, about 5 s | Healthy after 6.3 s | 83 to 95 |
| 125 MB in those sites, limited to 20 MB/s | 10 MB/s | 20 MB/s. Release 0.5: 0.4 | 52 to 63 |
| 155 MB in a cluster of 4,096 buckets at 100 ms, limited to 20 MB/s | 10 MB/s | 20 MB/s, after 6 s of state sync. Release 0.5: 2.3 | 55 to 63 |
| 560 MB in that cluster, with the default of 200 MB/s | 100 MB/s | 67 MB/s over its 8 s, of which the last 3 s had 123 | 60 to 64 |

**What remains.** A window takes about 5 s to reach the default rate at 100 ms. State sync still asks each peer for 32 tables per round trip.

**Cost.** Where a refill fills a long link, other traffic waits up to half a round trip instead of 10 ms. In the model, the longest wait at 300 ms was 254 ms.

**A test that passed by its seed.** These changes altered the simulator's schedule, and `first_short_call_of_an_idle_client_succeeds` failed. Without them it failed with 17 of 20 seeds: a timeout of 100 ms at 40 ms is within the
[limit of interfaces-1](interfaces-1-occasional-short-calls.md). It now has that bug's own case, 200 ms at 80 ms, which passed with 10 of 10 seeds.
