# Where a replica's three cores go

## Problem

`peak` saturated at about 1,600 requests/s against a target of 1,690, and had a p99 within 50 ms only up to 1,310/s, against 1,550.
**Both targets are still missed.** The changes below gain 6 to 15 ms of p99 at 1,400/s. Their gain at saturation is within the spread of three runs.

## Profile

`perf` on the cores of three replicas, before the changes, with 5,000 portfolios and a cache of 192 MiB. One run, in cores per replica:

| Item | 1,484/s | Saturated, 1,610/s |
|---|---|---|
| The service's calibrated work | 2.430 | 2.575 |
| Valuing the lots | 0.054 | 0.053 |
| The kernel on execution threads, mostly interrupts for wake-ups | 0.047 | 0.036 |
| The rest of the execution threads | 0.025 | 0.026 |
| Coordinator's thread: system calls | 0.060 | 0.034 |
| Curve arithmetic, on that thread | 0.046 | 0.010 |
| The rest of that thread, with no crate above 0.018 | 0.144 | 0.094 |
| Signature thread | | 0.026 |
| Worker's thread, with hashing (0.008) and AES (0.001) | 0.061 | 0.058 |
| Agreement log | 0.019 | under 0.007 |
| Checkpoint jobs, disk reads and writes | 0.018 | 0.026 |
| Idle | 0.092 | 0.052 |

Bytes and checkpoints are small. The calibrated work itself varies with the host: an execution's median moved from 3.7 to 4.4 ms within one run.
That is more than the difference of 1% from release 0.2, for which the profile shows no cause.

At 4.15 ms per execution, 1,690/s leaves 0.195 core for all other threads, and they use 0.25. A rate of 1,550/s leaves 0.43, and they use 0.35.

## Changes

### Pinned execution threads

A queueing model of ten replicas had a p50 of 18 ms at 1,310/s, where real ones had 26. The kernel's `schedstat` explained part of that: execution threads
waited 0.6 s per second in the run queue, while 0.6 core was idle. The kernel wakes two of them on one core.
[replica-threads.md](replica-threads.md) had dropped pinning because it showed no gain then.

Threads were pinned from outside, in alternating periods. Pairs are p50/p99 in ms.

| Rate | Stolen | Pinned | Run queue, s per second | p50 of the `queue` stage | Wait |
|---|---|---|---|---|---|
| 1,350/s, at nice 14 | 0 | no | 0.62 | 5.1 | 27.0/66 |
| | 0.4% | yes | 0.32 | 3.6 | 23.8/56 |
| 1,120/s, four periods each | 6 to 22% | no | 0.66 to 0.79 | 9.8, 17.8, 9.9, 8.1 | dominated by the host |
| | 5 to 22% | yes | 0.36 to 0.43 | 6.6, 14.1, 7.0, 3.3 | |

The remaining wait equals the protocol threads' CPU time. Only a process that is restricted to as many cores as it has execution threads pins them.
An unrestricted one may share its machine, and separate workers [gained nothing](full-size-with-faults.md).

### A block interval per block

The interval followed the least backlog of the previous 250 ms, so it grew only after a burst. Each block now sets it to the uncertified work less a reserve.
A burst thus lowers the overhead while it lasts. The gain by itself is **only modelled**, over three seeds of 30 s:

| Interval | p99 at 1,475/s | p99 at 1,550/s |
|---|---|---|
| 11 ms; 16 ms | 38; 38 | 60; 50 |
| Reserve of 32, 26, 20 and 14 ms | 38, 37, 36, 35 | 51, 48, 46, 43 |

Real receipts take longer than the model's. At 1,350/s without stolen time, a reserve of 12 ms left cores idle while requests waited in the pool (36/95 ms).
One of 18 ms had 30/51, and still lengthened the pool's p99 from 15 to 19 ms. The reserve is 24 ms.
The windows of heavy clients and of low priorities no longer include the lengthened interval, and the coordinator's wake interval changes in steps. Either would feed back into the backlog.

### Blocks of 80 ms at saturation

The coordinator's thread and its log fell from 0.201 to 0.153 core, in one period each. That period also deferred receipts by 40 ms in place of 10,
which was not kept, because hedges and timeouts depend on that delay. The limit stays at 40 ms unless requests wait in the pool, since a few long requests also make a backlog.

### Prefetching quotes

A third of a valuation's samples were on the load of a quote. Five variants took turns within one run, so each had a fifth of the valuations:

| Variant | Share of all samples |
|---|---|
| Read all quotes first, as before | 0.38% |
| That, and prefetch the next page of lots | 0.38% |
| That, and prefetch each page's quotes | 0.31% |
| Only prefetch each page's quotes | 0.27% |
| Prefetch each page's quotes and the next page (chosen) | 0.25% |

That is 0.02 core. It does not show in the measured cost below.

## No gain

| Tried | Result |
|---|---|
| Writes before reads; writes to hot objects first; writes with dependents first; longest first | In the model, a p99 of 45.6 to 54.9 ms at 1,550/s, against 45.8 for the oldest first |
| Half the penalties; pinned writes assigned first; other damping of corrections; a shorter pin distance; prompt receipts | In the model, 45.2 to 46.7 ms |
| Coordinator, worker and log on one core | A third fewer preemptions, but those threads waited longer for the core |
| Batched votes; no hedges; no batching of speculative results | Not resolved: the host took up to 22% of the CPU time |

## Before and after

Commit `3f41339`, and the same with these four changes, alternately on an otherwise idle machine with the whole state. `peak` warms up for 7 s,
offers each rate for 7 s, and then 2,000/s for 12 s. A sixteenth of the replies was checked, with no violation.

| Seed | Commit | Stolen | Cost, ms | 1,400/s | 1,475/s | 1,550/s | Saturated | Full replication |
|---|---|---|---|---|---|---|---|---|
| 92401 | before | 0.0% | 4.14 | 29/56 | 37/74 | 58/99 | 1,610 | |
| | after | 0.3% | 4.17 | 29/49 | 37/78 | 69/141 | 1,613 | 676 |
| 92402 | before | 1.4% | 4.16 | 33/68 | 39/85 | 114/243 | 1,556 | |
| | after | 0.9% | 4.16 | 31/53 | 38/70 | 96/161 | 1,608 | 670 |
| 92403 | before | 0.1% | 4.16 | 30/56 | 32/51 | 46/74 | 1,612 | |
| | after | 0.0% | 4.14 | 28/47 | 29/45 | 36/55 | 1,641 | 685 |

These ran only after the changes:

- `wide_reads` saturated at 1,313, 1,288 and 1,298/s over 6 s. At load 0.6 its p99 was 53, 65 and 54 ms over 3 s.
- With three replicas faulty for 7 s at load 0.45, two runs had a steady p99 of 37 and 35 ms (`pause`), 37 and 33 (`kill`), and 42 and 35 (`wrong_result`).
  The longest waits were **237 and 238**, 48 and 56, and 54 and 46 ms. The pause began 2 s after the first request.
- The long wait belongs to the first pause after a start. In one run with 5,000 portfolios, pauses at 2, 10 and 18 s had 239, 63 and 75 ms.
  Without pinning and with a reserve of 99 ms, they had 270, 238 and 163 ms, at a 4% higher cost. The cause is not established.
