# Soak, power loss and fault timings

Problem: the simulator and the short end-to-end tests show neither slow leaks nor a missing `fsync`, since a killed process
keeps the page cache. The soak and power loss tests used commit d4a4268, on virtual machines (AMD EPYC).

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

## Fault timings at 3ac99e9

Ten replicas with 3 pinned cores each, on the 32-core development machine. One run each, with no violation or unanswered request.

| Workload | Fault | `max_ms` | `steady_p99_ms` |
|---|---|---|---|
| `silent_replica` | 1 paused | 126 | 38 |
| | 1 wiped | 54 | too short to measure |
| `three_liars` | 3 send wrong results | 141 | 79 |
| | 3 serve wrong objects | 66 | 41 |
| | 3 withhold | 89 | 46 |
| `three_down` | `pause` (two runs) | 159, 796 | 114, 78 |
| | `slow` | 152 | 52 |
| | `equivocate` | 126 | 74 |
| | `kill` | 201 | 83 |
| | `wipe` | 705 | 346 |
| | `rollback` | 171 | 82 |
| | `partition` | 135 | 62 |
| | `wrong_result` | 125 | 66 |
| | `wrong_object` | 103 | 55 |
| | `withhold` | 97 | 59 |

The two runs with waits over 500 ms were already slow before their fault began. A compiler ran beside the `wipe` run, and
probably beside the other. For about 7 s of each fault on three replicas, substitutes fetched and stored whole objects, and
each second's p99 was 50 to 170 ms. All ten restarted in 1.5 to 2.5 s (11 runs). One wiped replica was repaired in 11.3 s, and
three in 20.0 s. `overload` had a goodput of 1,492/s, drained at 1,720/s, and had a `cold_p99_ms` of 24.

As the first fault of `three_down`, only `pause`, `slow` and `equivocate` were timed on later commits.

## Fault timings at d7cf434

The same machine. These are all the runs. None had a violation, and only `many_objects` on seed 302 had unanswered requests.

| Workload | Seed | Cost, ms | Fault | `max_ms` | `steady_p99_ms` | Replays | `rejoin_s` | `repair_s` |
|---|---|---|---|---|---|---|---|---|
| three_down | 301 | 4.12 | `pause` of 3 | 141 | 65 | 6 | 0.7 | 9.2 |
| | | | `kill` of 10 | 6,296 | | 2 | 2.0 | 2.0 |
| many_objects | 301 | 0.10 | `pause` of 1 | 148 | 81 | 9 | 1.6 | 8.3 |
| silent_replica | 301 | 3.99 | `pause` of 1 | 143 | 38 | 0 | 1.5 | 14.0 |
| | | | `wipe` of 1 | 61 | | 0 | 0.5 | 13.0 |
| three_liars | 301 | 4.05 | `wrong_result` of 3 | 129 | 42 | 0 | 0.1 | 2.3 |
| | | | `wrong_object` of 3 | 63 | 37 | 0 | 0.1 | 5.4 |
| | | | `withhold` of 3 | 60 | 41 | 0 | 0.1 | 2.9 |
| three_down, 33 s | 301 | 4.12 | `slow` of 3 | 131 | 40 | 0 | 0.1 | 7.8 |
| three_down, 33 s | 301 | 3.90 | `equivocate` of 3 | 57 | 40 | 0 | 0.2 | 5.4 |
| three_down | 302 | 4.43 | `pause` of 3 | 10,959 | 2,686 | 187 | 0.7 | 11.1 |
| | | | `kill` of 10 | 20,176 | | 6 | 2.7 | 2.7 |
| many_objects | 302 | 0.15 | `pause` of 1 | 108,170 | 92,909 | 0 | not seen | not seen |
| silent_replica | 302 | 4.69 | `pause` of 1 | 66,580 | 60,868 | 0 | 2.6 | 17.7 |
| | | | `wipe` of 1 | 66,580 | | 0 | 1.6 | 16.7 |
| three_liars | 302 | 4.97 | `wrong_result` of 3 | 62,897 | 62,129 | 0 | 0.1 | 2.6 |
| | | | `wrong_object` of 3 | 62,897 | 48,736 | 0 | 0.1 | 15.7 |
| | | | `withhold` of 3 | 62,897 | 30,800 | 0 | 0.1 | 0.1 |
| three_down, 33 s | 302 | 5.55 | `slow` of 3 | 23,335 | 20,748 | 0 | 0.2 | 0.2 |
| three_down, 33 s | 302 | 4.66 | `equivocate` of 3 | 23,513 | 19,354 | 0 | 0.2 | 6.1 |

- `three_down` on seed 301 was noisy throughout, also after its fault. The cause is unknown; files may have been deleted beside it.
- During `overload` and all of seed 302, other guests took up to a fifth of the machine. An execution of 4 ms cost 4.4 to
  5.0 ms, and the offered load exceeded what was left, so backlogs grew until the traffic ended or the contention eased. A second
  cluster also ran beside part of the `slow` run, whose cost was 5.55 ms.
- `many_objects` on seed 301 had a p50 of 38 ms and a p99 of 78 ms. Its largest memory rose from 1,211 to 1,616 MB.
- `many_objects` on seed 302 failed, with 1,067,729 of 1,200,994 requests unanswered. Its backlog exposed a client fault that
  is since fixed ([client-retries.md](client-retries.md)).
- `overload` on seed 301 (cost 4.94 ms) had no demotion. Its phases accepted 1,528, 1,122, 560 and 653 requests/s. Waits were
  normal 25 s into phase 2, and `cold_p99_ms` was 35 in phase 3. Phase 4 did not recover: its p99 was 1.5 s, and the hot
  portfolio's requests waited up to 43 s. The run on seed 302 was interrupted and has no report.

