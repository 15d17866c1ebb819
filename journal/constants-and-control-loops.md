# Constants and control loops

**Problem.** From release 0.1 to 0.2, a review counted a rise from 316 to 419 constants and from 19 to 26 control loops, for no gain in speed.
The work since release 0.2 was meant to end simpler. It has one control loop fewer, and more constants.

| | Release 0.2 | Correctness work | Speed work | Commit `dcc503f` |
|---|---|---|---|---|
| Constants of the engine | 416 | +19 | +9 | 444 |
| Constants of the whole product | 730 | +47 | +21 | 798 |
| Control loops | 26 | +1 | -4, +2 | 25 |

## Constants

The count is of `const` items in `src/`, without tests and `&str` constants. The engine is the crates for agreement, the protocol, the replica, the client, the transport
and the store. The review did not record its method; this one was chosen because it comes close, with 313 for release 0.1. The whole product is
`crates/` and `margin/` without the simulator, the benchmark and the checker. Each commit's net change counts for its kind of work.

Correctness added 9 for the history's refill, and 9 for stalls and lost outcomes. Speed work removed 9 in the client and 4 in admission. It added 7 for backup tasks,
probes and hedges, 5 in agreement and the transport, 3 for standbys, 3 for incremental writeback, and 4 elsewhere.

## Control loops

A control loop here keeps state from measurements, and sets a timeout, rate, size or choice from it. Plain retry backoffs and fixed rate limits do not count.
The list is model-labelled from the source. The review left no list, so its 26 may be other ones.

| Area | In both | Removed | Added |
|---|---|---|---|
| Agreement | the block clock; the view timeout; suspicion of leaders | | |
| Admission | cost factors; the window; the checkpoint backlog's throttle; the block interval, now only with an embedded worker | the scale of the shorter windows; `WaitCorrection` | the offered load, in the estimate of waits |
| Execution | load corrections; the choice of a worker by load; the hedge delay; the circuit breaker for overdue receipts; demotion and restoration; the limit on discarded speculations | | the ping timeout of silent workers |
| Checkpoints and disks | alignment by lag; the fetch window; the write window; the sync delay; the write pacer | | the size of history requests (correctness) |
| Links and threads | the ranking and timeout of fetch sources; coalescing of wake-ups | | |
| Client | the first poll after silence; the pace of retries, now a token bucket | the poll delay; the suspects' poll delay | |

So "two controllers" describes how a dedicated coordinator sizes its window and its costs. By this definition admission has five loops, down from six.

## Candidates for deletion

Earlier experiments showed no gain from eight mechanisms, and all are deleted: the adaptive poll delays with their suspects, suspicion updates between ticks, paced log
preallocation, `list_loading_workers`, the `disk-warm` thread, `WaitCorrection`, early retries, and gradual freeing of the request log.
Preallocation still writes in chunks, without pauses.
