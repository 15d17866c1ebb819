# Release 0.1 at the full size

With 16 workers per replica and 400 GB of state, ten replicas hold 40,000 requests/s, also while one of them is silent. That is
close to their limit, and the p99 is 427 ms against a target of 50 ms. **With three faulty replicas they did not hold even 22,000/s.**
No reply was wrong or missing in any run. [deployment.md](../docs/deployment.md#sizing) turns these figures into sizing rules.

| Target | Measured | Result |
|---|---|---|
| 40,000/s, with no violation and no unanswered request | 39,836/s of 40,020/s for 30 s | met |
| p99 of at most 50 ms at that rate | 427 ms | missed |
| The same rate through 30 s of silence, with level memory | 39,905/s, at 139 GB per replica | met |
| No wait over 1 s and a steady p99 of at most 100 ms during the silence | 3.1 s and 419 ms | missed |
| The same rate and waits with three faulty replicas | 17,114/s, and waits of up to 38 s | missed |
| A wiped replica rejoins in 30 s and refills in 5 minutes | 10 s and 110 s | met, at a lower load |
| 40,000/s at a p99 of at most 100 ms during that refill | overloaded before and after the wipe | missed |
| The service survives one dead worker in each of five replicas | 28,000/s, and waits of up to 1.8 s | met, at a lower load |
| 100,000/s of short requests | 50,000/s | missed |

## Method

- Every figure is from a single run of commit d7cf434, and none is extrapolated.
- Each of the 10 coordinators and 160 workers had its own virtual machine, with 8 cores, 32 GiB and a virtual disk. Four
  [load generators](../docs/benchmarking.md#several-load-generators) had 4 cores each.
- The state, cost and mix are those of `workloads/full_scale.toml`: 2 million portfolios, stored four times, and 4.3 ms of
  measured work per execution. The phases and faults differ, and each run ramps up. `selex load` took at most 83 s.
- Workers had `cache_bytes = 8000000000`. All other settings, including `receipt_timeout_ms`, had their defaults.
- All runs used one cluster within 11 minutes, so a run could start before the cluster had recovered from the previous one.
- The checker compared all 10.8 million replies with a serial execution, and the digests of all 2 million objects at 8 checkpoints.
  That took 40 machines 6 minutes. Between generators, it checked the real-time order to within 24 ms.

## Rates

| Offered | Duration | Accepted | p50 | p99 | Longest wait |
|---|---|---|---|---|---|
| 5,000/s | 4 s | 4,983/s | 43 ms | 156 ms | 279 ms |
| 20,000/s | 5 s | 19,778/s | 66 ms | 171 ms | 459 ms |
| 30,000/s | 6 s | 29,771/s | 75 ms | 132 ms | 286 ms |
| 40,000/s | 30 s | 39,836/s | 119 ms | 427 ms | 2.2 s |

The caches were still filling in that run. A later ramp, with one replica demoted, accepted 39,400/s of 40,000/s and 38,400/s of
44,000/s. More than 40,000/s was not offered to ten active replicas.

CPU use at 40,000/s, in cores per machine, with the range across machines:

| Machine | Main thread | Execution | Signatures | Other threads | Network tunnel | Idle |
|---|---|---|---|---|---|---|
| Coordinator | 0.45 (0.42 to 0.50) | | 0.59 | 1.1 | 0.59 | 3.5 (2.9 to 4.0) |
| Worker | 0.23 (0.14 to 0.31) | 4.3 (3.2 to 5.0) | | 0.86 | 0.35 | 1.5 (0.4 to 3.1) |

The rest of the 8 cores went to the kernel and to other guests.

## Faults

The table is in the order of the runs. Each fault except the wipe lasted 30 s.

| Fault | Offered | Accepted | Steady p99 | Longest wait | Recovery |
|---|---|---|---|---|---|
| One replica paused | 40,000/s | 39,905/s | 419 ms | 3.1 s | rejoins in 3.8 s, repaired in 36 s |
| One killed, two with wrong results | 40,000/s | 17,114/s | 31 s | 38 s | rejoins in 6.3 s |
| All 17 disks of one replica wiped | see below | | | 21 s | rejoins in 10 s, refills 160 GB in 110 s |
| One dead worker in each of five replicas | 28,000/s | 27,998/s | 413 ms, with the onset | 1.8 s | none of the five is demoted |
| One killed, two with wrong results | 22,000/s | 19,816/s | 7.4 s | 21 s | rejoins in 9.7 s |

- In the first run with three faulty replicas, the generators stopped after 18 s of the fault, with 400,000 requests waiting.
  The second began while five replicas were still moving buckets back to their restarted workers.
- The wipe came while another replica was demoted, and 40,000/s was already building a backlog. The generators stopped 7 s later.
  The cluster was then idle for 48 s, and the last 50 s of the refill ran under 28,000/s, in a run with a p99 of 553 ms.

A replica's memory rose to 139 GB while its caches filled, stayed there through the silence, and never exceeded 152 GB. It stored
at most 95,000 requests without a fault, 206,000 in the run with the silence, and 383,000 in any run.

## Short requests

This run has 1 KB objects, 0.05 ms of work, four 4-core workers per replica and six generators. All 1.5 million replies were checked.

| Offered for 8 s | Accepted | p50 | p99 | Main thread per request | Blocks |
|---|---|---|---|---|---|
| 40,000/s | 39,893/s | 49 ms | 85 ms | 9.9 µs | 57/s |
| 50,000/s | 49,901/s | 56 ms | 97 ms | 9.3 µs | 50/s |
| 60,000/s | 52,732/s | 392 ms | 2.1 s | 10.7 µs | 30/s |

At the limit, a coordinator's main thread is 56% busy and half its cores are idle. Ordering is the limit: blocks follow each other,
and each takes longer as it grows.

## What the test machines cost

- Traffic crossed user-space tunnels, with a round trip of at least 2 ms. A request takes several round trips, so the p50 was 31 ms
  or more at any load.
- Other guests took up to 1.4 of a coordinator's cores, and up to 1 of a worker's. Every request waits for the slowest of its four executors.
- Speeds differ between machines and between runs: the coordinators took from 57 to 70 s to hash the same state.

## Limits

- **Late checkpoints overloaded the measured commit.** With three faulty replicas, the stable checkpoint fell 4 to 8 s behind, and a
  replica's disk writes rose from 55 MB/s to 1.9 GB/s, as substitutes stored changes that their maintainers were still writing. Correct
  replicas were then demoted for late votes. This also happened once at 28,000/s without a fault.
- **The present code has not run at this size.** It slows that substitution down with the disks, which in a simulation cuts the extra
  copies by about a third, and does not report late votes while more than f replicas look faulty. Until you have measured it, do not
  count on 20,000 requests/s with three faulty replicas on 16 such workers.
- Throughput falls under overload instead of leveling off, so keep the offered rate below the capacity.
