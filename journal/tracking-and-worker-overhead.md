# CPU time of the tracking thread and the worker

## Problem

A tracking thread took 7 to 13 µs per request, and a worker 27 µs besides the service. The goals were 3 µs, so that one thread follows 200,000
requests/s, and a replica with about 31 µs of overhead in all, so that `trading_day` reaches 42,000 requests/s on 32 cores.

## What the profiles showed

All profiles are from a machine whose load average was 35 to 130 on 32 cores.

- **Both threads are flat.** In `measure_coordinator`, receipts take 37% of tracking, tasks and results 28%, and the history 8%. No function
  has more than 6% by itself. The wrong guess was that timers, hash tables and messages per request dominate. Together they are below 10%.
- **In the worker, trees and allocations are the largest items:** every input entered the set of missing inputs and left it again, tasks and
  acquisitions of several hundred bytes were moved inside tree nodes, and each release recounted all outputs.
- **Under overload, one scan took 19% of tracking.** Each version that a worker reported as unavailable made it read 4,096 open requests.
- **Calls between crates were not inlined.** `ReplicaSet::contains` and `Page::digest` appeared as functions, since the release profile had no
  link-time optimization.

## Changes

| Change | Effect |
|---|---|
| [Compact receipts](compact-receipts.md) | Half the bytes of receipts. Decoding moves to the tracking thread, where it takes 5% |
| Outputs in a hash table by object; a task with its inputs in memory is ready at once; boxed acquisitions; one shared empty object; digests of short values without an allocation | See the measurements |
| The state of late and failed requests is allocated on demand; a bitmap of running requests; producers inline | No allocation or tree entry for these in a normal request |
| Unavailable versions share one scan per tick | At most 100 scans per second. A request is listed up to 10 ms later, after the 300 ms that a report takes |
| `lto = "thin"` | See the measurements |

Fat link-time optimization with one code generation unit took six minutes to build, against two. Its runs were too noisy to compare, and it was not pursued.

## Measurements

`measure_coordinator` on the busy machine, in µs per request. The three builds ran at the same time, three times, and each figure is the median follower's.
The first build's tracking excludes the decoding of receipts. The other two also contain that day's changes to the history and to chains.

| Build | Tracking | Ordering |
|---|---|---|
| Before | 3.67, 4.35, 3.49 | 5.03, 5.98, 5.15 |
| After | 3.67, 4.68, 3.55 | 5.07, 6.25, 5.09 |
| After, with thin link-time optimization | 3.28, 3.89, 3.49 | 4.30, 5.10, 4.81 |

So the tracker's own changes only paid for the decoding that it took over, and 3 µs was missed.

Whole clusters on a separate 32-core machine, with `benchmarks/request_path.py`, 150,000 portfolios, shared connections, a new seed and phases of 5 s.
The first build is the second without the first four changes, and without link-time optimization. They ran alternately, and every reply was checked.
The host stole 0.1 to 16 s of CPU time per run, which explains most of the spread.

| | Before | After |
|---|---|---|
| `trading-day` at 15,000/s: network, KB per request | 9.4, 9.4, 9.5 | 7.9, 7.9, 7.9 |
| The same: p99, ms | 110, 50, 50 | 63, 49, 75 |
| `trading-day` at 32,000/s: accepted per second | 18,482, 22,300, 22,691 | 22,235, 22,763, 21,354 |
| The same: the worker's thread, µs per request | 18.1, 14.2, 13.8 | 11.6, 12.4, 13.0 |
| `coordinator` at 50,000/s, four replicas: the tracking thread, µs | 7.4, 6.6, 6.5 | 6.9, 6.4, 6.9 |
| The same: the worker's thread, µs | 16.1, 14.3, 14.2 | 13.6, 12.4, 13.9 |
| The same: the ordering thread, which only link-time optimization affects, µs | 10.6, 9.5, 9.2 | 10.0, 9.0, 9.9 |

The network carries 16% less, and the worker's thread takes about a tenth less. The tracking thread and the saturated rate have not measurably changed.
At 6.5 µs, one tracking thread ends near 150,000 requests/s, unless larger batches lower that cost. Link-time optimization shows no gain beyond the noise here. It stays, because it
won each comparison in `measure_coordinator`, and a full build took no longer (117 s against 120 s).

`peak` was not compared. A shortened `three_liars` on the busy machine demoted replicas and had no violation, but its latency was not compared either.
At saturation, a replica spent 25 to 28 µs per request on signatures, 23 to 25 on its protocol thread, and 53 in its execution threads.

## Not done, and what to do next

- **A real tracking thread takes almost twice the time of `measure_coordinator`.** That program omits replies, key tables, the encoding of tasks and wake-ups. Profile
  the real thread on a quiet machine before the steps below, and add the largest of those to the program.
- **The scan of open requests stays.** It reads only requests older than the hedge delay, and at most 1,024 per tick on average. It took 1.5% of tracking
  without overload, and 7% with it. Its result depends on the order and on budgets, which a table of deadlines would have to reproduce.
- **Tracking is not sharded.** Most of its time appears to be cache misses on values that another thread wrote: a `PlannedRequest`, its plan and its result slot are
  three allocations. First let the ordering half hand over one array of descriptors per block, with the accesses inline, and send a worker one buffer
  of tasks per block. Then move the encoding of history records and the lists of persist jobs, 11% together, to a job. Shard by sequence only after that,
  since every input lookup would cross shards.
- **Fetches are the worker's next item.** `trading_day` made 2.7 per request in an overloaded cluster. Each has its own acquisition, disk lookup, timer, request and
  response. One request per source and block would share those.
- `ordering/speculation.rs` does not predict short requests, so the table of speculations matters only for long ones, and was left alone.
