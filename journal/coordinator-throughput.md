# The coordinator's time per request

Problem: the coordinator's main thread limited the whole system. It took 24 µs per request on 8-core machines with ten replicas, and
14.8 µs on one 32-core machine with four. The profile was flat, and moving stateless work to other threads had gained 11%
([scaling.md](scaling.md)).

The cause is memory latency. A request touched dozens of cache lines, each found through the one before it. By source line, even
lookups in a table of 3,000 entries miss the cache. Each allocation is a miss too: 99% of the samples in the allocator's
fast path are at its load of the next free block, which another thread has usually freed.

## Method

`cargo run --release -p selex-protocol --example measure_coordinator` runs ten coordinators without I/O, with 2 million objects, 3,000
clients and 40,000 requests per simulated second, and reports each one's CPU time per request. It leaves out the driver and the test
for known requests before the signature check.

The machine was shared, and one binary gave from 3.9 to 7.9 µs depending on the other load. So the builds of each comparison ran at the same
time, and only the figures within a row compare. Each is the mean of the ten coordinators in one run.

## Each change

| Change | Before (µs) | After (µs) | Gain |
|---|---|---|---|
| Requests by value in chunks, short lists inline, a bitmap of open requests | 11.88 | 11.31 | 5% |
| Linked lanes in the pool instead of B-trees | 11.31 | 11.04 | 2% |
| Precomputed maintainers | 10.69 | 10.35 | 3% |
| Clients in a hash table, sessions and replies in sorted arrays | 10.35 | 9.61 | 7% |
| Prefetching sessions and tallies for groups of 32, and requests allocated by their connection | 9.36 | 7.71 | 18% |
| Prefetching object versions, acknowledged replies and history records | 8.79 | 8.18 | 7% |
| Ranking the pool only for a proposal, and 4-byte entries in its index | 8.18 | 7.66 | 6% |
| Decoding and hashing blocks in agreement's task | 6.90 | 6.24 | 10% |
| One batch for all workers' events, and fewer allocations per task | 6.24 | 5.86 | 6% |
| Prefetching pool entries and maintainers, and costs stored in the log (two runs) | 6.83, 6.93 | 6.73, 6.59 | 3% |
| All, with the other commits of that hour (two runs) | 11.68, 11.22 | 6.22, 6.18 | 46% |

Decoding blocks elsewhere only moves work. With one protocol thread it gains nothing.

The earlier attempt prefetched with ordinary loads, which block retirement, and through B-trees, whose next node is known only after a
search. `selex_types::prefetch` is the CPU's instruction, and the flat tables give it addresses early.

## The real process

Four replicas with one worker and six protocol threads each, 900,000 portfolios and 30,000 requests/s, on an otherwise idle machine. Each
figure is one run, and no check found a violation.

| Build | Main thread (µs per request) | Cores per replica | p50 (ms) |
|---|---|---|---|
| Start | 14.9, 14.8 | 2.87, 2.96 | 26.8, 30.3 |
| Through decoding in agreement's task | 10.7 | 2.70 | 26.0 |
| All but the last change, with the thread that prefaults the heap | 9.9 | 3.00 | 26.6 |
| All | 8.6 | 2.76 | 23.7 |

That is 42%, short of the goal of a half. The builds also have others' changes to the object tables, the selector and prefaulting; page faults had been 12 to
16% of the thread's profile. The last two rows include 0.14 core for prefaulting.

With 60,000/s offered, the third build accepted 54,300/s, and its main thread was busy half the time. The limit was elsewhere, and was not
identified; the load generator used two cores and sent up to 277 ms late (p99).

At 500 requests/s, latency is unchanged. With one protocol thread, p50 was 7.8 and 8.1 ms against 8.2 and 8.1 ms at the start, and p99 15.3
and 17.6 ms against 17.3 and 20.0 ms. With six, p50 was 8.8 ms for both.

## What failed, or was not kept

| Option | Result |
|---|---|
| Waking the driver's own thread at most every 0.5 ms | 11.4 against 10.7 µs in the real process, and as much time in context switches |
| Pinning the thread to a core | 6.4 µs for four pinned coordinators, and 6.0 µs for five unpinned ones in the same run |
| Thin link-time optimization | 8.04 and 7.38 against 7.86 and 7.51 µs |
| Fat link-time optimization with one codegen unit | 7.46 and 6.93 against the same, or 6%. A clean build took 17 CPU minutes. For that gain, build with `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. |

## What it costs

A sorted array moves up to half of a session's replies when a client uses request numbers out of order: at most 0.5 MB per request, at
the limit of the session window. The log keeps up to 255 discarded requests until their chunk is empty.

## What is left

- Allocation is about 13% of the thread: the result slot, sharing the reply's bytes, and a task's plan, inputs and payload.
- Context switches and wake-ups are about 13% at 30,000/s.
- Receipts are decoded four times on the connections' threads. Comparing them in their encoding would lower the total CPU time.
- The pool and the sessions are still on this thread. Admission reads the log and checkpoints read the sessions, so a split into two
  state machines needs messages in both directions. It was not tried.
