# Execution during agreement

## Problem

The stages were in series. At load 0.3 on one machine, the medians were 2.5 ms in the pool, 3.6 ms in agreement and 4.1 ms of execution. On the
slice, agreement took 15 ms, and dispatch, queue and execution 12 ms.

## Options

- **Apply proposed blocks to the state, and roll back.** Every component would have to undo its work. Not built.
- **Keep results under the digests of their inputs.** That also lets one speculative task read another's output, but a result then needs
  a key that covers everything. Not built.
- **Chosen: predict the task, and compare it with the final one.** A speculative task reads only final versions, so equality of the tasks
  is enough. A chain of writes within the unfinalized blocks waits for its first request. The coordinator keeps the outcome, so the reply
  leaves without another round trip to the worker. Both compare the tasks.

The budget for waste is one for all leaders, since the coordinator does not know who proposed a block. A faulty leader can thus turn
speculation off for a while, which costs only this gain.

## Results

Median latency in ms.

| Run | Without | With |
|---|---|---|
| Slice on virtual machines, 5,000/s, alternating periods | 53, 48, 55 | 46, 39, 43 in the periods just before, which had no hedges; 55, 47, 40 with the defaults, earlier in the warm-up |
| Simulated half slice, 2,500/s | 21 | 17 |
| `peak` at load 0.3 on 32 cores | 23.0, 15.5, 14.5 | 14.1, 12.6, 12.6 |
| `peak` at load 0.7 | 318, 42, 30 | 40, 28, 25 |
| `peak` saturated, requests/s | 1,296, 1,607, 1,602 | 1,560, 1,613, 1,618 |

The `peak` runs switched hedges together with speculation, and the first pair had much stolen CPU time. Agreement itself became slower, from 3.6
to 4.3 ms at load 0.3 and from 7.6 to 8.7 ms at 0.7, probably because executions now run beside it. Without faults, at most 57 of 110,000
speculations were discarded.

Four planted bugs were all found: reporting a speculation as final, confirming any speculation, ignoring the block time in the
comparison, and keeping a cancelled speculation that is running.

## Loading inputs before ordering

Not built. With speculation, the wait for inputs overlaps agreement, and its median is 0.2 to 0.4 ms on one machine and on the slice. Its p99 of
25 ms on the slice includes waits for earlier requests, which no prefetch shortens. It may still help with cold disks.
