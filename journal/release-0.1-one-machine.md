# Release 0.1 on one machine

On 32 cores, selective execution saturates at 1,642 requests/s: 88% of the roofline, and 2.45 times full replication. It
holds a p99 of 50 ms up to 1,501 requests/s. [The second part](#performance-under-faults) has the waits under faults, and
[the full-size runs](release-0.1-full-size.md) the figures on many machines.

| Figure on `workloads/peak.toml` | Target | Median | Worst round |
|---|---|---|---|
| `capacity_per_s`, share of the roofline | 75% | 80% | 74% |
| `saturated_per_s`, share of the roofline | 85% | 88% | 87% |
| `capacity_per_s` over full replication | 2.3 | 2.70 | 2.52 |
| `saturated_per_s` over full replication | 2.3 | 2.45 | 2.40 |
| `executions_per_request` | at most 4.03 | 4.000 | 4.000 |
| p50 at load 0.3 | at most 22 ms | 13.9 ms | 14.9 ms |

## Method

Ten replicas of commit `d7cf434` ran on a virtual machine with 32 AMD EPYC cores and one shared disk, with 3 pinned cores
each. Syncs, signatures and TLS were on, and every reply was checked ([benchmarking.md](../docs/benchmarking.md)). No run had a
violation or an unanswered request. The baseline is commit `6c55f9d`.

The roofline is 30 cores / (4 executions × 4 ms) = 1,875 requests/s, or 750 for full replication. A load is a fraction of
1,875/s. The measured cost of an execution was 4.03 to 4.18 ms, except for one run at 3.92 ms under "Other traffic".

The host is shared, and its contention varies, which affects the p99 most. A cell with parentheses is the median and the
range of three runs. The compared configurations ran alternately, with a new seed in each round.

## Capacity

```sh
selex bench --workload workloads/peak.toml --report out/peak.json --find-capacity --seed 7301
selex bench --workload workloads/peak.toml --report out/full.json --find-capacity --seed 7301 --execution full
```

| Figure, on seeds 7301 to 7303 | Selective | Full | Baseline |
|---|---|---|---|
| `capacity_per_s` (p99 ≤ 50 ms for 20 s) | 1,501 (1,386 to 1,510) | 556 (550 to 559) | 1,425 (1,385 to 1,480) |
| `saturated_per_s` | 1,642 (1,630 to 1,673) | 670 (661 to 678) | 1,567 (1,544 to 1,572) |
| `executions_per_request` | 4.000 (4.000 to 4.000) | 9.998 (9.997 to 9.998) | 4.035 (4.027 to 4.043) |
| `measured_cost_ms` | 4.11 (4.08 to 4.13) | 4.12 (4.09 to 4.13) | 4.10 (4.08 to 4.11) |
| Demotions of correct replicas in a run | 0 | 0 | 4 to 5 |

The capacity's ratio to full replication exceeds 2.5 because that mode reaches the latency limit at a lower share of its own
roofline, 74%. Between 1,400 and 1,550 requests/s the p99 is close to 50 ms, so small disturbances move the capacity by several percent.

The saturated rate is 4.8% above the baseline's, and the ranges do not overlap. The median capacity is 5% higher, but those ranges
overlap, and the baseline's search has a different sequence of probes.

## Latency at equal load

Each run has the traffic of `workloads/peak.toml` in consecutive phases: 2 s and 4 s at load 0.3, 4 s at 0.6, 5 s at 0.7,
2 s at 1.15, and 7 s at 1.0, which give the saturated rate.

| Figure, on seeds 7301 to 7303 | Selective | Baseline |
|---|---|---|
| Saturated rate, requests/s | 1,647 (1,638 to 1,658) | 1,571 (1,542 to 1,581) |
| Executions per request | 4.00 (4.00 to 4.00) | 4.11 (4.11 to 4.11) |
| Runs in which a correct replica was demoted | 0 of 3 | 1 of 3 |
| Measured cost, ms | 4.10 (4.10 to 4.12) | 4.11 (4.11 to 4.13) |
| p99 in the first 2 s after a start, ms | 67 (63 to 70) | 61 (60 to 85) |
| p50 at load 0.3, ms | 13.9 (13.4 to 14.9) | 13.9 (13.7 to 14.0) |
| p99 at load 0.3, ms | 29 (28 to 50) | 30 (30 to 34) |
| p50 at load 0.6, ms | 24.2 (22.9 to 24.2) | 20.4 (20.3 to 20.8) |
| p99 at load 0.6, ms | 51 (36 to 60) | 66 (60 to 137) |
| p50 at load 0.7, ms | 27.3 (26.3 to 29.1) | 24.1 (23.1 to 24.6) |
| p99 at load 0.7, ms | 66 (39 to 73) | 60 (49 to 63) |

The saturated rate is above the baseline's in every round, by 4.2%, 5.5% and 6.2%. Latency shows no gain: the p50 at loads 0.6
and 0.7 is 2 to 5 ms higher in every round, and the p99 ranges overlap. At those loads, the p99 of these short phases
exceeded 50 ms in two runs of three. The capacity search, which warms the cluster up for longer, had 34 to 36 ms at load 0.65.

## Other traffic

Each run is 2 s at load 0.3, 2 s at 1.15, and 8 s at 1.0, which give the saturated rate (12 s with changing popularity).
The seeds are 7311 to 7313. Differences are from the first row, and the worst round's is on the same seed. All runs had 4.000
executions per request. The host was more contended than in the previous sections, most of all in the second round.

| Change to `workloads/peak.toml` | Saturated rate, requests/s | Difference of medians | Worst round | Target: loss within |
|---|---|---|---|---|
| None (Zipf 0.9, cache of 384 MiB) | 1,615 (1,584 to 1,621) | | | |
| `--set phase.zipf_exponent=0.0` | 1,569 (1,566 to 1,588) | -2.8% | -3.4% | 5% |
| `--set phase.zipf_exponent=0.99` | 1,630 (1,527 to 1,632) | +0.9% | -5.4% | 5% |
| `--set phase.popularity_period_s=5` | 1,540 (1,500 to 1,630) | -4.6% | -7.1% | 5% |
| `--set phase.mix.transfer_position=0.88` (50% transfers) | 1,547 (1,484 to 1,584) | -4.2% | -8.1% | 10% |
| `--set phase.price_updates_per_s=40` | 1,611 (1,534 to 1,612) | -0.2% | -5.0% | 10% |
| `--cache-mib 400` (a quarter of a replica's objects) | 1,636 (1,518 to 1,702) | +1.3% | -6.0% | 10% |
| `--cache-mib 100` | 1,610 (1,545 to 1,627) | -0.3% | -4.3% | none |

The run at 1,702 requests/s had a measured cost of 3.92 ms, below the roofline's 4 ms, which overstates its rate.

The largest resident memory of a replica was 913 to 943 MiB with `--cache-mib 400`, 591 to 653 MiB with `--cache-mib 100`, and
869 to 943 MiB in the other rows. The target is the cache plus 1 GB.

## Execution modes

With `--execution replay`, all maintainers of every named object execute a request, and inputs newer than the stable
checkpoint are rebuilt from stored requests. The saturated rates come from runs like those of the previous section, with 0.4 times
the loads for full replication, whose figure at Zipf 0.9 is from `--find-capacity`. The last four rows are the 30 s pause of
`workloads/silent_replica.toml` with `--set phase.load=0.25 --set phase.duration_s=46`. A single figure is one run, and those runs
have different seeds.

| Figure | Selective | Replay | Full |
|---|---|---|---|
| Saturated rate at Zipf 0.9, requests/s | 1,615 (1,584 to 1,621) | 1,249 | 670 (661 to 678) |
| Saturated rate at Zipf 0, requests/s | 1,569 (1,566 to 1,588) | 1,302 | 651 |
| Executions per request at Zipf 0.9; at Zipf 0 | 4.00; 4.00 | 4.81; 4.44 | 10.00; 10.00 |
| Silent replica: `max_ms` | 110 | 131 | 46 |
| Silent replica: `steady_p99_ms` | 24 | 23 | 34 |
| Silent replica: `replayed_request_count` | 0 | 2,936 | 0 |
| Silent replica: p99 of the run's worst second, ms | 94 | 105 | 44 |

## Where the CPU time goes

The table has the cores of one replica by thread, from the `replica` line of the summary. They are means over a whole run,
including its start and the completion of its backlog, so they understate the steady load.

| Thread | Load 0.75 for 15 s, one run | Saturated (first row of "Other traffic") |
|---|---|---|
| `execute` | 2.18 | 2.25 (2.24 to 2.31) |
| `selex`, the main thread | 0.25 | 0.15 (0.15 to 0.17) |
| `worker` | 0.08 | 0.07 (0.07 to 0.08) |
| `disk-read` | 0.05 | 0.04 (0.04 to 0.04) |
| `verify` | under 0.005 | 0.03 (0.03 to 0.03) |
| `agreement-log` | 0.03 | 0.01 (0.01 to 0.02) |
| All threads | 2.60 | 2.59 (2.55 to 2.62) |
| Blocks per second | 77 | 38 (38 to 38) |

The run at load 0.75 had no warm-up, a p50 of 35 ms and a p99 of 72 ms.

In steady saturation, 1,642 requests/s × 4 executions × 4.11 ms is 2.70 of a replica's 3 cores. Of the 12% below the roofline, 2 points
are thus the cost above 4 ms, and 10 points are everything but execution. Agreement costs 2.2 to 2.9 ms per block, so blocks are spaced
from 5 ms at light load to 40 ms at saturation. [journal/block-pacing.md](block-pacing.md) has the profile.

## Short requests

`workloads/many_objects.toml` has 2 million portfolios and 20,000 requests/s of 0.1 ms for 60 s, with one replica paused for 30 s.
These are two runs of commit `0f2be8a`, with no violation or unanswered request.

| Figure | Target | Measured |
|---|---|---|
| Accepted rate, requests/s | | 19,969 and 19,982 |
| p50, ms | | 38 and 37 |
| p99, ms | 100 | 57 and 56 |
| Longest wait, ms | | 131 and 129 |
| Largest memory of a replica, GB | 3, and level | 1.55 and 1.62, not level |

Memory is 1.2 GB until the pause and then rises; the runs are too short to show where it ends. On a contended host, this load
exceeds the capacity of 3-core replicas ([journal/fault-runs.md](fault-runs.md)).

## Performance under faults

### Method

Ten replicas of commit `0f2be8a` ran on an otherwise idle virtual machine with 32 AMD EPYC cores and one shared disk, with 3 pinned
cores each. [benchmarking.md](../docs/benchmarking.md) defines the figures. To repeat a row:

```sh
selex bench --workload workloads/three_down.toml --set fault.0.kind=slow --report out/three_down.json
```

The 15 runs used new seeds, and none had a violation or an unanswered request. A cell gives the median and the range of three
runs, or both of two runs. The `slow` and `equivocate` runs are shortened to 33 s, without the second fault. One run of each, and one of
`three_liars`, is of commit `8e4936f` on a second such machine. An execution cost 4.05 to 4.29 ms, except 3.83 ms in the best `equivocate` run.

The replicas need their cores: while other guests took up to a fifth of a host, these workloads exceeded the remaining capacity, and
waits reached a minute or more. [journal/fault-runs.md](fault-runs.md) lists every run.

### Waits with up to three faulty replicas

Bold figures miss their target.

| Workload | Fault | `max_ms` (target 500) | `steady_p99_ms` (target 50) |
|---|---|---|---|
| `silent_replica`, 1,125/s | 1 paused | 130 and 122 | 37 and 39 |
| | 1 wiped | 50 and 49 | too short to measure |
| `three_liars`, 845/s | 3 send wrong results | 72 (69 to 118) | 49.5 (39 to **84**) |
| | 3 serve wrong objects | 69 (47 to 114) | 36 (34 to **56**) |
| | 3 withhold | 106 (101 to 133) | 38 (36 to **58**) |
| `three_down`, 845/s | 3 paused | 140 (132 to 147) | 39 (36 to 40) |
| | 3 slow | 202 (142 to **920**) | **81** (39 to **468**) |
| | 3 equivocate | 92 (58 to 454) | **52** (34 to **426**) |

The figures over 400 ms come from one episode of about 2 s in each of two runs, 21 s into the `slow` fault and 3 s into the
`equivocate` fault. Their cause is unknown. In most other seconds of those faults, the p99 was under 50 ms.

### Recovery

| Figure | Target | Measured |
|---|---|---|
| Replicas vote and answer after all ten restart | 5 s | 1.6 s (1.6 to 1.7) |
| The longest wait across that outage of 2 s | | 5.7 s (5.6 to 5.7) |
| Requests replayed in 30 s of silence | under 1% | 0 and 0 |
| Stored requests in 30 s of silence | 15 s of traffic | 1.7 and 1.9 s of traffic |
| A wiped replica rejoins | 5 s | 0.5 and 0.5 s |
| A wiped replica is repaired | 20 s | 13.0 and 13.2 s |

### Overload

The figures are from one run of `workloads/overload.toml`.

| Figure | Target | Measured |
|---|---|---|
| Goodput at twice the roofline | 90% of the saturated rate | 1,531/s: 93% of [that of `peak`](#capacity) |
| Demotions | none | none |
| Waits are normal before phase 2 ends | 40 s | 21 s |
| Waits are normal before phase 4 ends | 25 s | requests sent in it wait at most 36 ms |
| `cold_p99_ms` beside the overloaded portfolio | 50 ms | 24 ms |
