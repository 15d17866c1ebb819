# Ordering the usual request without the pool

## The problem

The ordering half's thread took 8.3 µs per request on the [measuring machine](request-path-second-figures.md), so a cluster ended near 120,000 requests/s. The goal was 3 µs, on the leader too.
Two rounds of prefetches had left a flat profile.

`measure_coordinator` now runs four replicas with forwarded batches, subscriptions, keys and trade tables at 200,000 requests/s, with each ordering half on its own thread.
Its profile showed why trims fail: a lookup in a table of 3,000 entries took 140 to 270 ns, since nothing stays in the cache between two batches. The cost is the number of distinct cache lines.
By my count there were about 140 per request, in four passes. Reading the requests themselves in order took only about 70 ns per pass.

## Options

µs per request in that program, on a machine shared with compilers (load averages of 60 to 140). The tracking half, which was the same throughout, shows the noise. About 0.7 µs of each figure are first touches of pages.

| Design | Leader | Followers | Tracking |
|---|---|---|---|
| 1. Immutable batches that the verifier's thread completes, votes without decoding, and a pool that assigns tags only to requests that wait | 10.0, 8.0 | 7.1 to 8.0 | 3.6 to 4.1 |
| 2. Also no pool for the usual request, a bound in place of the tables of chains, and a table of versions with linear probing | 4.7 | 4.2 to 4.5 | 3.7 to 4.1 |
| 3. Also a hot-first layout of a request, and further prefetches | 5.3 | 4.5 to 5.0 | 4.0 to 4.4 |

**A wrong guess.** I had estimated 10 to 20 ns per hash table operation, and so built design 1 first. It kept an entry per request in a slab and two indexes, which with the session lookup were 2 µs of a follower.
The chains and the other sums by key were 1.3 µs, and the leader's second session lookup, without a prefetch, over 1 µs. These shares come from the profile; the parts of design 2 were not timed one by one. Design 3 shows no gain beyond the noise.

## Whole processes

87e3f8b4 against a8324328, which also has other changes to verification, tracking and the client. Three alternating runs on the measuring machine, under `perf record`, with an eighth of the replies checked and no violation.

```sh
benchmarks/request_path.py coordinator --rates 50000 --duration-s 4 --seed 90417 --shard 0/8 --set=state.portfolio_count=100000
```

| | 87e3f8b4 | a8324328 |
|---|---|---|
| Ordering thread, µs per request | 11.1, 7.7, 7.9 | 6.7, 6.7, 6.7 |
| of which in the kernel | 10 to 12% | 17 to 20% |
| Whole coordinator, µs per request | 92.7, 63.6, 65.6 | 63.4, 64.6, 64.7 |
| p99, ms | 2,491, 146, 99 | 90, 70, 56 |
| Stolen time, s | 47, 0.7, 0.7 | 10, 1.7, 0.7 |

**The gain is 14%, and the goal of 3 µs is missed by far.** No replica's thread differed from the mean by over 5%. The pool and the chains have left the profile, but wake-ups now take about 1.2 µs, and no other function has 5%.
I infer that at this rate the batches are so short that costs per round dominate, which the in-process program does not have. I did not measure their lengths, nor a higher rate, nor the in-process program of 87e3f8b4 under the same load.

## The design

| Part | What it replaces | Why it is safe |
|---|---|---|
| A `PlannedBatch` has each request's encoding, its plan as the stable checkpoint resolves it, and the roles that may send it | An allocation per request, a copy for each keyed one, a second encoding, and a call of `Service::authorize` | The order resolves the plan again and compares. The roles must equal the registry's |
| One entry per session, with an anti-replay window of request numbers | Lookups in the registry, the session, the pool and the subscriptions | An outdated entry only admits a request that the order skips. A proposer still classifies each request, or a faulty client could make voters reject its block as padding |
| An array of *arrivals* | The pool's entry, indexes, fair tag and timer | It admits only what no limit could refuse. Any exception [but a poll or a repeat](rig.md#the-third-question) first moves the session's arrivals to the pool, in order, where the earlier code handles them |
| Voters find a request by its offset in a batch | Decoding and hashing each block | They compare the bytes, and decode whatever differs |
| The sum of each block's longest chain, over 4,096 hashed slots | The tables of chains and of tables' writes | It is an upper bound. At 20 ms, or when a limit is below it, all writes enter those tables |

A proposer takes arrivals in their order if all fit, or while no client exceeds its burst, where the fair order was the same. Otherwise only the sessions beyond their burst move to the pool, and the other arrivals
pass them. If even those do not fit, all move. I first let the heavy client go first and reserved space for the arrivals, which more than doubled their p99 in the simulator: the order within a block matters.
A request that retains a batch of over four times the size of its run is copied, so refused requests cannot multiply the memory of ordered ones.

**Behaviour that changed.** A waiting request of the pool now precedes the arrivals in a block that has space for both. A chain under 10 ms has no measured speed.
A block is not predicted if under a 32nd of its requests are long enough to gain.

**Not built.** A separate array of compact descriptors: the sequential reads that it would shorten were 5% of the time. A follower without any work per request before the final block: the rule on padding and the limits per client need one look at each request.
A thread for admission: it would need a copy of the sessions, and would leave the largest part, applying a block, unchanged.

## Related changes

- The proposer's and the repeats' windows use `RoundTripEstimator` in place of their [own estimator](bugs/drain-1-lost-objects-after-a-longer-round-trip.md). It may rise only while the window is minimal. The scenarios of slow and long links pass; real links were not tried.
- A request that expires in the pool passes its position to the last one of its lane, and is not charged. That is attempt E of [K18](bugs/K18-client-at-its-reply-quota.md), whose expected failure now passes. The load test was not repeated.
- The simulator can delay batches after they are built, per shard, so that they overtake each other, blocks and checkpoints.

## What to do next

1. Count the thread's rounds and the batches' lengths, and measure at 150,000 requests/s on separate machines. If the costs per round do not shrink there, limit its wake-ups as `coalescing` does for a shared thread, and move the encoding and compression of its own batches to another thread.
2. **An overload by many clients still takes the pool,** at about the earlier cost plus a copy. It starts when the queue exceeds an eighth of a request's lifetime. Refusing in the fast path would keep a cluster at its capacity then.
3. Applying a request is now about half of the time in the in-process program: a record behind a hash table and an `Arc`, its session, its replies, and three atomic operations. Records in one array, with the latest session inline, would save two dependent misses, but a checkpoint would then copy all changed records at once.
4. Each reply's slot is allocated on this thread, and usually freed here too.
