# The figures published with releases 0.3 and 0.4

All figures are for ten replicas, with disk syncs, signatures and TLS on. [benchmarking.md](../docs/benchmarking.md) defines them.
A cell with parentheses is the median and the worst of three runs. **Bold figures miss their target.**

## One machine

These figures are of commit `dd64523`, on virtual machines with 32 AMD EPYC cores and one shared disk, with 3 pinned cores per replica.
The roofline is 30 cores / (4 executions × 4 ms) = 1,875 requests/s, and a load is a fraction of it. Each repetition had a new seed and a newly
started cluster, and alternated with the release beside it. Other guests stole 0 to 4% of the CPU time. A quarter of the replies were checked, or 1/16
in `many_objects` and `trading_day`. No run had a violation, an unanswered request or a process exit. [The journal](one-machine-figures.md) has every run.
`--set` shortened the phases to the stated durations, for example:

```sh
selex bench --workload workloads/many_objects.toml --report out/report.json --seed 130812 --shard 0/16 \
    --set phase.duration_s=24 --set 'fault=[{at_s=12,duration_s=8,replicas=[5],kind="pause"}]'
```

### Without faults

`peak` warms up for 8 s, and offers 560/s for 4 s, 1,310/s for 5 s, then 1,400, 1,475 and 1,550/s for 7 s each, and 2,000/s for 12 s.
The last 10 s give the saturated rate.

| Figure | Target | Measured | Release 0.2 |
|---|---|---|---|
| Saturated rate, requests/s | 1,690 | **1,642 (1,642)** | 1,605 (1,580) |
| Highest of these rates with a p99 of at most 50 ms | 1,550 | **1,475 (1,400)** | 1,400 (560) |
| Executions per request | 4.2 | 4.02 (4.02) | 4.00 (4.00) |
| p50 at 560/s, ms | 10 | **12.8 (12.9)** | 12.7 (12.8) |
| p50 at 1,310/s, ms | 18 | **25 (25)** | 26 (30) |
| p99 at 1,400/s, ms | 50 | 41 (43) | 45 (55) |
| p99 at 1,475/s, ms | 50 | 48 (**52**) | 53 (82) |
| p99 at 1,550/s, ms | 50 | **91 (100)** | 108 (122) |
| CPU time of an execution, ms | | 4.12 (4.13) | 4.14 (4.16) |

A second machine ran only the warm-up, 1,400/s and 2,000/s. Full replication accepted 678 (662) of 800 requests/s there, over 10 s with 5,000 portfolios.

| Figure | Target | Measured | [Baseline](baseline.md) `6c55f9d` |
|---|---|---|---|
| Saturated rate, requests/s | 1,690 | **1,627 (1,584)** | 1,522 (1,481) |
| Gain over full replication | 2.45 | **2.40 (2.39)** | |
| p99 at 1,400/s, ms | 50 | **53 (62)** | 78 (91) |
| Executions per request | 4.2 | 4.02 (4.02) | 4.10 (4.11) |

### Short requests

`many_objects` offers 20,000 requests/s of 0.11 ms on 2 million portfolios for 24 s. One replica is paused from 12 to 20 s.

| Figure | Target | Measured | Release 0.2 |
|---|---|---|---|
| p50 from 4 to 12 s, ms | 25 | **38 (45)** | 40 (48) |
| p99 from 4 to 12 s, ms | 50 | **321 (323)** | 75 (83) |
| Steady p99 during the pause, ms | 50 | **68 (320)** | 76 (137) |
| Executions per request | 4.2 | 4.18 (**4.22**) | 4.03 (4.06) |
| Largest memory of a replica, GB | | 1.49 (1.49) | 1.56 (1.65) |

**The p99 is a regression from release 0.2.** Each run had a period in which the p99 of every second was 140 to 470 ms: twice the first 6 or 7 s, and once
the last 14 s. Outside it, that p99 was 48 to 110 ms. The cause is not established.

