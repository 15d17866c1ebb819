# Threads of a coordinator's process

Problem: a 3-core replica can spend about 0.25 core on everything but execution, while a dedicated 8-core coordinator
must check 100,000 signatures a second. One design should serve both.

## Who owns the state machine

Considered and not built: a mutex around the state machine, taken by each connection's task. It needs no queues, but
with several threads it moves the state between caches, blocks runtime threads, and gives agreement no priority.

Chosen: one task owns it and reads four queues (agreement, peers, workers, clients) in bounded rounds. With one thread,
every hand-off is a push on the runtime's local queue. With several, the task runs in `block_on`, so it keeps a thread.

Measured with `perf` on one replica's protocol thread, 10 unpinned replicas at 1,700 requests/s and 115 blocks/s, on a
busy machine (one 4 s sample, in cores): kernel 0.22, of which 0.076 zeroed new pages; signatures 0.13; allocator 0.04;
agreement 0.035; tokio 0.035; coordinator 0.02; TLS 0.02; this driver 0.005; all of it 0.61. So the queues cost little,
and the budget is missed because of the block rate, wake-ups and memory growth.

## When signatures are checked

A 2 ms batching timer would add 500 wake-ups a second for batches of 3. Requests wait instead until a proposal, a vote,
the 10 ms tick or a batch of 64, which needs no timer. Only the leader reports unverified requests to agreement as work:
a follower that did would suspect the leader over requests that are invalid. The timer was not built or measured.

## Where they are checked with several threads

First attempt: as tasks of the runtime. Up to 110 batches could then queue in front of agreement and the links. At
20,000 requests/s on a busy machine, 4 replicas made 3 blocks/s. They now run on a separate pool. The machine was too
busy to measure what this gains by itself.

## Idle priority

Unpinned replicas beside compilers (load average 85 on 32 cores) got 0.04 core of execution each under `SCHED_IDLE`, and
accepted 253 of 1,700 requests/s. The supervisor therefore turns idle priority off for processes that it does not pin.
With it off, at load average 30 to 50, the same run accepted all 1,700.

Idle priority was later dropped altogether: with other processes busy on all cores, a cluster answered 2 of 800 requests. Options:

| Option | Result |
|---|---|
| Leave `SCHED_IDLE` when a watchdog sees starvation | Not built. An unprivileged thread cannot leave it under the default `RLIMIT_NICE`, and a second pool would not free the executions that the first holds |
| Raise the protocol threads instead | Needs a privilege |
| `SCHED_BATCH`, 5 nice levels lower, a slice of 4 ms | **Chosen.** A third of a normal thread's weight. From Linux 6.12 a waking thread with the default, shorter slice preempts it |

With a busy loop on every core, four replicas of one core each now accepted 65 requests/s and answered all 819; execution got 0.16 core (one run, on a busy machine).

Execution threads are no longer pinned. Pinning only corrected the kernel's habit of taking a core with a `SCHED_IDLE` thread for idle.

On an otherwise idle 32-core machine, idle priority would gain about 1.5 ms of p50 and 4 ms of p99. It is not used, because it starves.
These are three runs each of `peak` with 5,000 portfolios, for 4, 6 and 6 s at loads 0.3, 0.7 and 0.97, with a quarter of the replies checked:

| Variant | p50 at load 0.7, ms | p99 at load 0.7, ms | Saturated, requests/s |
|---|---|---|---|
| Release 0.1 | 25.8, 26.1, 25.5 | 38, 41, 39 | 1,637, 1,645, 1,647 |
| 5 nice levels lower, not pinned (chosen) | 24.1, 23.5, 23.8 | 41, 39, 40 | 1,629, 1,629, 1,644 |
| `SCHED_IDLE`, pinned | 22.7, 21.9, 22.2 | 36, 35, 36 | 1,638, 1,645, 1,636 |
| 5 nice levels lower, pinned | 24.0, 24.1, 23.2 | 39, 39, 40 | 1,612, 1,643, 1,615 |
| The chosen one, without proposals ahead of notarization | 24.6, 25.0, 23.7 | 41, 49, 39 | 1,635, 1,636, 1,659 |

At load 0.3, the p50 was 13.4, 13.4 and 13.6 ms for release 0.1, and 12.0, 12.1 and 11.8 ms for the chosen variant.

## A replica without a checkpoint

Agreement starts only after the state sync. Starting it earlier would deliver blocks that the coordinator must ignore,
and agreement delivers no block twice. A replacement replica would also lack the membership of height 0.

## A dedicated coordinator

One run of 4 replicas with 4 protocol threads and a separate worker each, at 10,000 requests/s of 1 KB objects, unpinned
at load average 52 on 32 cores: per replica, the driver's thread used 0.44 core, the runtime 0.34 (with the worker's) and
signature checks 0.30. That is 44 µs per request on the driver's thread, against the 10 µs that 100,000 requests/s
allow. The run had about one escalation per request, so it overstates the cost on idle machines.
