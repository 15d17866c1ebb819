# Two halves of the coordinator

Pairs are the client's p50/p99 in ms, on the [rig](measuring-on-many-machines.md) at 40,000 requests/s unless stated. They are single runs, and
equal runs differed by up to 10 ms of p50 and 50 ms of p99. The floor is the latency of the same messages without state or cryptography.

## Problem

At `1ece356` one thread did everything for a request, in 20 to 24 µs of the 25 that the rate allows. Agreement's calls waited behind that work,
so blocks became rare and large, and a large block made the next call slower. The best of three runs was 154/292.

## What the prototypes showed

Prototypes behind switches, without the bounds on faulty leaders and clients, reached 43/74. No change was enough alone:

| Change | Effect |
|---|---|
| Answer agreement first, and verify signatures continuously | 98/276 to 72/172 |
| Keep the forecast from block to block | 5 to 9 ms of p50 |
| No scan of open requests for a block | 8 ms of p50 |
| A second thread for everything after ordering | 56/136 to 43/74 |
| Several small reductions of messages | 9 ms of p50 together |
| Pinned threads | 2 to 7 ms of p50 |
| A fifth executor | 2 to 6 ms of p50, for a quarter more executions. Not built |

## The design

- The ordering half owns admission and the replicated state, and the tracking half the rest. Both are state machines that exchange batches of events,
  so the simulator runs them with delays between them, and a small machine runs both on one thread.
- Admission no longer reads the tracker's log. It keeps the backlog, the chains and the voter's bounds itself, and updates them from events. The tracking
  half's reports of finished requests can only be late, so a bound errs towards admitting less.
- Agreement is told that a block is handled only once both halves have it. That bounds the events in flight without a blocking channel.
- A state sync is the one event that replaces both halves' state. The tracking half ignores applied blocks until the ordering half confirms the new state.
- Connection threads decode, hash and plan requests, and verifier threads take whatever signatures are waiting.

## Experiments

The first set of machines had a floor of 35/95, and the second 33/97.

| Set | Variant | Wait |
|---|---|---|
| 1 | No thread pinned | 59/100 to 59/117 |
| 1 | Ordering, tracking and agreement pinned | 59/117 |
| 1 | Every thread pinned | 46/76 |
| 2 | Every thread pinned, 5 ms blocks | 50/127, 49/173 |
| 2 | Busy connections write every 1 ms; every 4 ms | 59/133; 51/88 |
| 2 | Workers' results not batched | 56/134 |
| 2 | 8 ms blocks | 46/97 |
| 2 | Signatures and jobs on one core | 107/310 |
| 2 | The forecast rebuilt for each block | p50 58, against 52 to 55 |
| 2 | Terms of 64 views, and a leader six views ahead | p50 42 |

- Unpinned threads waited longer for a core than they ran, while cores were idle. Pinning only some threads left the others to disturb them.
- The machines' network is a tunnel in user space, whose threads were 60 to 80% busy. Packets cost more than bytes, so [fewer writes](write-pacing.md) helped.
- The p99 rose to 350 ms in longer runs, because a checkpoint's writes delayed the agreement log's syncs. [Small chunks](incremental-writeback.md) removed that.
- Profiles of the ordering thread were cache misses in hash tables. Prefetching for groups of requests and merging tables lowered a follower's time per
  request from 7.6 to 6.2 µs, and a leader's from 12.8 to 10.5, in `measure_coordinator`. The rig's memory is slower: about 13 µs for a follower.

The steps were not each left out in turn. Only the rows above were compared.

## What limits it now

At 80,000/s the ordering thread is 71 to 97% busy, depending on the machine, so any stall becomes a queue. A queue then raises the cost of each request:
8 to 40% of them poll, and sessions retain more replies. At 120,000/s the thread is always busy, a fifth of it in the binary search of sessions, and the accepted rate
falls to about two thirds of the saturated one. The load generators' client threads were 70 to 99% busy then, which may add to the loss.

No redesign for overload was tried. The candidates are to refuse requests on the connection threads, to index a session's replies by their number, and to partition
admission by client over several threads.

[coordinator-overload.md](coordinator-overload.md) has the later redesign.
