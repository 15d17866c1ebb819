# The slowest of four executors

## Problem

On virtual machines, each worker's traffic stalls for 40 to 100 ms about every 5 s. On the slice at 5,000/s, the p99 of the first reply was
26 ms, and that of the last 59 ms. Hedges used a quarter of their budget, and answered 32 to 48 ms after the first reply.

## Results

The simulator's `load` example with those stalls, one seed. Each figure is the p99 in ms of one period. Each row adds to the previous one.

| Change | Half slice, 2,500/s | Six workers per replica, 3,750/s | Executions per request |
|---|---|---|---|
| Before | 44, 44 | | 4.05 |
| Hedge timers are checked after each batch of inputs, not in 10 ms ticks | 41, 39 | 42, 42 | 4.06 |
| A sibling backs up a silent worker's tasks | 33, 35 | 32, 32 | 4.06 |

The next runs shortened the simulated wait of receipts for other traffic from 10 to 4 ms, as frequent votes do.

| Least hedge delay, ms | Share of late receipts | Half slice | Executions per request | One machine, 1,600/s, without stalls |
|---|---|---|---|---|
| 12 | 2% | 32, 34 | 4.05 | 32, 28 |
| 6 | 2% | 30, 31 | 4.08 | 27, 26 |
| 6 (chosen) | 4% | 30, 29 | 4.10 | 25, 32 |
| 6 | 8% | 29, 29 | 4.13 | 29, 33 |
| 4 | 4% | 31, 31 | 4.11 | 36, 29 |

An idle cluster keeps 12 ms, since its receipts wait up to 10 ms and [6 ms hedged its requests](hedging.md).

## Design of the backups

- **A ping precedes them.** Silence alone would be a round trip sooner, but a long task, a hung one and one that waits for an input are
  silent too. A first design pinged after 3 ms. Workers report once per block, so that would have added two packets per worker and block to a
  coordinator that is limited in packets.
- **The first worker keeps its task.** It has usually executed it already, and a short stall ends before the backup does.
- **A backup is tracked until it ends.** A replica promises to abandon a hung request only when no execution can still return.
- **Silence counts as 50 ms of queued work,** in place of an exclusion. With two workers, the sibling would otherwise get any load.
- **The silent worker is no source for the backup's inputs.** A fetch prefers its own replica, and would first wait for its timeout.
- **Speculations are discarded, not moved.** Their predicted inputs may no longer exist, and their block is final within a few ms.
