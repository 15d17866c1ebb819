# Encoded outcomes, batches of tasks, and the history's readers

## Problem

The tracking thread took 5.7 to 6.4 µs per request, its jobs 3.7 and the links 3, against budgets of 2.5, 2.5 and 1.5. The profile was flat: the allocator, copies, and cache misses on
values that other threads had written. Each outcome was four allocations, and each receipt followed pointers to the request, its plan and its session's result.

## Changes

- **An outcome stays in its encoding** from the receipt to the history. It is one slice of a 64 KiB segment. A slice of the received frame would save that copy, but a faulty peer
  could then keep a megabyte allocated with each receipt.
- **Certification reads a summary in the block's descriptors,** which the ordering half writes while the request is in its cache. The tracker writes to nothing that another thread reads.
- **The history's job fills the sessions' results.** They get copies, since a client can retain a reply for long. Until then, the tracker answers polls from its log.
- **A worker gets a batch of references to descriptors.** The tracker adds only the locations that its log knows. The thread of the worker or of its link copies the plans and looks up the stable
  checkpoint. The wire format is unchanged. Tasks are no longer paced on the link, which cost up to 3 ms.
- **A record is two copies and a hash,** while it is in the cache. Before, each chunk was traversed five times. A checkpoint no longer looks up each object that was only read,
  unless its bucket has a row without a size.
- **Receipts skip the thread that decoded them,** and a usual one has a header of one byte instead of three.
- **With an embedded worker, checkpoint jobs have the priority of executions,** and not three times their weight.
- **Full chunks are written as they arise.** All replicas had written a second's history at the same moment. This came after the runs below, and its effect was not measured.

## Results

`benchmarks/request_path.py trading-day --rates 15000 32000 --duration-s 4 --seed 90417 --shard 0/8` ran alternately on 32 virtual cores of an AMD EPYC without AVX-512 IFMA, with no violation. The later
commit also has the [new hedge delay](useful-hedges.md), and counters for the next two sections. The host stole 25, 2 and 32 s in the earlier commit's runs, and 9, 2 and 33 s in the later one's, so compare by position.

| | Before | After |
|---|---|---|
| At 15,000/s: p50, ms | 55, 49, 91 | 49, 35, 73 |
| p99, ms | 136, 90, 152 | 103, 66, 137 |
| Network, KB per request | 7.2, 7.3, 7.4 | 6.1, 6.0, 6.2 |
| Disk, KB per request | 8.0, 8.0, 8.0 | 8.0, 8.1, 8.0 |
| Accepted of 32,000/s | 17,169, 21,220, 19,289 | 22,778, 22,807, 21,302 |
| The protocol thread then, µs per request | 28.9, 25.0, 27.8 | 21.1, 21.9, 22.6 |
| Jobs | 4.4, 3.1, 3.8 | 4.3, 3.1, 3.4 |

The changes were not measured apart. The lower network figure probably comes from the hedges' receipts and fetches, and the shorter header.

`measure_coordinator` with ten replicas ran both builds side by side on a machine with a load average above 100. The median replica's tracking half took 3.1, 3.5 and 4.2 µs per request before, and 2.2, 2.4 and 3.2 after.
The later build also has the ordering half's rebuild, and a changed harness. **The three budgets were not measured on real threads,** and a gain of 30% would leave the tracking thread near 4 µs. The jobs' time has not measurably fallen.

## Bytes

One replica's received frames in the first 6.5 s, about 75,000 requests, times ten:

| Frames | KB per request |
|---|---|
| Agreement: votes and proposals | 1.7 |
| Receipts | 1.6 |
| Forwarded requests | 1.0 |
| Other messages of coordinators | 0.04 |

Workers fetched 1.2 KB. Of the receipts, 0.5 KB are 30 digests, and 1.0 KB the six copies of the outcome, which every replica needs for its history. Tags of 8 bytes with a key per link would save 0.24 KB, for
a weaker guarantee. On a starved machine, receipts doubled: each request was queried 2.4 times, and every peer answers with the outcome.

## The tail

At 15,000/s in the quietest run, the stages' p99 were 19 ms for the pool, 32 for agreement, 6 each for dispatch and inputs, 10 for the queue, and 32 for the receipts. One replica also counted slow requests by the time since the last cut:

| Tenths of a second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| Over 25 ms from the proposal to the final block, % | 41 | 4 | 5 | 0 | 0 | 29 | 44 | 37 | 31 | 13 |
| Over 30 ms from there to certification, % | 3 | 9 | 4 | 0 | 0 | 5 | 0 | 6 | 2 | 0 |

So the tail is mostly agreement's, right after the cut and when the checkpoint is saved, at which times all replicas sync large writes to the one disk. That is four checkpoints of one run. The two runs with stolen time had slow blocks in every tenth.

## Feeds and the archive

`benchmarks/interference.py catch-up --replicas 4 --lag-s 30` times one archiver and one watcher on a backlog of 121,000 records. This is one run on a machine with a load average above 100, and includes each program's start.

| | Records/s | µs per record: the program | all four replicas, mostly for idling |
|---|---|---|---|
| Archiver | 174,000 | 3.1 | 4.2 |
| Watcher | 64,000 | 0.7 | 18.4 |

**Neither was run beside 200,000 requests/s.** An idle cluster reads at most 50 MB/s for feeds, which limits that watcher. The limit rises to three times the history's rate.

- **Feeds.** Reads were sequential, and a chunk takes about 10 ms to read and describe, so one thread barely follows the 67 chunks of each second at 200,000/s. The component test had assumed 3 ms. With 10 ms, its 3,000 watchers did not
  catch up from a lag of 20 s. A read now has one part for each 50 MB/s of the limit, each on its own thread, and they catch up within the test's 60 s.
- **The archive** asked for 1 MiB, and hashed it before it asked again. So a round trip above about 10 ms would have left it behind at 200,000/s. It now asks first, and a response has up to 4 MiB at high rates, which by calculation suffices up to about 50 ms.
  The run above had responses of 1 MiB.

## Next

1. Profile the tracking thread with ten replicas on a quiet machine. In-process, its largest parts are counting receipts, SHA-256, and first touches of the log's memory.
2. Keep the state of open requests in a ring that stays in the cache, and only the outcome and its producers in the log. Report a batch's lags to the detector in one event.
3. Let replicas save a checkpoint at different times. A quorum needs only seven of ten logs.
4. Ask only f + 1 peers for overdue receipts at first.
5. `repeat_window` still has `BaseRoundTrip`. `RoundTripEstimator` rises after two late round trips, so it would follow the queue that the window is to prevent.
