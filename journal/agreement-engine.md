# Running Simplex as a synchronous state machine, without marshal

## Problem

On its stock runtime, storage, marshal and p2p, the library costs 5 to 7 ms of CPU and 18 syncs per block per replica,
and takes 25 to 32 ms from proposal to delivery with ten replicas on one disk (figures of the earlier trial, not
repeated here). The goals were 1.2 ms, 2 to 3 syncs and 6 ms.

## Options

| Option | Result |
|---|---|
| Stock everything | The figures above |
| A group-commit `Storage` under Simplex and marshal | The trial's cost model: 8.5 writes and 5 to 7 ms per block. Not built |
| Simplex alone, with a group-commit `Storage` whose `sync` waits | Not built. The voter syncs after each of four artifacts (vote, notarization, finalize vote, finalization), and handles nothing meanwhile |
| Simplex alone, with a `sync` that returns at once and outputs that wait for the log | **Chosen.** 2.0 syncs per block |

The library is generic over its runtime, so it needs no patch. Its actors run in an executor inside one task, on a
journal in memory and a manual clock. It is thus a function from inputs to events, and the log is cut only when all
actors are stalled. The outbox holds each vote until its write is durable. It also holds certificates and resolver
messages, which can contain that vote, and a delivery waits for the replica's own finalize vote.

Marshal's job is done by `chain.rs`, `block_store.rs` and `fetcher.rs`. Catching up follows parent digests, so it checks
no signature. Blocks stay in memory until pruned, so the log needs no read path or index.

## Measured

`ordering_benchmark`, ten processes, TLS, one disk, an otherwise idle machine, one run of 2 to 4 s each.

| Interval, payload | Blocks/s | CPU per block | Proposal to delivery p50 / p99 | Longest gap |
|---|---|---|---|---|
| 4 ms, 4 KB, first version (two runs) | 188, 209 | 2.0, 2.1 ms | 3.4 / 11.9, 3.7 / 5.9 ms | 66, 19 ms |
| 4 ms, 4 KB, paced preallocation | 215 | 2.2 ms | 3.9 / 7.3 ms | 12 ms |
| 30 ms, 20 KB, first version | 32 | 2.4 to 2.7 ms | 4.9 / 37 ms | 49 ms |
| 10 ms, 250 KB, first version | 88 | 3.5 to 3.7 ms | 5.3 / 22 ms | 32 ms |
| 10 ms, 300 KB, paced preallocation | 86 | 4.5 ms | 7.3 / 24 ms | 30 ms |
| 4 ms, 4 KB, 32 `SCHED_IDLE` loops | 185 | 2.4 ms | 6.2 / 16 ms | 18 ms |
| 30 ms, 20 KB, 32 `SCHED_IDLE` loops | 32 | 2.9 ms | 5.1 / 16 ms | 42 ms |

The sync and latency goals are met at small blocks. **The CPU goal is missed by a factor of two.** A call-graph profile
(6 ms interval, busy machine) divides the CPU time as follows.

| Part | Share |
|---|---|
| Sending 18 frames (TLS and the kernel) | 14% |
| Receiving 18 frames | 11% |
| Parking in epoll | 9% |
| The log thread: 2 writes, mostly context switches and virtio exits | 16% |
| Verifying 12 signatures in 2 batches | 14% |
| The rest of the library's batcher | 7% |
| The library's voter, with 2 signatures | 10% |
| Decoding frames | 4% |
| The rest, mostly this crate | 15% |

The first five rows, 64% or about 1.5 ms, are fixed by the message pattern. So the block interval is the lever:
0.08 to 0.09 core at 32 blocks/s, and 0.47 at 215.

## Tried or considered

- Reading only the view of a certificate instead of decoding it: 2.59 and 2.43 ms before, 2.53 and 2.52 ms after, run
  side by side on a busy machine. No measurable gain. Kept because it is less code.
- Preallocating each new segment at full speed was my guess for the 66 ms gap. It now keeps pace with the log. The
  longest gap fell from 19 to 12 ms, but p99 rose from 5.9 to 7.3 ms, in one run each, so the guess is not confirmed.
- Sending notarize votes only to the leader would remove about 15 of the 36 frame operations. I estimate a gain of 20%
  of the CPU time, which is 0.02 core at saturation. It adds a hop and a signature check to every block, and lets a
  leader delay its notarization. Not built.
- Holding votes back until they can form a quorum would save part of the batcher's 7%. Not built.
