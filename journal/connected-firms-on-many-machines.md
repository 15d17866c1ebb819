# 40,000 requests/s from connected firms, on many machines

## The questions

One machine shows the packets per request, but neither 3,000 connected firms at the full rate, nor workers of unequal speed, nor 400 GB.

1. **The slice** (20 workers): does it keep 95% of its best rate at 1.5 times that rate?
2. **The setup of [the profile of release 0.5](time-profile-of-release-0.5.md)** (100 workers, half of the cost and size): do connected firms get the waits of shared connections, with and without three faulty replicas? How does the p99 compare with that of release 0.5 on the same machines?
3. **The full size** (200 workers): is every request accepted with three faulty replicas, and where does the time go?
4. **Twenty saturated workers with requests of 2 ms:** do their threads idle because too few tasks are queued for them?

All machines are shared virtual ones, with a round trip of 2 ms when idle. [benchmarks/README.md](../benchmarks/README.md) has the procedure.

## 100 workers

10 coordinators and 100 workers of 8 cores, and 24 load generators, ran `full_scale` with a new seed, at **half of the cost (2.2 ms) and half of the portfolio size** (2 million of 100 KB). Release 0.5 loaded the state and ran first. The cluster was then restarted with `d2d6e372`, and revision 5 was activated.
Columns with * also had the second change of [hedging-with-idle-capacity](hedging-with-idle-capacity.md). Each column is one phase of 18 to 20 s at 40,000 requests/s. "Faulty" means one replica killed and two lying, from the start of the phase.
A 512th of the portfolios was checked over all runs: 19,099 replies, no violation, and no request unanswered.

**These hosts withheld far more CPU time than those of the earlier profile,** 1.5 to 1.9 cores of the median coordinator against 0.7. Release 0.5 had twice its earlier p99, so only columns of this table are comparable.

**The limit** is as before: about 8 ms for six one-way delays and two syncs, and 90,000/s for the workers, or 63,000/s with three faulty. Without the stolen time and the cores outside executions, the seven correct replicas had about 400 cores, or 45,000/s.

| | 0.5, shared | Shared | Shared* | Own connections* | Shared, faulty | Own, faulty* |
|---|---|---|---|---|---|---|
| Accepted per second | 39,894 | 39,843 | 39,928 | 39,214 | **34,774** | **36,017** |
| p50; p99; longest wait, ms | 168; 430; 2,161 | 175; 537; 1,770 | 190; 490; 915 | 314; 836; 2,063 | 1,914; 4,454; 11,151 | 1,403; 3,311; 8,979 |
| p99 until the first reply, ms | 219 | 229 | 270 | relayed | 3,890 | relayed |
| A client's packets per request, out; in | 1.6; 1.7 | 1.5; 1.6 | 1.1; 1.5 | 2.1; 1.8 | 1.1; 1.3 | 2.45; 2.2 |
| Hedges; escalations per request | 0.006; 0 | 0.06; 0.02 | 0.19; 0.20 | 0.10; 0.13 | 0.004; 0.08 | 0.01; 0.05 |
| **Mean ms in each stage:** the median; the 90th percentile; the worst coordinator | | | | | | |
| Pool | 19; 22; 24 | 16; 20; 24 | 23; 43; 59 | 28; 52; 53 | 891; 971; 1,070 | 537; 724; 765 |
| Agreement | 54; 55; 56 | 44; 56; 56 | 54; 71; 84 | 79; 95; 105 | 126; 131; 138 | 111; 128; 135 |
| To a worker and back | 19; 25; 35 | 15; 31; 53 | 19; 52; 55 | 27; 61; 84 | 42; 47; 49 | 42; 52; 62 |
| Inputs | 11; 12; 12 | 10; 11; 13 | 12; 14; 17 | 13; 17; 20 | 73; 90; 92 | 64; 76; 105 |
| Queue | 14; 18; 19 | 14; 16; 27 | 22; 26; 40 | 37; 52; 54 | 222; 250; 253 | 218; 236; 267 |
| From its own outcome to f + 1 receipts | 60; 71; 73 | 75; 85; 88 | 49; 57; 64 | 88; 114; 116 | 151; 175; 213 | 164; 198; 205 |
| **The median coordinator** | | | | | | |
| Cores in selex; outside it; idle; stolen | 2.2; 1.1; 2.1; 1.8 | 2.3; 1.0; 2.3; 1.6 | 2.7; 1.0; 2.1; 1.5 | 2.7; 0.9; 1.8; 1.8 | 2.8; 1.0; 2.3; 1.7 | 2.8; 0.9; 2.3; 1.9 |
| Cores of the ordering thread | 0.35 | 0.35 | 0.39 | 0.41 | 0.62 | 0.61 |
| Packets per second, in; out | 14,500; 13,400 | 14,100; 14,300 | 11,800; 13,400 | 14,900; 13,300 | 11,000; 12,800 | 16,900; 14,900 |
| **The median worker** | | | | | | |
| Cores in selex; outside it; idle; stolen | 4.5; 0.5; 2.3; 0.6 | 4.3; 0.5; 2.2; 0.6 | 5.0; 0.5; 1.5; 0.8 | 4.7; 0.5; 2.0; 0.8 | 5.3; 0.5; 1.0; 1.1 | 5.6; 0.5; 1.0; 0.7 |