### A trading day

`trading_day` offers 15,000 requests/s for ten minutes, with an idempotency key on every write. This is **one run**, at full length.

| Figure | Target | Measured |
|---|---|---|
| Accepted, of 9.09 million requests | all | all |
| p50; p99; longest wait of the whole run, ms | | 30; 116; 514 |
| p99 of the last minute, ms. The others had 56 to 205 | 50 | **108** |
| The same, relative to the second minute | 1.2 | **1.23** |
| Executions per request | 4.2 | 4.13 |
| Busy cores per replica: second minute; last | | 2.17; 2.11 |
| Largest memory of a replica: second minute; last, GB | | 1.47; 1.38 |
| Largest disk use of a replica at the end; its history, GB | | 5.3; 3.3 |

The keys' share of the CPU time (target: 10%) was not measured on this commit. At `f5f4771`, it was [below the noise](trading-day-benchmark.md) of about 5% in one pair of 25 s runs.

### Wide reads

`wide_reads` runs for 3, 8 and 7 s at loads 0.3, 0.6 and 0.95. An execution cost 4.1 to 4.3 ms.

| Figure | Target | Measured |
|---|---|---|
| Saturated rate, requests/s | 1,200 | 1,292 (1,222) |
| p99 at load 0.6 (1,125/s), ms | 100 | 86 (**118**) |

### Faults

`three_down` offers load 0.45 (845/s) for 46 s. From 8 s on, every 14 s, three other replicas are faulty for 7 s. Every request was accepted, with 4.07 (4.07) executions.

| Kind | Steady p99, ms (target 50) | Longest wait, ms (target 200) | Repaired after, s |
|---|---|---|---|
| `pause` | 33 (37) | 67 (71) | 2.7 (3.5) |
| `kill` | 33 (35) | 52 (55) | 2.7 (3.7) |
| `wrong_result` | 36 (38) | 43 (48) | 12.0 (12.0) |

