# Soak and power loss

Problem: the simulator and the short end-to-end tests show neither slow leaks nor a missing `fsync`, since a killed process
keeps the page cache. Both tests used commit d4a4268, on virtual machines (AMD EPYC).

## Soak

`selex bench --workload workloads/soak.toml` on one 8-core machine: 1,800 s at 500 requests/s, with 30 faults of all ten
kinds on one to three replicas. Every replica was wiped at least once.

- 921,377 requests sent and checked, 0 unanswered, 0 violations, 5,001 final objects equal. Clients outvoted 2,058 wrong replies.
- p50 16 ms, p99 52 ms. The longest wait was 212 ms, when three replicas were wiped at once.
- The worst `steady_p99_ms` was 86 ms (two slow replicas). Every `rejoin_s` was at most 1.0 s.
- `repair_s` was at most 14 s, except for one wipe of three replicas at 45 s. All three had been faulty a minute earlier, so
  the likely cause is the restoration backoff.

The largest value of any replica, by interval of 3 minutes:

| Interval | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Memory, MB | 192 | 225 | 240 | 249 | 253 | 244 | 247 | 246 | 261 | 270 |
| Disk, MB | 160 | 174 | 175 | 175 | 182 | 180 | 181 | 180 | 181 | 182 |
| Stored requests | 796 | 795 | 684 | 681 | 682 | 878 | 654 | 654 | 777 | 722 |

Disk use and stored requests are level. Memory is level from minute 9 to 24, and then rises by 10%. Restarts reset it,
so this run cannot exclude a leak of a few MB per minute. A long run without restarts would.

## Power loss and partitions

Ten 2-core machines with embedded workers, 10,000 portfolios of 20 KB, and 600 requests/s for 170 s from an eleventh machine,
with 2% duplicates. A power loss killed the processes without closing their connections and discarded all unsynced writes.
The partitions dropped packets between the replicas' machines; the client reached both sides.

| Fault | Duration | Longest wait | `steady_p99_ms` | `rejoin_s` |
|---|---|---|---|---|
| Power loss on 3, within 1.4 s | 10 s | 142 ms | 81 | 2.1 |
| Power loss on all 10 | 5 s | 7.9 s | no service | 2.4 |
| Partition, 3 and 7 | 15 s | 149 ms | 60 | 1.8 |
| Partition, 5 and 5 | 10 s | 11.9 s | no service | 0.2 |
| Power loss on all 10, again | 5 s | 7.9 s | no service | 2.6 |

104,332 requests were sent and checked, with 0 unanswered and 0 violations, and all 10,001 final objects were equal to the
serial execution's. So no accepted result was lost. The even partition accepted nothing, as it must. The schedule that
`rejoin_s` counts from was up to about 1 s ahead of the real restarts. Without a fault, p50 was 23 to 33 ms.

A second run at 75c1268, with the same seed and schedule, also had 0 unanswered requests and 0 violations. Its longest waits were
274 ms, 7.5 s, 171 ms, 10.7 s and 7.1 s, and its overall p50 was 42 ms instead of 32 ms. About 1,300 other cores of the same
farm were busy during it, so the slower times cannot be attributed to the build.

Not covered: torn 4 KiB blocks, which this test's power loss never produces, and power loss with separate workers.
