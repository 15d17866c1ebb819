# Checkpoints and repair at the limits, on idle cores

The fixes of [limits-1](bugs/limits-1-K69-refill-across-sites.md), [limits-2](bugs/limits-2-holders-3-K71-replays-after-an-outage.md), [limits-3](bugs/limits-3-stalled-disks-across-sites.md) and
[scale-2](bugs/scale-2-scale-3-restart-and-second-demotion.md) had been measured only on a busy machine or in the simulator. These are single runs of `f2b1b6fa`, and for the controls and repeats of `a51d86ba`, as real processes on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Every reply under load was checked, without a violation. **Bold figures miss their target.**

## The object disks of three replicas of ten hang

A preloaded library blocked their syncs for 100 s. The load was 1,000 keyed requests/s of 4 ms, which is 80% of the capacity, with sleeping executions and a timeout of 5 s. The three cases ran at once, on 10 or 11 cores each.

| Round trips | Ordered per second, in samples of 5 s | Accepted; target all | Oldest stable checkpoint; target 30 s | Status names the three |
|---|---|---|---|---|
| Four sites, 40 ms apart | 977 to 1,034 | all of 113,234 | 17 s, without a trend | after 15 s |
| Four sites, 300 ms apart | 777 to 1,086 | **94%** | 22 s, without a trend | after 15 s |
| 300 ms on all links | 858 to 1,025 | **93%** | 22 s, without a trend | after 15 s |

At 300 ms, the controls without the fault accepted 94% and 91%, and a repeat of the second row 94%. So the fault is not the cause of that miss. Replicas that never claim have no fault switch, so only the simulator has that case.

## A refill of 4,096 buckets

Replica 0 of ten lost its disk, with 150,000 portfolios of 20 KB in the cluster and the default limit of 200 MB/s. The time runs from its start to the first healthy sample, of which there was one every 2 s.

| Round trips | Fetched | Mean rate; target 100 MB/s | Fastest 4 s |
|---|---|---|---|
| Four sites, 30 ms apart | 1,247 MB in 12.4 s | 101 MB/s | 209 MB/s |
| 100 ms on all links | 1,284 MB in 14.4 s | **89 MB/s**, with about 4 s of state sync | 209 MB/s |
| The same with 400,000 portfolios | 3,360 MB in 24.8 s | 135 MB/s | 219 MB/s |

## A restart in an overload

One replica of ten was killed for 6 s under `trading_day`, whose capacity is about 25,000/s.

| Offered | Installed checkpoints | Rejoined after |
|---|---|---|
| 15,000/s | 1 | 2.8 s |
| 30,000/s | 1 | 3.8 s |

## Five minutes without a holder

```sh
benchmarks/workers.py outage --seed=510751 --workload=trading_day --portfolio-count=500000 --rate=15000 --duration-s=350 --settings stored_request_bytes=20000000000
```

It accepted 5,035,651 of 5,346,742 calls. Of the printed seconds, which are every fifth, the least had 12,005 during the outage and 13,046 after the return, against a target of 7,500. No second was empty, and the longest wait was 1.5 s.
There were 861 replays, and a replica took up to 17 GB. Release 0.5 accepted nothing for 25 s. The run has no CPU spike, and does not show that each of the 5.8% of failed calls depended on those buckets.

## After an overload or a fault

`trading_day` ran at 10,000/s, with shared connections. The report counts bytes, not messages.

| Event | Before: p99; network bytes; executions per request | In the period that begins 10 s after its end |
|---|---|---|
| 40,000/s for 5 s | 50 ms; 5,642; 4.08 | 38 ms; **5,959**; 4.07 |
| Three replicas lie for 5 s | 93 ms; 5,773; 4.16 | 82 ms; **6,175**; 4.15 |
| Three replicas are killed for 5 s | 33 ms; 5,689; 4.12 | 40 ms; **6,169**; 4.14 |

All of the offered rate was accepted in those periods. The bytes are 6 to 8% higher after each kind of event. They also rise without one, from 5,626 to between 5,860 and 6,107 in the later periods of a control.
Repeats beside that control had 6,033, 6,022 and 6,077 bytes, and 4.10, 4.06 and 4.13 executions, against its 5,860 and 4.04 in the same period.