On an earlier commit, a pause only 2 s after the first request caused [waits of **240 ms**](one-machine-profile.md#before-and-after).

### Overload

`abandoned` has a timeout of 2 s: 10 s at load 3 and 8 s at load 10, each followed by 4 s at load 0.5. This is **one run**.

| Figure | Target | Load 3 | Load 10 |
|---|---|---|---|
| Accepted in time, requests/s | about 1,500 | 1,594 | 1,541 |
| p50; p99 of the accepted requests, ms | | 856; 1,597 | 992; 1,620 |
| Time until a caller knows of a failure, p99, ms | 250 | **1,626** | **1,628** |
| p99 in the third second after the overload, ms | 50 | 34 | **82** |

### Watchers and sweeps

These are single runs of `benchmarks/interference.py`, while **other programs also used the machine**. The sweeps are of `f96c14d`, and the watchers of a build shortly before `dd64523`.

| Run | Figure | Target | Measured |
|---|---|---|---|
| [3,000 watchers](shared-feed-scans.md) paused for 60 s at 15,000/s; four replicas, replies unchecked | The last one caught up after, s | all catch up | 11.9 |
| | Live p99 while they are paused; catch up; follow, ms | | 79; 289; 169 |
| The same, paused for 8 s; ten replicas | The last one caught up after, s | all catch up | 2.5 |
| [`selex deficits`](sweep-priority.md) beside 900/s | Share of the spare capacity; live p99, ms (59 without it) | 80%; 50 | **66%; 119** |
| `selex settle` beside 900/s | Share of the spare capacity; live p99, ms (97 without it) | 80%; 50 | **45%; 115** |

No sweep raised `selex_overloaded` at the end of its phase. `slow_disks` and `stalls` were [last measured for release 0.2](one-machine-figures.md#the-figures-published-with-release-02).

## Separate machines

These figures are of commit `dd64523`. The machines are shared virtual ones with a round trip of about 2 ms, and coordinators have 8 cores.
[benchmarks/README.md](../benchmarks/README.md) has the procedure. Pairs are p50/p99 in ms. The floor is the latency of the same messages on the same machines,
without state or cryptography. Except on the rig, [release 0.2's figures](release-0.2-separate-machines.md) are from other machines of the same kind.

Latencies differ by a factor of two between sets of machines. At the full size and on the rig, other guests took 1 to 19% as much CPU time as a coordinator used.
[The journal](release-0.3-separate-machines.md) compares commits and sets.
Standbys' copies were newly loaded. Older ones differ in more pages, so a fault then fetches more.

### The full size

`full_scale` on 200 workers of 8 cores, with 2 million portfolios (400 GB) and executions of 4.1 ms. These are single runs.
None of 13.1 million requests was unanswered. **Their replies were not checked.**

| Offered | Figure | Target | Measured | Release 0.2 |
|---|---|---|---|---|
| 40,000/s for 50 s | Wait. The floor, with fetches and hedges, was 43/95 | 45/90 | **68/174** | 238/494 |
| | Fetched per request, KB | 120 | 115 | 270 |
| | Executions per request | 4.2 | 4.18 | |
| 40,000/s; for 30 s, one replica killed and two lying | Accepted | all | all | 33,300/s |
| | Steady p99; longest wait, ms | 120; 500 | **196**; 437 | 17,000; 39,000 |
| | Greatest age of the stable checkpoint, s | 15 | 5.2 | 50 |
| 40,000/s for 190 s; one replica wiped | Time to refill, s; p99, ms | 300; 120 | 140; **156** | |
| 80,000/s for 10 s | Accepted, requests/s | 65,000 | 66,796 | 43,000 |

A further run of 14 s at 40,000/s, under a profiler, had 67/295.

| Requests/s | 2,500 | 10,000 | 20,000 | 30,000 | 50,000 |
|---|---|---|---|---|---|
| Wait, over 4 to 6 s each | 28/88 and 29/69 | 36/90 | 44/125 | 49/143 | 80/206 |

**No rate had a p99 within 50 ms on these machines.**

### The rig

The rig loads the coordinators as the full size does: 200 workers on 100 machines of 3 cores, 2 million portfolios of 3 KB, and executions that **sleep** for their cost.
At 40,000/s, this commit, release 0.2 and the floor ran alternately. The replies were not checked.

| Offered | Figure | Target | Measured | Release 0.2 | Floor |
|---|---|---|---|---|---|
| 40,000/s for 12 s | p50, ms | 35 | **62 (71)** | 270 (361) | 31 (35) |
| | p99, ms | 50, or 1.15 × the floor | 132 (144) | 698 (933) | 145 (231) |
| | Executions per request | 4.2 | 4.15 (4.17) | 4.07 (4.09) | |
| 80,000/s for 30 s, twice in a row | Accepted, requests/s; p99, ms | all; 150 | **62,800; 39,000 to 45,000** | | |
| 120,000/s for 10 s, one run | Accepted, requests/s | | 63,510 | | |
| 120,000/s for 8 to 12 s with 2 s timeouts | Accepted in time, requests/s | 90% of the row above | 75,473 (67,973) | | |

### The slice

`slice` has the full size's state and rate per worker, on 20 workers of 8 cores. These are single runs with executions of 4.03 ms.
The 1/32 of the replies and final objects that were checked had no violation.

| Figure | Target | Measured | Release 0.2 |
|---|---|---|---|
| Wait at 5,000/s, three consecutive periods of 12 s. The floor was 26/44 | 28/50 | 26/**56** (26/**57**) | 32/62 |
| Wait at 4,000/s, with one replica cut off and two lying | | 26/49 | p99 84 |
| Fetched per request: no fault; three faulty, KB | 90; 100 | 56; 70 | 155; 300 |
| Saturated: no fault; three faulty, requests/s | 8,400; 5,900 | **8,275; 5,787** | 7,920; 5,020 |
