# Checkpoint tables

Problem: 2 million objects are 4,096 tables of 23 KB. A few thousand writes touch nearly all of them, so each checkpoint
copied, hashed, scanned and compared 96 MB. With the work per request, that took a core for 250 ms and again for 130 ms,
on all replicas at once, although the interval had been stretched to 3 s ([high-request-rates.md](high-request-rates.md)).

## Options

| Option | Result |
|---|---|
| A base and a delta table per bucket | Chosen. Partitions stay plain bytes, so sync, backup and leases are unchanged |
| Leaves of 16 rows under a digest tree | Not built. The cost is linear in the changes, but I estimated 45 ms for 27,000 of them, and sync needs a second level |
| An append-only log per bucket with a digest chain | Not built. It hashes only the changes, but verification needs the batch boundaries |
| Merging at a size threshold | Not built. Under uniform traffic all buckets reach it within a few checkpoints |
| Merging in a fixed rotation | Not built. It needs a counter in the state, and a period that suits only one write rate |

A checkpoint merges the relatively largest delta tables until the merged base tables have as many bytes as all changed
delta tables. That has no constant to tune and spreads itself. The cost is about the square root of 2 × objects × changes,
so it is not linear in the changes. Disk bytes are.

## One thread

A throwaway benchmark built and saved successors of 2 million objects, with Zipf 0.7 writes and no history. Thread CPU time
with flushed caches on a busy machine; the median of three alternated runs, which were within 20% of it. Lookups are
dependent, so their cache misses do not overlap.

| Tables | Writes | Build (ms) | Find changes (ms) | Save (ms) | New tables (MB) | Disk (MB) | Lookup (ns) |
|---|---|---|---|---|---|---|---|
| one per bucket | 30,000 | 89 | 12.8 | 22.9 | 95.8 | 1.31 | 609 |
| base and delta | 30,000 | 30 | 4.2 | 9.4 | 13.8 | 1.31 | 612 |
| one per bucket | 10,000 | 62 | 12.9 | 19.5 | 86.1 | 0.47 | 594 |
| base and delta | 10,000 | 20 | 2.5 | 5.1 | 7.9 | 0.47 | 591 |

I expected CPU time to fall as the bytes did. It fell less, since each of 4,096 small tables has its allocations and
cache misses, and BLAKE3 is slow on short inputs.

- **Lookups.** With a `hashbrown` index per table they took 780 to 930 ns. Linear probing with the hash's bits in the slot
  saves a cache miss, and made two tables as fast as one. The indexes take about 18 MB.
- **Disk.** At first a row was saved again when it was merged: 0.81 instead of 0.47 MB, which failed the store's test of
  bursts. A frame now refers to the previous delta table, so a rewrite must copy a bucket's two tables together.
- **SHA-256** took 0.32 µs for 260 bytes and 0.95 µs for 1,200, where BLAKE3 took 0.72 and 2.6. They were equal at 23 KB. For
  partitions it lowered the build from 21 to 17 ms. A CPU without SHA instructions will be slower; that was not measured.

## Work per request

The protocol thread now encodes each history record when it believes the outcome, for 3 ms per second at 20,000/s. The job
used to follow each request's pointers, clone it and encode it twice. This change was not measured by itself.

The interval is 1 s again at any size, which makes each burst smaller. It gives back most of the saving in table CPU:
28 ms per second, against 42 before, and 15 at an interval of 3 s. The two intervals were not compared in a cluster.

One run of 25 s rotated through three modes, one per checkpoint. Latencies are in ms, by when the request was sent:

| Mode | Build job | p50 at the build's start | p50 while the log is freed | p99 of all |
|---|---|---|---|---|
| as above, with BLAKE3 | 52 | 57 | 62, 50 | 102 |
| the log freed over 450 ms | 52 | 55 | 56, 46 | 88 |
| the same, and no history digest | 33 | 51 | 51, 42 | 78 |

The p50 between checkpoints was 39. Eight checkpoints per mode do not settle the p99, but both changes were cheap: each
tick frees a part of the log, and the history digest is SHA-256.

## Ten replicas

`many_objects` at 20,000/s, pinned, one run each with seed 6. Every check found no violation.

| Code | Traffic | p50, p99, max (ms) | Checkpoint threads |
|---|---|---|---|
| before, from [high-request-rates.md](high-request-rates.md) | 15 s | 37, 127, unknown | 0.2 core |
| `deab1e2`: tables, history encoding, interval | 13 s | 39, 80, 124 | 0.07 core |
| `9d126df`, which includes others' changes | 22 s, one replica paused for 6 s | 43, 91, 145 | 0.06 core |

The paused replica adopted a checkpoint and rejoined in 0.7 s. In the simulation's random tests, 31,811 changed delta tables
were merged and 11,467 were not.

## What is left

From 200 to 300 ms after a build starts, the p50 was 55 instead of 39 ms in all three modes. The workers are then writing
and syncing the changed objects, here all on one disk. I did not confirm that as the cause.
