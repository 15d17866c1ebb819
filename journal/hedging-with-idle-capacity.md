# Hedging with idle capacity

## Problem

On [136 virtual machines](time-profile-of-release-0.5.md), the p99 was 81 ms for the first reply and 219 ms for the last. Workers had a third of their cores idle, and hedges were 0.2% of the executions.

## The model

The simulator's `load shared-hosts` pauses each machine in bursts. Two coordinators lose 35 and 50% of their time, and every eleventh worker 33 to 65%. The others lose 2 to 30%, and processors differ by a factor of 2.
Unless stated otherwise, runs have `--worker-factor 3 --rate 6000 --zipf-exponent 0.55 --agreement simplex`, and figures are means over periods of 2 s after a warm-up, with two seeds.
The bursts' lengths are my guess: the machines recorded only totals per second. I fitted them and the network's delay to this table, so it shows that the model is possible, not that it is right.

| | p50; p99 | First reply's p99 | Hedges; backups | Pool | Agreement | Dispatch | Inputs | Queue | Reply |
|---|---|---|---|---|---|---|---|---|---|
| 136 machines | 69; 219 | 81 | 0.2%; 2% | 7 | 20 | 11 | 4 | 5 | 29 |
| Model | 68; 205 | 94 | 1.0%; 2.2% | 5.5 | 21 | 9.4 | 3.7 | 5.9 | 33 |

Without the slow coordinators its p99 was 154 ms, and without the slow workers 186 ms.

**Why hedges were rare.** The hedge delay was 128 ms, although a task took 18 ms. The [rule](useful-hedges.md) took the 98th percentile of the lags, and assumed that a hedge takes as long as that delay.
That suits saturated threads, whose queues cause the lags. Here a hedge is seven times faster. A worker also refused hedges from 10 ms of pending work, which counts tasks in transit, and after each short stall.

## Options

| Variant | p50; p99 | Executions per request |
|---|---|---|
| Before | 68; 205 | 4.14 |
| A budget of 25%, and the old test of usefulness with the measured task time. The delay stayed at 96 ms | 66; 186 | 4.15 |
| The same, and tasks avoid workers whose recent tasks were slow | 76; 210 | 4.17 |
| A fixed delay of 24 ms with a budget of 50% | 69; 136 | 4.85 |
| A fixed delay of 12 ms | 64; 131 | 5.43 |
| **The median lag plus the task time, about 26 ms, with a budget of 25%** | 63; 136 | 4.69 |
| The same, and timeouts of four or two such delays, so that breakers avoid slow replicas | 62; 130 and 61; 142 | 4.71 and 4.73 |
| The same, and the two slow coordinators are named in advance and get no requests | 69; 172 | 4.44 |
| **Chosen: the same, and a worker hedges up to a queue of two task times** (four seeds) | 62; 137 | 4.70 |
| The same with a third hedge, and later hedges sooner (four seeds) | 63; 137 | 4.68 |

A period's p99 varies from 104 to 210 ms, mostly with stalls of ordering, so differences below 15 ms say nothing.

- **Avoiding slow replicas lost,** because the others' queues grew. A hedge costs a second execution only when the first is late.
- **Timeouts keep the old estimate.** Shorter ones gained nothing certain, and substitutes have no budget.
- **Preferring fast replicas for hedges** gained nothing: 133 ms against 128.

Those rows counted threads as idle up to a utilization of 65% and a mean queue of 10 ms. On real processes that turned hedges off exactly when stalls were frequent, since a stalled worker's tasks wait too.
A slice of 20 real workers at 5,000/s had mean queues of 6 to 15 ms. So I raised both limits:

| Limits | p50; p99 at 7,500/s | Executions per request |
|---|---|---|
| No idle capacity | 87; 287 | 4.12 |
| 65%, 10 ms | 97; 266 | 4.26 |
| 65%, 20 ms | 86; 237 | 4.41 |
| **75%, 20 ms** | 85; 212 | 4.55 |

## Decision

A replica has idle capacity if its other tasks use less than 75% of its threads, and they wait at most 20 ms on average, both for a core and for their inputs. The waits cover cores that other programs use, and saturated disks or links.
Without the limit for inputs, `overload_of_the_disks_causes_no_replay` failed.
It may then fill the threads to 75% with hedges, up to 25% of its assigned work. Otherwise all rules are as before. A first version without the limit on waits and that fallback hedged 3% of the executions at saturation.

Hedges do not count toward the utilization, so they do not lower their own budget.

## Results in the simulator

Cells are p50; p99; executions per request. The first row has other seeds than the first table, whose p99 was 205 ms without idle capacity.

| Run | Without | With |
|---|---|---|
| 6,000/s | 81; 291; 4.16 | 68; 130; 4.76 |
| 9,000/s | 103; 308; 4.11 | 95; 242; 4.31 |
| 6,000/s with one replica killed and two lying | 119; 375; 4.12 | 128; 356; 4.25 |
| `one-machine` at 900/s, without stolen time; one seed | 13; 20; 3.99 | 13; 20; 4.06 |
| The same at 1,500/s | 19; 29; 4.00 | 19; 26; 4.00 |

The price on slow machines is 15% more executions, and 30% more fetched bytes.
The runs preceded the limit on the wait for inputs, whose mean was about 4 ms in this model.

## Results on real processes

Ten replicas had two workers of two threads each, with sleeping executions of 4 ms and shared connections. A script paused the processes in bursts like the model's. Runs of 15 s alternated, and every reply was checked, with no violation.
**The machine was overloaded by other programs,** so the median of agreement alone varied from 22 to 59 ms. The new build also has the other changes that followed ac2672d3. Pairs are p50/p99 in ms.

| | ac2672d3 | New | Executions per request |
|---|---|---|---|
| 800/s | 126/394, 103/339, 122/319 | 124/276, 111/285, 90/232 | 4.20, then 4.79 |
| The p99 of the stage `reply` there | 253, 283, 233 | 168, 157, 99 | |
| The same with the first limits, 65% and 10 ms | 64/218, 67/213, 162/397, 80/322, 80/257, 125/338 | 124/362, 55/142, 166/497, 101/285, 73/451, 102/274 | 4.19, then 4.49 |
| 1,000/s with one replica killed and two lying | 186/566, 100/290, 137/400 | 240/706, 157/345, 141/502 | 4.13, then 4.15 |

Without faults the p99 is 0.75 of the old one, where the target is 0.6. **With faults all three pairs were worse.** Executions hardly rose there, and agreement was slower in each, so I suspect the machine or another change. I did not isolate it.

## Left

- In the model, the slowest 1% of requests now have a median of 65 ms until their first reply. Stalls of ordering cause most of the worst periods, and no hedge shortens those.
- A reply that its entry replica relays waits for that coordinator's stalls. In `idle_threads_shorten_the_wait_for_slow_machines`, the p99 of six seeds was 112 to 167 ms with direct replies, and 112 to 283 ms with relayed ones.
