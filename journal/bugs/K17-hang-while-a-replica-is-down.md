# K17: a deadlock is not aborted while a replica is down

**Found by** a model review, and listed in the manual as a limit.

**Symptom.** Checkpoints stopped until an administrator ran `selex abort`. If a replica was killed just after the request was ordered, that needs `--force`, which could undo an accepted result ([K41](K41-forced-abort-overrules-a-correct-replica.md)).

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

## A failed attempt: durable promises of 2f + 1 replicas

A vote already is a synced promise to take no result. The attempt let 2f + 1 such promises abort a request that none of the voters had answered.
It aborted an accepted write in `promises_of_all_other_replicas_do_not_abort_the_result_of_an_isolated_one`, with one liar and two stalled replicas. The test stays.

## Why no quorum of promises is safe

A client accepts f + 1 replies, and f can be from liars, who also promise. So one correct replica X that has not promised is enough for a result, and every safe quorum includes X.
A quorum without X is safe only if the others can tell that X has not answered. That takes one of these:

| Assumption | Why it does not hold |
|---|---|
| The others can tell a deadlock from a stall | Both are an execution that has not returned yet. losses-1 is such a stall |
| The others can tell that X is down, and not cut off | They get the same messages. `selex abort` is an administrator's statement of that |
| X replies only after 2f + 1 replicas have stored that a result exists | It would hold, also across a power loss. But each call then waits for two more one-way messages and a sync. The sync alone [doubled the latency](leads-5-new-request-after-start.md) |

So the last row is the only automatic fix, and every call would pay for it. It was not built. A service that deadlocks on a request fails on all replicas, and a build that returns ends the stop without any abort.
