# Refills on a congested link

**Problem.** A wiped replica on a slow link [did not finish](bugs/record6-1-changed-pages-saturate-a-refill.md) if its pages changed faster than the link carried them,
and [fetched a multiple of its share](bugs/K27-stalled-repair.md). In the first test, the changed pages need an estimated 300 KB/s, and the link has 150. Only executing needs fewer bytes.

**Choice.**

1. *One window per source.* `SourceWindow` replaces the windows for copies and for the maintainer's lane, and two latency estimates. From a late response while checkpoints supersede the worker's
   acquisitions, every request to that source uses it: those of tasks, deltas and patches too. It follows one `RoundTripEstimator` for the worker's link.
2. *A congested replica executes only the writes of its own buckets.* If that holds for the sources of most replicas, the worker reports `Congested`. For 10 s, the heartbeat then declines tasks as during a drain.
   Each version that arrives starts a chain of local executions, after which its object needs no fetch. The earlier attempt A lacked the window, so those tasks' fetches filled the queue.
3. *One source per object during a refill.* A request for a copy goes to the source that is already sending the object. It times out only once a later request was answered promptly, or the link has delivered nothing for 2 s, or after 30 s.
4. Outdated copies for a standby wait while the worker is behind.
5. While a refill's copy is overdue, a copy that only a task needs waits once for 2 s, so that a stable checkpoint usually cancels the task. Unlike attempt D, which made calls fail, it delays no delta and applies only during a refill.

| Simulated | Before | Parts 1 to 3 |
|---|---|---|
| 90 writes/s at 200 and 150 KB/s | unfinished after 150 s with 2 of 4 seeds | 25 to 45 s with 3 of 3 seeds |
| Seven replicas, keyed writes, 800 KB/s: fetched MB with seeds 1 to 3 | 23, 18, 17 | 14, 13, 19 |

The second row's trace had no duplicate of a large object. The 19 MB included 4.7 MB of outdated copies, which led to part 4.
With it, four seeds fetched 1.33 to 1.49 times the share of 9.5 MB, and with part 5 too, 1.18 to 1.27. Nothing was measured on real processes.

| Seconds to refill under 90 writes/s, three seeds | 150 KB/s | 80 KB/s | 50 KB/s |
|---|---|---|---|
| All parts | 32 to 33 | 64 to 69 | 92 to 102 |
| Without part 2 | 44 to 51 | over 150 | 128, and twice over 150 |

**A wrong measure.** The test of K27 counted 1 MB for each maintained object, and omitted the shared one. The objects have 0.1 to 5.6 MB. It now sums their size classes, with the same limit of 1.5.

**What remains.** Until the congestion is known, after about 5 s, the replica gets tasks, and the first of them fetch objects outside its share.
A write that names objects of other maintainers too is still fetched. `Budget` stays, because it keeps background work from delaying requests by 10 ms on fast links, and also paces the disk.

**A bug that random seed 5523 then showed.** A write ahead of a checkpoint did not record its worker as a holder, so a temporary owner never deleted those versions. It now does.

**Cost.** During a refill, a silent source that is not yet suspected delays a copy by up to 2 s on an idle link, and up to 30 s on a busy and slow one.
