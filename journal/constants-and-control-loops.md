# Constants and control loops

**Problem.** From release 0.1 to 0.2, a review counted a rise from 316 to 419 constants and from 19 to 26 control loops, for no gain in speed.
The work since release 0.2 was meant to end simpler. At `dcc503f` it had one control loop fewer, and more constants.

| | Release 0.1 | Release 0.2 | `dcc503f` | `edc86ce` |
|---|---|---|---|---|
| Constants of the engine | 316 | 419 | 447 | 413 |
| Control loops | 19 | 26 | 25 | 23 |

## Constants

The count is of named `const` items in `src/`, without tests and `&str` constants. The engine is the crates for agreement, the protocol, the replica, the client, the transport
and the store. This reproduces both of the review's figures. An earlier count was 3 lower for each commit: 313, 416 and 444.

Correctness work added 19: 9 for the history's refill, and 9 for stalls and lost outcomes. Speed work added 9 more than it removed.

The simplification removed 34. No constant moved to a crate outside the engine or into a struct, and none became a literal.

| Change | Removed |
|---|---|
| Mechanisms: the offered load; the size of history requests; the faster requests of a replica without state; steps of 5% in a worker's memory reports; two readers' polling of their rate limiters | 6 |
| One constant for one decision that two files stated, such as a peer's byte rate, burst, ban and queue, the lease of a snapshot, and the heartbeat interval | 22 |
| Values that follow from others: a source's two delays in a state sync, the retry delay and the burst of a history refill, a checksum's length, the client's idle timer | 6 |

So two thirds of the gain is less duplication, not less behavior. Only the removal of the offered load was [measured](flooding-clients.md). History requests have a fixed
2 MiB by arithmetic: from there on a peer's rate limit charges by the byte. The scenarios, slow links included, pass with all of these changes.

## Shared implementations

| Type | Now also used by | Still separate |
|---|---|---|
| `RateLimiter` | the peers' two budgets, the client's retry budget | hedge tokens, which work refills, not time; the pacing of socket writes and of repairs |
| `Backoff` | the view timeout | the penalty of leaders; replicated demotions; the client's delays, which follow a request's age and need no state |
| `update_average` | costs, the ordering delay, object sizes, the leaders' lag, `PeerRanking` | averages over time, in the balancer and the write pacer; the share of overdue receipts |

The operations crate already chooses peers with `PeerRanking`.

Adopting a synced checkpoint in place was not built. A replica that has not applied the checkpoint's blocks would still need the present installation, so it would
add a second path in order to remove `retained_tallies`.

## Control loops

A control loop here keeps state from measurements, and sets a timeout, rate, size or choice from it. Plain retry backoffs and fixed rate limits do not count.
The list is model-labelled from the source. The review left no list, so its 26 may be other ones.

| Area | In both | Removed | Added |
|---|---|---|---|
| Agreement | the block clock; the view timeout; suspicion of leaders | | |
| Admission | cost factors; the window; the checkpoint backlog's throttle; the block interval, now only with an embedded worker | the scale of the shorter windows; `WaitCorrection` | |
| Execution | load corrections; the choice of a worker by load; the hedge delay; the circuit breaker for overdue receipts; demotion and restoration; the limit on discarded speculations | | the ping timeout of silent workers |
| Checkpoints and disks | alignment by lag; the fetch window; the write window; the sync delay; the write pacer | | |
| Links and threads | the ranking and timeout of fetch sources; coalescing of wake-ups | | |
| Client | the first poll after silence; the pace of retries, now a token bucket | the poll delay; the suspects' poll delay | |

So "two controllers" describes how a dedicated coordinator sizes its window and its costs. By this definition admission has four loops, down from six.

## Candidates for deletion

Earlier experiments showed no gain from eight mechanisms, and all are deleted: the adaptive poll delays with their suspects, suspicion updates between ticks, paced log
preallocation, `list_loading_workers`, the `disk-warm` thread, `WaitCorrection`, early retries, and gradual freeing of the request log.
Preallocation still writes in chunks, without pauses.

## The count for release 0.3

The 23 above omits two later loops: the client's [congestion window](coordinator-overload.md), and the [limit on substitutes](redundant-work-under-overload.md)
by a worker's measured queue. Neither replaced an earlier one. So the release has at least 25 control loops against 26, and 414 constants against 419.
