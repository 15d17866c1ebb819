# The latency of the gateway's keys and of blocking Python calls

**Problem.** The gateway with an `Idempotency-Key` added 1.2 ms to the p50 of a direct call, and the blocking Python
client 1.1 ms, in one run. The target is under 1 ms.

**Method.** The two `measure_overhead` programs, unchanged, on a quiet machine: about 5,000 calls per route and run, all
routes at the same time. Old and new versions alternated. Each figure is a route's p50 minus the direct route's, in ms.
Runs of one version differ by up to 0.2 ms.

## Gateway

A key added about 0.6 ms to the gateway's own 0.4 ms. A write of 600 bytes with `fdatasync`, alone on the disk, takes:

| Write | p50 | p90 |
|---|---|---|
| Appended | 378 µs | 712 µs |
| **Over zeros that were synced earlier** | 314 µs | 484 µs |
| The same, a whole block of 4 KiB | 331 µs | 475 µs |
| The same with `O_DIRECT` and `O_DSYNC` | 322 µs | 486 µs |

I attribute the rest to two thread wake-ups and to the ten replicas that sync the same disk; that was not measured.
`O_DIRECT` gains nothing, so the log keeps its format and only extends its file with zeros, 256 KiB at a time.

| Version | With a key | Without |
|---|---|---|
| Appends | 1.04, 1.00, 0.99 | 0.36, 0.36, 0.47 |
| **Preallocated** | 0.91, 0.95, 0.87, 0.93, 0.80 | 0.39, 0.44, 0.36, 0.40, 0.33 |

With keys it carried 7,587 and 8,887 requests/s, against 8,736 in the old version's one run.

Designs that send before the sync would save up to 0.5 ms. None was built:

| Design | Why not |
|---|---|
| Write, send, and sync before the response | It survives a crash of the process. After a power loss, a sent request has no key, and a repeat executes again |
| The same, and recover the lost keys from the cluster | Replicas would have to store a key per reply, list a session's replies, and fence the requests in flight. An evicted session would make every new key's outcome unknown for the whole retention |
| Sync only for writes | It is safe, but helps only the calls that need no key, which are the ones that the benchmark sends |

So the target is met by 0.05 to 0.2 ms on a disk whose sync takes 0.3 ms, and would be missed on a slower one.

## Python

Each blocking call created a socket pair, spawned a task, polled the socket and closed it. Now the calling thread waits on
the client's own channel. Timers in that version gave these medians with 20 threads: 51 µs to construct the operation,
55 µs to encode it, 71 µs to sign, 122 µs of CPU in the native call, and 104 µs to decode. The replies of one block arrive
together, so each also waits for the interpreter's lock while the others are decoded. The second change shortens that part.

| Version | Blocking | asyncio |
|---|---|---|
| Socket pair | 0.94, 1.11, 1.08 | 0.50, 0.63, 0.65 |
| Direct wake-up | 0.81, 1.04 | 0.55, 0.72 |
| **Also the reply's JSON is written without the lock, and parsed by `raw_decode`** | 0.75, 0.89, 0.81 | 0.57, 0.61, 0.45 |

The blocking figure includes contention with the asyncio callers, which share its process.

## After deadlines and replicated keys

One run of `python/measure_overhead.sh` with a debug build, on a 32-core machine that other builds kept busy. It shows the
order of the interfaces, and is no figure for the documentation.

| Route | p50 | Requests/s |
|---|---|---|
| Rust | 15.1 ms | 9,240 |
| Gateway; with a key | 15.7; 16.2 ms | 7,830; 7,720 |
| Python asyncio; blocking | 16.9; 17.2 ms | 6,380 |
| Python with `program` | | 1,740 |
| `selex call` | 79 ms | |

The last two are the largest gaps, and are open. The codec takes two synchronous round trips per call.

## The start of `selex call`

`strace` showed 60 ms of CPU time between connecting and the first TLS message, and `perf` put it in AWS-LC's CPU jitter entropy
source, which tests itself once per process. `AWS_LC_SYS_NO_JITTER_ENTROPY=1` at build time makes AWS-LC take its seed from the
operating system instead. Medians of 15 calls, in three alternating runs of a debug build on a busy machine: 101, 80 and 88 ms
without it; 39, 36 and 28 ms with it. It is not set: it changes the source of TLS's randomness, and has had no review.
