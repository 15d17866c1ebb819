# record10-1: a request that gets its process killed is not aborted automatically

**Found by** a model tester of the core, with a service that raises SIGKILL. **Open.**

**Symptom.** With embedded workers and no other fault, all replicas restart at growing intervals, and checkpoints stop until `selex abort --force`. With separate workers, the request is aborted in about 10 s.

**Cause.** The kill ends the coordinator before it has listed the request as unanswered, which takes up to 2 s. A kill is [no evidence](execution-4-unrecorded-crash.md) against the service either.
A later kill finds the request listed, and the abort is automatic: `request_that_gets_each_process_killed_after_its_listing_is_aborted` (sim).

## A failed attempt: kills as evidence

`AttemptHistory::add_record` counted each `Ended` of an exclusive execution as a failure of the service, so that 2f + 1 votes sufficed. The killing request was then aborted in the simulator.
But so was an accepted write, when all replicas were killed after its reply and in each repeat, as a lack of memory on all machines would do. The oracle reported `Ok` and `Aborted` for one request.
The change was undone, and that test stays: `kills_in_each_execution_do_not_abort_an_accepted_request`.

The two scenarios leave the same disks and the same messages. So no rule over today's records can abort the first and spare the second, as in [K17](K17-hang-while-a-replica-is-down.md#why-no-quorum-of-promises-is-safe). A fix must write something more:

| Option | Verdict |
|---|---|
| Sync a record before each reply | Safe, but it [doubled the latency](leads-5-new-request-after-start.md) |
| Write the answered requests without a sync, and trust that file only within the same boot | It may be safe, since a kill keeps the page cache. But every result would wait for a write that can block on the file system's journal, and a failed writeback or a restored snapshot would silently make an answered request unanswered. Not built |
| List the open requests when the process's memory grows fast | Safe, since a listing always is. But it is a race with the allocation, and misses a kill by another process. Not built |

**Tests.** `request_that_gets_its_process_killed_is_reported_and_can_be_aborted` checks the remedy with real processes. The simulator blames a task at its first kill, where a real worker needs three.

**Expected to fail:** `request_that_gets_each_process_killed_at_once_is_aborted`.
