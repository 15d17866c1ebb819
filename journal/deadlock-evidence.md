# Evidence of a deadlock

**Problem.** A deadlock while a replica was down stopped checkpoints until an administrator acted ([K17](bugs/K17-hang-while-a-replica-is-down.md)).
[The argument](ordered-aborts.md#what-cannot-be-safe) that no rule is safe assumes that a replica cannot tell a deadlock from a stall. Its kernel can.

| Option | Verdict |
|---|---|
| Clients wait for 2f + 1 replies, so that every abort quorum has a correct replica that answered | It adds a round of receipts to every call. Not built |
| Checkpoints that carry unfinished requests | The request and its objects would still wait for ever. It changes state sync, archives and restores. Not built |
| Count all time in an interruptible sleep, like CPU time | A write to a full pipe sleeps like that too, and so does a join of a thread that lacks a core |
| **The thread waits in `futex` without a timeout, and one scan finds all other threads in an interruptible sleep** | Chosen |

The watchdog checks this only when an execution has exceeded its limit on elapsed time, for up to 1 s. It then records what a crash on another thread does.
So no message, vote or file has changed, and replicas of release 0.5 count these votes.

## Why the abort contradicts no result

It needs 2f + 1 votes with reproducible failures, so f + 1 correct replicas have each seen two. The rule for those is unchanged: a deterministic service that fails there never returns.

| The thread could wait for | Why that is no evidence |
|---|---|
| A core, or a cgroup's quota | It is runnable, and not in `futex` |
| A disk or swapped memory | It is in an uninterruptible sleep |
| A timer, a pipe or a socket | That is another system call, or has a timeout |
| A thread in the first two rows, such as a helper or the holder of the allocator's lock | That thread is not in an interruptible sleep |
| A lock that another request holds | Both count as running, so neither is blamed. Each is then executed alone |
| The end of a pause of the process | The watchdog is paused too, and counts the pause as one interval |

Two cases remain, and both break the manual's rules for a service: a helper thread that itself waits for a timer or for I/O, and helpers that compute for over 20 s and hand work over during the scan.
Either must recur in two executions on each of f + 1 correct replicas. Even then, a replica with the request's fingerprint does not vote.

If `/proc` is unreadable, or some thread is runnable in each of 100 scans, the timeout counts as before, and the next retry checks again. The tests have no load beside the deadlock, so that case is not measured.