## Fault timings at 0f2be8a

A fresh 32-core machine that ran nothing else, with at most 0.1% of CPU time stolen. These are all 14 runs, in the order of their seeds. None had
a violation or an unanswered request. Memory is that of the largest replica.

| Workload | Seed | Cost, ms | Overall p99, ms | Demotions | Peak memory, MB | Fault | `max_ms` | `steady_p99_ms` | Replays | `rejoin_s` | `repair_s` | Stored requests |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| three_down | 8401 | 4.13 | 3,588 | 3 | 992 | `pause` of 3 | 147 | 39.6 | 9 | 0.7 | 9.0 | 2,907 |
| | | | | | | `kill` of 10 | 5,729 | | 3 | 1.7 | 1.7 | 236 |
| three_liars | 8402 | 4.05 | 61 | 12 | 907 | `wrong_result` of 3 | 118 | 83.7 | 0 | 0.1 | 1.9 | 1,555 |
| | | | | | | `wrong_object` of 3 | 47 | 34.1 | 0 | 0.1 | 1.9 | 1,513 |
| | | | | | | `withhold` of 3 | 101 | 35.9 | 0 | 0.1 | 3.3 | 1,659 |
| silent_replica | 8403 | 4.13 | 37 | 1 | 955 | `pause` of 1 | 130 | 36.6 | 0 | 1.5 | 14.0 | 1,904 |
| | | | | | | `wipe` of 1 | 50 | | 0 | 0.5 | 13.0 | 1,350 |
| many_objects | 8404 | 0.11 | 57 | 1 | 1,551 | `pause` of 1 | 131 | 55.6 | 19 | 1.6 | 8.3 | 32,475 |
| three_down | 8405 | 4.11 | 3,528 | 3 | 987 | `pause` of 3 | 132 | 39.4 | 1 | 0.7 | 8.9 | 2,942 |
| | | | | | | `kill` of 10 | 5,636 | | 4 | 1.6 | 1.6 | 298 |
| three_liars | 8406 | 4.14 | 39 | 12 | 928 | `wrong_result` of 3 | 69 | 39.0 | 0 | 0.1 | 1.9 | 1,671 |
| | | | | | | `wrong_object` of 3 | 69 | 36.4 | 0 | 0.1 | 2.5 | 1,696 |
| | | | | | | `withhold` of 3 | 133 | 38.1 | 0 | 0.1 | 3.1 | 1,941 |
| silent_replica | 8407 | 4.10 | 42 | 1 | 909 | `pause` of 1 | 122 | 39.4 | 0 | 1.5 | 14.2 | 2,098 |
| | | | | | | `wipe` of 1 | 49 | | 0 | 0.5 | 13.2 | 1,293 |
| many_objects | 8408 | 0.11 | 56 | 1 | 1,622 | `pause` of 1 | 129 | 55.6 | 19 | 1.3 | 7.4 | 32,837 |
| three_down | 8409 | 4.10 | 3,560 | 3 | 975 | `pause` of 3 | 140 | 36.2 | 8 | 0.7 | 8.3 | 2,110 |
| | | | | | | `kill` of 10 | 5,702 | | 2 | 1.6 | 1.6 | 214 |
| three_down, 33 s | 8410 | 4.28 | 42 | 12 | 978 | `slow` of 3 | 142 | 39.1 | 0 | 0.1 | 7.8 | 1,571 |
| three_down, 33 s | 8411 | 4.07 | 52 | 9 | 912 | `equivocate` of 3 | 92 | 51.8 | 0 | 0.2 | 5.4 | 1,757 |
| overload | 8412 | 4.12 | | 0 | 932 | | | | | | | |
| three_down, 33 s | 8413 | 4.29 | 446 | 12 | 922 | `slow` of 3 | 920 | 467.5 | 0 | 0.1 | 7.8 | 1,683 |
| three_down, 33 s | 8414 | 4.12 | 408 | 9 | 907 | `equivocate` of 3 | 454 | 426.0 | 0 | 0.2 | 5.4 | 1,796 |

- Seed 8413 had a p99 of 810 and 399 ms in seconds 26 and 27, and seed 8414 of 449 and 376 ms in seconds 8 and 9. No CPU time was stolen, and
  the demotion counts equal those of seeds 8410 and 8411. Disk latency was not recorded, so the cause is unknown.
- Memory in `many_objects`, every 10 s: 1,215, 1,215, 1,253, 1,419, 1,520, 1,551 and 1,551 MB; then 1,184, 1,186, 1,259, 1,379, 1,484, 1,523
  and 1,622 MB. The rise starts with the pause. A run of 60 s does not show whether it ends.
- The phases of `overload` accepted 1,531, 1,114, 621 and 740 requests/s. Waits were normal 21 s into phase 2. In phase 3, `cold_p99_ms` was 24
  and the longest wait 14 s. Requests sent in phase 4 waited at most 36 ms.

## Third runs, on 8e4936f

These complete the medians of three. They ran on another machine, with almost no stolen time, and had no violation or unanswered request.

| Fault | Seed | Measured cost | `max_ms` | `steady_p99_ms` |
|---|---|---|---|---|
| `slow` | 8501 | 4.13 ms | 202 | 81 |
| `equivocate` | 8501 | 3.83 ms | 58 | 34 |
| `three_liars`, its three faults | 8502 | 4.14 ms | 72, 114, 106 | 49.5, 56, 58 |

The median steady p99 thus misses 50 ms for `slow` and `equivocate`. The profiles and changes of page-faults.md were made with paused replicas; these two kinds were not profiled apart.
