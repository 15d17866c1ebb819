# Tracking from one array per block, and what sets the tail

## Problem

The tracking thread took 6.5 µs per request, so it would end near 150,000 requests/s. The goal was 3 µs. `trading_day` had a p99 of 180 ms at 15,000/s, log syncs of
up to 256 ms, and 4.3 to 4.4 executions per request.

`measure_coordinator` had long requests without keys, which take the path of speculation. It now has short keyed ones at 200,000/s. Its tracking half took 4.5 µs on a busy
machine: 1.4 for storing blocks and creating tasks, 1.3 for receipts, 0.8 for encoding the history, and 0.8 for results. Page faults were 1.1 µs of those.

## Changes

- **The ordering half writes one array of descriptors per block, and nothing copies it.** The log keeps only a request's mutable state, with what a receipt needs first.
  An abbreviated receipt that does not certify reads nothing else. Whether inputs are certified is a lookup in a bitmap.
- **Jobs encode and hash the history from that array,** once 1,024 requests have their outcomes. They also sum each client's bytes. At the cut, only the tables remain.
- **The link's thread validates receipts without allocating.** It had decoded and freed each one, to ban the sender of a malformed one.
- Later, and not measured: the buffer of actions is reused, and the lookups of a checkpoint's sizes and of a persist job's producers are prefetched.

The first three, against their parent, on 32 virtual cores of an AMD EPYC. They ran alternately with `benchmarks/request_path.py` and a new seed, and 1/32 of the replies were checked.
An asterisk marks a command during which the host stole over 10 s of CPU time.

| | Before | After |
|---|---|---|
| `coordinator` at 50,000/s, 100,000 portfolios: tracking thread, µs per request | 6.9\*, 6.4, 6.6 | 5.7, 6.0\*, 5.4 |
| The same: jobs | 3.1\*, 2.9, 2.9 | 3.4, 3.7\*, 3.5 |
| The same: connection threads | 5.7\*, 5.5, 5.8 | 5.5, 5.4\*, 5.4 |
| `trading-day` at 15,000/s: p99, ms | 252\*, 92, 105 | 75, 64, 73 |
| The same on tmpfs | 96, 64, 94 | 87, 71, 112 |
| `trading-day` at 28,000/s: accepted per second | 17,768\*, 23,327, 23,702 | 23,375, 22,735, 22,971 |
| The same: disk; network, KB per request | 7.2 to 7.8; 7.0 to 8.1 | 7.4 to 7.8; 7.3 to 8.0 |

So the serial thread gained 1 µs, the coordinator about half of that, and the saturated rate nothing. **The goal of 3 µs is missed.** The p99 is lower on the disk, but not on tmpfs, so that gain is uncertain.
With ten replicas in `measure_coordinator`, run side by side on a busy machine, tracking fell from 4.8 to 3.7 µs, of which about 0.7 are page faults. Ordering rose from 6.0 to 6.5 µs,
since it now writes the descriptors. The real ordering thread did not rise (11.3 to 11.7 µs before, 11.1 to 11.9 after).

## The long log syncs follow CPU time, not the disk

The guess was that they wait for the file system's journal or for bulk writes. But the log already overwrites preallocated files with direct synchronous writes, and this ext4 has no journal.

- In a block trace of `trading-day` at 9,000/s on a busy machine, no synchronous write or flush took over 8 ms (p99: 0.4 ms), while the replicas reported syncs of 48 ms. A replica's
  figure includes the wait for a core and for its protocol thread.
- In five of the six runs above, the longest sync at 15,000/s was 12 to 24 ms, against 12 to 32 ms on tmpfs. It reached 48 ms only under overload, which the earlier maxima included.
- Only the first run on the fresh machine had 256 ms. It had 13 s of stolen time, and 8.6 µs per request of prefaulting against none later. The host was probably mapping the memory.

At 15,000/s, a replica uses 2.2 of its 3 cores. The tail is that queue, so the log's files were left alone.

## Executions beyond four

**They are hedges, which always used up their budget:** 36,000 to 37,000 for 98,363 requests in each tmpfs run. That is the initial burst of 80 ms per thread, 24,000 requests of 0.1 ms,
plus 4% of the executions. A long run would thus have 4.16 executions per request, and no budget for a real stall.

The probable cause is that the estimate of a receipt's lag leaves out stalled workers. A worker is idle between blocks, so nearly every late receipt counts as a stall, and the hedge
delay stays at its floor. Counting lags of up to two hedge delays raised the delay in a unit test. It was not measured on a cluster, and so not kept.

**Replays under overload appear to be for persist jobs.** On a starved machine, 92,822 requests had 25,372. The first that were logged all had producers, and were 0.4 to 1.6 s old: a worker
reports each version whose fetch has taken 300 ms, even if no task waits for it. Reporting early only for a task was tried, but its test failed because the round ended sooner. It was not kept.
The 20 replays of one calm run with separate workers are
not explained, and ten embedded replicas had none. `SELEX_LOG=selex_protocol::coordinator::tracker=debug` now logs each.

## Not built

- **One receipt per block and set of executors.** Ten replicas have 210 sets, and a block at 20,000/s has about 200 requests. See also [compact receipts](compact-receipts.md).
- **A table of deadlines.** The scans read at most 1,024 requests per tick, so their cost is per second. Ticks took 25% of a collapsed replica's tracking thread, which was 0.025 cores.
- **Compressing the history.** An estimated 70 of a record's 325 bytes repeat. A saturated run already writes at most 7.8 KB per request, CPU time is scarcer, and the limits of responses count stored bytes.
- **Faster feeds.** 150,000 requests/s is the lower limit of their rate, 50 MB/s, which rises to three times the history's rate. Four replicas, of which at least two scanned, used 0.5 s of jobs for one watcher's
  108,000 records, so a scan takes at most 2.4 µs per record. Neither a feed nor an archive was run at 200,000/s.

## Next

1. Profile the real thread above 100,000/s. Its wake-ups, about 15% at 30,000/s, are per millisecond and should vanish.
2. Give an outcome one allocation instead of four, and encode tasks straight from the descriptors. A task costs about 1.3 µs, mostly for cache misses on its inputs.
3. If that leaves more than 3 µs, move the location of inputs and the encoding of tasks to the workers' links, which divide by worker.
