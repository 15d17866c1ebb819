# The worker

The budget: a replica has 3 cores and executes about 700 requests/s of 4 ms, or 8,000/s of 0.1 ms. All of the worker's
other work should take about 0.05 core. Every figure here is CPU time on a 32-core virtual machine that other jobs
loaded at the same time (load average 5 to 60), so the figures are noisy and no latency was measured.

## Decisions that were not measured against an alternative

| Problem | Choice | Rejected |
|---|---|---|
| A `SCHED_IDLE` thread may be preempted while it holds a lock | Results return through one wait-free ring per thread and an eventfd | A Tokio channel or waker takes the scheduler's lock, and a lock-free multi-producer queue spins on a preempted producer |
| Threads must not idle, and the oldest task must run first | The state machine queues one extra task per three threads, or 1.5 ms of short tasks per thread | Handing over every ready task loses the order and `Cancel` |
| A wake-up per 0.1 ms execution | A thread defers its signal by up to 0.5 ms of estimated work | A timer, which costs wake-ups of its own |
| The hedge timeout | 3 times the median over replicas of their smoothed latency, at least 15 ms, doubled per timeout | One smoothed latency for all sources, which a trickling replica could raise |
| A version whose producer is queued on this worker | Wait for it, and fetch if it is canceled | Fetching does the work twice |
| Unavailable entries fill the hold window | They move to the back of their lane after a failed round | Not counting them makes the window unbounded in a partition |
| Startup repair lists 800,000 entries | Plain queues, filtered against superseded versions when an entry starts | An index of all entries |
| The cache | `quick_cache`, newest version per object; a second one for shared objects; repair and serving bypass it | One entry per version counts shared pages many times |

## The driver alone

Two workers in one process on 3 cores, release build, one run each. CPU time includes the test's side of the channels.

| Work | Result |
|---|---|
| 700 tasks/s of 4 ms | 0.026 core outside the execution threads and the disk threads |
| 8,000 tasks/s of 0.1 ms | 0.066 core |
| Repair of 4,000 objects of 200 KB | 4.03 s, which is the rate limit; 3.3 s of CPU for both sides |
| Repair of 200,000 objects of 1 KB | 2.82 s; 5.4 s of CPU for both sides |
| The same with all present | 69 ms |

The scrubber, at 2 MB/s, took 0.037 core per worker on 1 KB objects, because that is 2,000 random reads a second. A
version now counts for at least 16 KB. The result was not measured again.

## Page faults

The first full-size run showed 0.75 ms of CPU per 200 KB load. Reading and hashing were the suspects, and that was wrong.
`perf` put 73% of the disk threads' time, and 70% of the worker's time on the protocol thread, in page faults: the kernel
zeroing huge pages, at their first touch in a virtual machine. The read took 13% of the disk threads' time and the hash 8%.
There were two causes: the cache grows into untouched memory, and mimalloc returns freed memory after 1 s, so response
buffers fault again.

The worker now touches the cache's memory in the background at startup, and the binary keeps freed memory for 5 minutes.
The first needs the second; the second was not measured alone. Below is one replica of ten, with 2,400 objects of 200 KB,
a 240 MB cache and 1,200 requests/s, in cores over 5 s, in the order of the runs. The machine could not keep up with the
load in any run. `MIMALLOC_PURGE_DELAY=1000` undoes both changes.

| Purge delay | Page faults, all threads | Worker on the protocol thread | Disk reads |
|---|---|---|---|
| 1 s | 0.086 | 0.065 | 0.035 |
| 5 min | 0.001 | 0.018 | 0.014 |
| 1 s | 0.070 | 0.041 | 0.041 |
| 5 min | 0.106 | 0.097 | 0.053 |
| 5 min | 0.042 | 0.061 | 0.027 |

The result is inconclusive: one run lost all its faults, one half of them, and one none. In the last run, memory reached
304 MB within 2 s and then still grew by about 10 MB/s, so either that small state needs more than was touched, or the
allocator does not reuse all of it. The change stays because it adds no work to the request path. It needs a comparison
at full size on an idle machine.
