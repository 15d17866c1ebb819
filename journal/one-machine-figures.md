# One machine, before and after the speed work

Commit `7c1fb0e` against release 0.2 (`1ece356`): `peak` gained nothing and waits longer near saturation, and `many_objects` regressed.
`wide_reads` saturates at 1,174/s, where 907/s was published; those two did not run alternately.
[performance.md](../docs/performance.md#one-machine) has the phases, and all runs with three faults or timeouts.

## Method, and what went wrong

The plan was three alternating pairs, on seeds 81301 to 81303. Loading and checking took longer than planned, so the time limit
dropped the last run of `7c1fb0e` on the first machine, which was quiet. It ran on a second machine with all other workloads and no baseline.
That machine lost 2 to 11% of its CPU time to other guests, so its figures cannot tell the code's share of a miss from the host's.
The time limit there dropped one run of the faults and two of `abandoned`. No finished run was discarded.

A ramp with steps of 7 s replaced `--find-capacity`, whose probes last 20 s. Full replication had 5,000 portfolios, and selective execution 20,000.

## `peak`

Waits are p50/p99 in ms.

| Commit | Seed | Stolen | Cost, ms | 560/s | 1,310/s | 1,400/s | 1,475/s | 1,550/s | 1,625/s | Saturated | Full replication |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `1ece356` | 81301 | 0.0% | 4.11 | 12/23 | 24/37 | 26/47 | 31/62 | 47/73 | 94/127 | 1,631 | |
| | 81302 | 0.0% | 4.12 | 13/25 | 25/40 | 26/42 | 30/61 | 59/101 | 114/156 | 1,629 | |
| | 81303 | 0.0% | 4.11 | 13/35 | 25/40 | 28/50 | 29/55 | 38/63 | 99/138 | 1,651 | |
| `7c1fb0e` | 81301 | 0.1% | 4.16 | 13/24 | 28/43 | 28/47 | 50/89 | 66/99 | 126/168 | 1,632 | 671 |
| | 81302 | 0.1% | 4.15 | 14/25 | 26/40 | 29/56 | 34/73 | 65/115 | 170/214 | 1,590 | 671 |
| | 81303 | 5.9% | 4.12 | 21/49 | 123/277 | 329/7,088 | 397/34,690 | 247/28,253 | 357/22,693 | 1,546 | 647 |

## `many_objects`

| Commit | Seed | Stolen | Executions | 0 to 4 s | 4 to 12 s | 12 to 24 s | Pause: steady p99; longest wait | Rejoined; repaired, s |
|---|---|---|---|---|---|---|---|---|
| `1ece356` | 81301 | 0.0% | 4.06 | 34/63 | 37/75 | 48/419 | 98; 515 | 0.9; 1.1 |
| | 81302 | 0.0% | 4.02 | 33/73 | 34/62 | 40/95 | 69; 150 | 1.3; 1.5 |
| | 81303 | 0.0% | 4.03 | 37/67 | 38/71 | 44/269 | 76; 312 | 1.3; 1.3 |
| `7c1fb0e` | 81301 | 0.0% | 4.17 | 102/355 | 105/263 | 43/225 | 221; 267 | 1.9; 7.7 |
| | 81302 | 0.0% | 4.31 | 107/254 | 183/673 | 40/68 | 70; 126 | exited |
| | 81303 | 10.5% | 4.62 | 197/463 | 1,254/2,072 | 4,053/5,796 | 5,241; 12,785 | 6.2; 14.6 |

On the quiet machine the long waits ended after 16 and 11 s, once during the pause and once before it. That suggests work that follows
a start, but no profile was taken.

On seed 81302, the paused replica exited with status 1. The summary kept only a line of its backtrace, so the cause is unknown.

## `wide_reads`

| Seed | Stolen | Cost, ms | Load 0.6 | Saturated | KB fetched per request, saturated |
|---|---|---|---|---|---|
| 81301 | 7.2% | 4.30 | 894/2,229 | 1,099 | 433 |
| 81302 | 2.1% | 4.22 | 75/148 | 1,174 | 402 |
| 81303 | 1.7% | 4.31 | 80/146 | 1,183 | 473 |

## The figures published with release 0.2

The replicas ran on a virtual machine with 32 AMD EPYC cores and one shared disk, with 3 pinned cores each. The roofline is
30 cores / (4 executions × 4 ms) = 1,875 requests/s, and a load is a fraction of it. Each run had a new seed and a newly started
cluster, and a quarter of its replies were checked. None of these runs had a violation or an unanswered request.
`--set` shortened the phases to the stated durations:

```sh
selex bench --workload workloads/three_down.toml --report out/report.json --seed 40767 --shard 0/4 \
    --set phase.duration_s=35 --set 'fault=[{at_s=3,duration_s=30,replicas=[0,1,2],kind="pause"}]'
```

### Without faults

`peak` at commit `c0e3406`, alternating with release 0.1 on the same seeds: 4 s at load 0.3, 5 s each at 0.7, 0.75, 0.8 and 0.853, and 8 s at 1.0,
which give the saturated rate. Other guests of the host took up to 1.3% of the CPU time.

| Figure | Target | Measured | Release 0.1 |
|---|---|---|---|
| Saturated rate, requests/s | 1,720 | **1,567 (1,539)** | 1,593 (1,520) |
| Gain over full replication | 2.45 | **2.39 (2.37)** | |
| Executions per request | 4.02 | 4.00 (4.00) | 4.00 (4.00) |
| p50 at load 0.3, ms | 10 | **13.3 (13.9)** | 14.5 (17.4) |
| p50 at load 0.7 (1,310/s), ms | 18 | **29 (38)** | 29 (48) |
| p99 at load 0.3, ms | 50 | 45 (48) | 58 (60) |
| p99 at load 0.7, ms | 50 | **70 (86)** | 61 (92) |
| p99 at 1,500/s, ms | 50 | **77 (162)** | 88 (125) |
| p99 at 1,600/s, ms | 50 | **229 (293)** | 164 (10,388) |

From a cold start, the p99 was thus within 50 ms at 560 requests/s and above it at 1,310/s, against a target of 1,600/s. The capacity of a warm
cluster (`--find-capacity`) has not been measured with this code. Full replication accepted 661 (644) requests/s, in 8 s at load 0.4 with 5,000 portfolios.

With 5,000 portfolios on a quiet host, [a slightly earlier commit](replica-threads.md#idle-priority) saturated at 1,629 (1,629) requests/s,
and had a p50 of 24 (24) ms and a p99 of 40 (41) ms at load 0.7.

### Short requests and wide reads

The commit and the host are those of `peak`. `many_objects` offers 20,000 requests/s on 2 million portfolios for 20 s, with one replica paused for 10 s.
`wide_reads` runs for 3, 10 and 7 s at loads 0.3, 0.6 and 0.95.

| Workload | Figure | Target | Measured | Release 0.1 |
|---|---|---|---|---|
| `many_objects` | p50, ms | | 50 (64) | 43 (51) |
| | p99, ms | 50 | **120 (124)** | 65 (85) |
| | Largest memory of a replica, GB | level | **1.49 (1.52), still rising** | 1.27 (1.38) |
| `wide_reads` | p99 at load 0.6 (1,125/s), ms | 100 | **14,054 (15,055)**: overloaded | |
| | Saturated rate, requests/s | 1,350 | **907 (866)** | |

Short requests are slower than in release 0.1. These runs are too short to show where memory levels off.

### Faults

These runs are of commit `1e60aea`. Other guests of the host took up to 6% of the CPU time, and the worst runs were among those.
Every request was accepted.

| Workload | Fault | Steady p99, ms (target 50) | Longest wait, ms |
|---|---|---|---|
| `three_down`, 845/s | Three replicas paused for 30 s | **51 (221)** | 141 (**423**); target 200 |
| `slow_disks`, 750/s | All disks slow for 40 s; for 30 s of those, one replica killed and two lying | **53 (114)** | 97 (182) |
| `stalls`, 940/s, 5,000 portfolios | Each process stops for 60 ms about every 5 s, for 20 s | **78 (149)** | 127 (268) |

- A slow disk writes 5 MB/s, and adds 200 ms to each sync that the worker requests, not to each `fsync` inside the store.
  The stored requests grew throughout those 40 s, to about 25,000: the stable checkpoint [falls behind](../docs/checkpoints.md#budgets-and-limits).
- The paused replicas voted again 0.7 s (0.8 s) after the pause, and were repaired after 8.1 s (8.3 s).
- These runs had 4.01 to 4.08 executions per request, with hedged and speculative ones. The target is 4.2.

### Overload

`abandoned` with 5,000 portfolios and a timeout of 2 s, at commit `1e60aea`: 10 s at load 3 and 8 s at load 10, each followed by 5 s
at load 0.5. Other guests took 4 to 6% of the CPU time in all three runs.

| Figure | Target | Load 3 | Load 10 |
|---|---|---|---|
| Accepted in time, requests/s | 90% of saturation: about 1,470 | **1,416 (983)** | **1,334 (1,121)** |
| Time until a caller knows of a failure, p99, ms | 250 | **1,589 (1,634)** | **1,585 (1,627)** |
| p99 in the third second after the overload, ms | 50 | 50 (**54**) | **84 (241)** |

### A sweep beside live traffic

`margin/cli/measure_sweep.sh SELEX DIRECTORY 900` runs `selex deficits` on 8,000 portfolios, without pinning. The commit and the
contention are those of the overload runs. Its check reports one violation, because the sweep is not in the load generator's history.

| Figure | Target | Measured |
|---|---|---|
| Sweep of an idle cluster | | 6.6 s (6.8 s) |
| Sweep beside 900 live requests/s, which end shortly before it does | 80% of the spare capacity | 17.1 s (17.5 s): **about 470 of 740 requests/s** |
| Live p99 of each second of the sweep, all runs | 50 ms | **87 to 284 ms**, from 29 to 70 ms before it |
