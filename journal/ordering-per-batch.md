# The ordering side: signatures, the serial thread and agreement's bytes

## The problem

A coordinator should take 25 µs per request, of which about 13 for verification, admission, sequencing and agreement, and under 3 on the serial thread.
These parts took about 45 µs. The serial thread's profile was flat: no function had 4%, and most samples were cache misses in six passes over each request.

## Signatures

Microseconds per signature with distinct keys, on a shared machine with AVX-512 IFMA, as the best of nine passes:

| Batch length | 1 | 4 | 8 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|---|
| `commonware-cryptography`, on `curve25519-dalek` | 24.6 | 12.9 | 10.9 | 10.1 | 9.6 | 7.4 | 6.8 |
| `commonware-cryptography-curve25519`, eight signatures at a time | 78 | 19.9 | 10.2 | 7.9 | 5.5 | 5.2 | 4.2 |

The second library requires a namespace before the message, so requests of revision 4 have a new signed message. It contains the request's digest, which saves a second hash,
and that digest is now SHA-256. Earlier requests keep their messages and digests, and are checked singly.

**A mistake.** I replaced our batch equation by that library, and landed that before a measurement on the quiet machine. There, verification rose from 23 to 24 µs to 42 to 44.
The library has no code for AVX2, so I infer that this machine lacks AVX-512; I did not read its flags. That would also explain the 20 to 28 µs with which this work began,
since keys were cached and equal keys combined already. Both implementations now exist, the processor's features choose, and tests compare both with single checks.
**That correction has not been measured there.** Without AVX-512, I expect about the earlier 24 µs, so the budget is out of reach on such processors.
The library's NEON code is not used, since it was not measured.

## The serial thread

| Change | Reason |
|---|---|
| The verifier decodes forwarded batches, and the ordering half does not screen them first | One pass less. A rate limit on redundant requests bounds the wasted checks. It skips batches, since a delay would make more requests redundant |
| A vote waits for the batches that arrived before its block | It replaces a quadratic search of recent results, and a second plan of those requests |
| The verifier looks up a request's objects in the stable checkpoint | The serial thread did that up to three times. The result names the checkpoint's root, so it cannot be stale |
| Timers and lanes are sorted only for requests that wait | The trees took about 0.7 µs of a leader. The fair order is unchanged |
| The backlog is a ring without references, and plans are resolved in place | No copy of each keyed request |
| A block that costs less than the longest valid chain computes no chains | An exact shortcut |
| A proposer encodes 32 requests at a time | A long block does not fit into the cache |
| A block may have 8,192 requests | 2,048 bind from 10 ms per block at 200,000/s |

These were not measured one by one. A copy of `measure_coordinator` with four replicas, forwarded batches, keys and 200,000 requests/s ran each ordering half on its own thread.
On a shared machine, three alternating runs gave these µs per request. The second version's lookups in the checkpoint are on another thread, and not counted.

| | 72cb5f60 | After |
|---|---|---|
| Leader | 10.2, 9.8, 9.7 | 4.6, 5.6, 5.1 |
| Followers | 6.1 to 7.2 | 2.8 to 4.2 |

At other times the first version took 5.0 to 8.1 µs as a leader and 4.5 to 5.7 as a follower, so the host's load matters as much as the change. **The target of 3 µs is missed.**

## Whole processes

5b2082ce against itself with these changes, but without the correction above, the bit set of timers and the last prefetches. Three alternating runs on 32 quiet virtual cores,
with a sixteenth of the replies checked and no violation. Two runs of each commit had over 12 s of stolen time in one workload or both.

```sh
benchmarks/request_path.py coordinator --rates 45000 --set=state.portfolio_count=100000 --duration-s 4 --seed 7741 --shard 0/16
```

| µs per request | Before | After |
|---|---|---|
| Ordering thread | 12.7, 12.3, 12.4 | 8.4, 8.4, 7.7 |
| Agreement and its log | 9.7, 9.7, 9.0 | 7.8, 8.2, 6.9 |
| Connection threads, which decoded the batches | 5.5, 5.7, 5.5 | 3.4, 3.5, 3.2 |
| Verification, which now decodes them and looks up objects | 23.9, 23.9, 23.0 | 43.6, 43.9, 41.7 |
| Whole coordinator | 82, 75, 73 | 89, 90, 83 |

`trading-day` fell from 19,100 to 21,200/s to 14,800 to 15,500/s in the same runs, with 44 to 49 µs of verification instead of 26 to 28.

## Bytes

Each vote carried the newest certificates, which with ten replicas are several times its size. Within a term they now follow every 20 ms. A replica that misses votes then waits up to
40 ms. The runs above show no gain in bytes (7.7 to 8.1 KB against 7.8 to 8.2 at 15,000/s), but they had only 48 to 86 blocks per second. By the encodings it is 0.5 KB at 155.

| Not built | Computed gain per request, of 8.1 KB | Why |
|---|---|---|
| Indexes into a table of keys per link | 0.25 KB | After a lost frame, a receiver would lack whole batches until the table is renewed |
| Omitting repeated addresses, and short integers | 0.3 KB, or half with separate connections | A second format for each batch |
| Compressing batches | about 0.6 KB | Their lengths would leak one firm's trades to another that shares the batch |
| Log writes aligned to 512 bytes | 0.6 KB of disk | A torn write could damage an earlier one in the same physical sector |

Counting the coordinator's CPU time in the block interval was tried and not kept. It had no measured gain, and with it a drained replica executed one request in `drained_coordinator_gets_no_requests_and_is_not_demoted`.
That also happens without it at seed 4, and I did not find why.

## What to do next

1. Measure both setups again on the quiet machine, and print its processor's flags.
2. Without AVX-512, 200,000 requests/s need four to five cores for signatures, but eight cores give the verifier two. Let it use idle cores, or choose machines with AVX-512 IFMA.
3. A request is still three allocations and about 600 bytes, which each pass reads from the shared cache. Descriptors in one array per batch are the next step, and then admission on its own thread.
4. A voter still decodes and hashes each block, on agreement's thread.
5. `ByteWindow` still has its own estimate of the round trip.
