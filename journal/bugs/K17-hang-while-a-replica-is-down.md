# K17, K41: a deadlock is not aborted while a replica is down, and a forced abort can undo a result

**Found by** a model review, and listed in the manual as a limit.

**Symptom.** Checkpoints stopped until an administrator ran `selex abort`. If a replica was killed just after the request was ordered, that needs `--force`, which can undo an accepted result (K41).

**Cause.** Every hang needed statements from all replicas, also one that had exceeded the limit on CPU time.

**Fix.** Exceeding that limit twice is evidence like a crash, so 2f + 1 votes suffice. A request that blocks without using CPU time still needs the command:
[no automatic rule can be safe](../ordered-aborts.md#what-cannot-be-safe).

**Test.** `endless_loop_is_aborted_while_a_replica_is_down` (sim).

**Cost.** The abort takes about 35 s.

A replica that is killed or loses power just after the request was ordered cannot vouch for it either: nothing is written before a reply, so its disk is the same whether or not it has answered. Against a power loss, only a sync before every reply would help.

**Expected to fail:** `blocked_request_is_aborted_while_a_replica_is_down`, `blocked_request_that_is_ordered_just_before_a_restart_is_aborted`.

## A reverted attempt: thread states as evidence

Commit 5ea7d706 has the code, its tests and its argument. After a timeout, the watchdog read `/proc`. If the execution waited in `futex` without a timeout, and all other threads were in an interruptible sleep,
it recorded the timeout like a crash, so 2f + 1 votes sufficed. With real processes, a deadlock was then aborted in about 70 s while a replica was down, and also after a power loss.

It was reverted, because a model tester of that commit found two regressions:

- [losses-1](losses-1-paused-log-reader-aborts-an-accepted-write.md): an accepted write was aborted without any faulty replica. A thread that holds a lock while it writes to a full pipe is asleep too.
- [losses-2](losses-2-deadlock-retry-stops-other-calls.md): the retry of a deadlock stopped other clients' calls for about 49 s.

The tester suggested requiring each other thread to be in `futex`, `epoll_wait` or a known sleep of selex's own, by `/proc/self/task/N/syscall`. That was not built. It would exclude this trigger,
but thread states cannot prove a deadlock: a lock's holder can also wait in those calls for a timer or for another process. It would not fix losses-2 either.

| Other option | Verdict |
|---|---|
| Clients wait for 2f + 1 replies, so that every abort quorum has a correct replica that answered | It adds a round of receipts to every call. Not built |
| Checkpoints that carry unfinished requests | The request and its objects would still wait for ever. It changes state sync, archives and restores. Not built |
| Count all time in an interruptible sleep, like CPU time | A write to a full pipe sleeps like that too, and so does a join of a thread that lacks a core |