In the last column, the median coordinator's disk was 14% busy, and the median worker's 11%, while that worker sent 45 MB/s.
Loading the state: half of the workers had finished after 63 s, 90% after 83 s, and the last after 106 s. For the coordinators, it was 39, 41 and 43 s.

- **Packets are no longer the limit.** A coordinator has 15,000 to 17,000 per second with connected firms, against 41,000, and with three faulty replicas connected firms do no worse than shared connections.
- **With three faulty replicas, the workers were saturated,** with either kind of connection. Each left a core idle while tasks waited 220 ms. The last section follows that up.
- **The last ones were slower machines.** The worst coordinators lost 3.9 to 4.5 of their 8 cores, and the worst workers 4.3 to 5.4. Agreement alone took 44 to 79 ms, and no hedge shortens that.
- **The hedges show no gain here.** The 20 s before the second column had a p99 of 310 ms, and the 30 s before the first 465 ms. Phases of one build differ more than the builds do.
- **A step from nothing to 40,000/s from 3,000 new clients overloads the ordering thread.** The columns with own connections followed 8 s at lower rates. In two runs without those, only 17,000 and 18,000/s were accepted in the first 5 s.
  In the longer one, the backlog then drained at only 800/s, with a p99 of 9 s, and replicas were demoted as silent. Once requests wait in the pool, that thread takes 0.72 to 0.77 cores, with a flat profile (no function over 4%), against 0.4 for [arrivals](ordering-fast-path.md).
  Why the first seconds are so slow was not found. The first request of a session cannot be an arrival, and each client subscribes its key at ten replicas.

## The slice

`d5f3b930` ran on 20 workers with the full cost and size, with 3,000 connected firms and no fault. These are single runs. A 256th of the portfolios was checked: 3,401 replies, no violation.

| Offered per second | Accepted | p50; p99, ms | KB fetched per request | A client's packets per accepted request, out; in |
|---|---|---|---|---|
| 5,000 | 4,981 | 57; 158 | 83 | 4.4; 2.9 |
| 7,000 | 6,720 | 304; 653 | 71 | 7.1; 5.9 |
| 9,000 | 7,627 | 2,135; 14,880 | 70 | 8.9; 8.1 |
| 10,000 | 7,671 | 3,586; 12,307 | 71 | 9.3; 8.3 |
| 11,500 | 7,059 | 9,628; 21,883 | 94 | 10.4; 9.2 |

