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

## Decision

A replica has idle capacity if its other tasks use less than 65% of its threads, and they wait at most 10 ms for a core on average. The second condition covers cores that other programs use.
It may then fill the threads to 65% with hedges, up to 25% of its assigned work. Otherwise all rules are as before. A first version without the second condition and that fallback hedged 3% of the executions at saturation.

Hedges do not count toward the utilization, so they do not lower their own budget.