At 1.5 times its best rate, it accepted **92%** of that rate, against a target of 95% and 87% before. The workers had 0.3 cores idle. The bytes grow with [the mix](fetches-in-an-overload.md): the clearing house's requests name several portfolios, and are never refused.
Firms send only 2 to 4 requests/s here, and their polls [were reduced afterwards](relayed-replies.md#the-design).

## Idle cores on saturated workers

With three faulty replicas, every one of the 70 workers had 0.6 to 1.5 cores idle, whatever its stolen time. So it was no imbalance. Only one task per thread was queued ahead, which is 2 ms of work, and the worker's
state machine waited for a core a quarter of the time. Each thread now gets 12 ms of work, in at most six tasks. Tasks with a low priority are still not queued ahead.

20 workers ran `slice` with 100,000 portfolios of 100 KB, half of the cost, `firm_weight = 8` and shared connections. `d2d6e372` alternated with the same commit and this change, each after a restart but for the first run.
A 256th of the portfolios was checked: 6,543 replies, no violation. Other depths were not tried.

| | Two tasks per thread | 12 ms per thread |
|---|---|---|
| Accepted of 19,000/s, over 10 s | 12,714; 13,560; 12,975 | **15,415; 15,257; 15,474** |
| The median worker's idle cores then | 0.59; 0.47; 0.48 | 0.23; 0.11; 0.08 |
| Its stolen cores | 0.53; 0.38; 0.85 | 0.23; 0.33; 0.27 |
| p50 at 10,000/s, in the first 3 s, ms | 118; 102; 85 | 73; 87; 64 |
| p99 | 333; 334; 317 | **151; 168; 150** |

The median rate rose by 19%. The 100 workers lacked 11% with three faulty replicas, and did not run again; [the full size](#the-full-size) has this change. It gains less for requests of 4 ms, whose workers had 0.3 cores idle.

## The full size

**Every request was accepted, also with three faulty replicas, and the p99 was 153 to 226 ms.** `c1915b93` ran `full_scale` with seed 110927: 2 million portfolios (400 GB), and executions of 4.3 ms.
It had 10 coordinators and 200 workers of 8 cores, and 25 load generators, all AMD EPYC with AVX-512. Roles were assigned in the machines' order. The measurement took 259 core-hours.

Three runs followed each other on one state. "Faulty" means that replica 2 is killed, and 5 and 8 lie, from the start of the phase.

1. Own connections for 3,000 firms: 4 s each at 8,000 and 24,000/s, and then 40,000/s for 8 s, 22 s, and 30 s faulty. The caches were empty at first. The table omits the 8 s, which had a p50 of 87 ms, a p99 of 219 ms and a longest wait of 389 ms.
2. A step from idle to 40,000/s for 18 s, with new connections and sessions.
3. Shared connections: the same ramp, then 15 s, and 20 s faulty.

Of 4,774,272 requests, none was unanswered. A 512th of the portfolios was checked over all runs: 9,130 replies and 3,908 final objects, with no violation.

**Each column is one phase of one run.** These hosts withheld 0.4 to 0.8 cores of the median coordinator, against 1.5 to 1.9 in the run on 100 workers. No older build ran on them, so the gain over that run is not the code's alone.

**The limit** is about 8 ms, for six one-way delays and two syncs, with the execution overlapping them. So the p50 is 7 to 10 times the limit. The workers allow 1,600 cores / (4 × 4.3 ms) = 93,000/s, or 65,000/s with three faulty. No higher rate was offered.

| | Own connections | Own, faulty | Shared | Shared, faulty |
|---|---|---|---|---|
| Accepted; offered per second | 40,018; 39,992 | 39,974; 39,984 | 39,859; 39,949 | 40,047; 40,012 |
| p50; p99, ms | 70; 166 | 79; 153 | 81; 170 | 59; 226 |
| The worst second's p99; the longest wait, ms | 227; 323 | 188; **517**† | 232; 302 | 371; **516** |
| p99 until the first reply, ms | relayed | relayed | 128 | 138 |
| A client's packets per request, out; in | 1.76; 1.61 | 1.84; 1.70 | 1.12; 1.85 | 0.99; 1.53 |
| Executions; hedges; KB fetched per request | 4.29; 0.26; 136 | 4.19; 0.23; 141 | 4.45; 0.46; 130 | 4.18; 0.19; 131 |
| **Mean ms in each stage:** the median; the 90th percentile; the worst coordinator | | | | |
| Pool | 8; 10; 11 | 8; 9; 9 | 11; 18; 18 | 7; 8; 8 |
| Agreement | 25; 27; 32 | 23; 24; 26 | 27; 32; 48 | 19; 21; 21 |
| To a worker and back | 10; 12; 13 | 10; 13; 13 | 10; 18; 18 | 10; 10; 11 |
| Inputs | 3.6; 3.8; 3.9 | 4.8; 4.9; 5.3 | 3.5; 4.1; 4.4 | 4.1; 4.3; 4.4 |
| Queue | 4.0; 4.4; 5.0 | 8.8; 9.5; 10 | 5.1; 6.1; 6.6 | 8.4; 9.0; 9.0 |
| Execution | 4.2; 4.4; 4.5 | 4.2; 4.4; 4.5 | 4.3; 4.4; 4.5 | 4.3; 4.3; 4.5 |
| From its own outcome to f + 1 receipts | 16; 22; 22 | 18; 21; 25 | 22; 24; 27 | 16; 17; 20 |
| **The median coordinator** | | | | |
| Cores in selex; outside it; idle; stolen | 2.5; 1.4; 2.8; 0.5 | 2.4; 1.5; 3.3; 0.7 | 2.5; 1.3; 3.0; 0.8 | 2.5; 1.3; 3.8; 0.4 |
| Cores of the ordering thread | 0.33 | 0.33 | 0.35 | 0.34 |
| Packets per second, in; out | 22,200; 21,500 | 24,100; 23,100 | 19,300; 23,500 | 20,300; 24,500 |
| MB/s in; out; disk busy | 20; 21; 11% | 20; 27; 11% | 20; 27; 12% | 19; 29; 10% |
| **The median worker** | | | | |
| Cores executing; otherwise in selex; outside it; idle; stolen | 3.7; 0.6; 0.5; 3.1; 0.1 | 5.2; 0.7; 0.6; 1.4; 0.1 | 4.1; 0.4; 0.5; 2.8; 0.1 | 5.1; 0.4; 0.6; 1.7; 0.1 |
| MB/s in; out; disk busy | 28; 27; 3% | 40; 41; 5% | 27; 29; 4% | 38; 38; 5% |
| **Stolen cores** of the worst coordinator; worker | 1.5; 3.8 | 0.9; 2.9 | 2.5; 3.3 | 1.2; 3.0 |

† That request was sent in the last second before the faults, and is counted with them. The longest wait of a later one was 409 ms.

Loading the state: half of the workers had finished after 53 s, 90% after 70 s, and the last after 104 s. That one lost 1.3 cores, against a median of 0.05, and stored 16 GB, against 14.
For the coordinators, it was 67, 76 and 93 s, and the last lost no time. No process started before all had loaded, and the cluster was then healthy within 5 s.

- **Machines mostly waited, above all for agreement and for the other executors' receipts.** On the busiest coordinator, signature checks took 1.0 core, agreement 0.51, and no other kind of thread over 0.44.
- **The last requests were mostly those that met a slower machine.** In a typical second, the worst coordinator lost 1.5 to 2.6 of its 8 cores. A second's p99 correlated with that loss at 0.65, 0.41, −0.16 and 0.78 in the four columns.
  The longest wait with shared connections, 18 s after the faults began, fell in a second in which a coordinator lost 4.4 cores.
  In the third column, a replica was suspected, and the one with the worst coordinator executed a fifth of its share, so requests mostly avoided it.
- **The faults cost one wait of half a second.** The liars were demoted within 0.4 s, and the killed replica after 2 s. It rejoined 2.0 and 2.6 s after its start, and all three were restored within 8.1 s. No correct replica was demoted.
- **The step from idle caused no backlog.** In its first 5 s, 39,458 of 39,938/s were accepted, with a p99 of 402 ms, a longest wait of 623 ms, and 2.46 and 2.11 packets per request. From the third second on, a typical second had a p99 of 140 ms.
  One had 353 ms, without unusual stolen time; it followed the machines' samples of their counters, which may be the cause. The three coordinators with the slowest agreement at the start were no client's entry replica for the remaining 13 s.
  Nothing here tested how a backlog drains ([start-1](bugs/start-1-new-clients-cause-a-lasting-backlog.md)).

| Own over shared connections | Target | Release 0.5, on 100 workers | Now |
|---|---|---|---|
| p99 without faults | 1.25 | 7 | 0.98, or 1.29 for the first 8 s at the full rate |
| p99; longest wait with three faulty | 1.25 | 97; 42 | 0.68; 1.0 |

## What stands in the way

- **Of a p99 of 50 ms:** probably the time of a message between these machines. At a fifth of the rate, on nearly idle machines, the p50 was already 38 ms and the p99 82 ms.
  At 40,000/s, agreement alone had a p50 of 19 to 29 ms and a p99 of 46 to 64 ms, while a sync took 0.6 ms and a step of its thread 0.1 ms. The way to a worker and back took 10 ms, against an idle round trip of 2 ms.
  The network is a tunnel in user space, which shares a coordinator's cores, and the hosts withhold those at times. Dedicated machines would show what remains.
- **Of a longest wait under 500 ms with faults:** 17 ms, once at their onset and once on a slow machine.
- **Of a higher rate with three faulty replicas:** the workers' CPU time. The median one had 1.4 cores idle and the busiest 0.6, so by calculation 43,000/s saturate the busiest and 48,000/s the median one.
- **Of 40,000/s on busier hosts:** the ordering thread once requests wait in the pool, as on 100 workers. No backlog formed here, so that remains open.
