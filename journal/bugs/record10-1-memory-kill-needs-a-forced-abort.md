# record10-1: a request that gets its process killed is not aborted automatically

**Found by** a model tester of the core, with a service that raises SIGKILL. **Open.** No fix was built.

**Symptom.** With embedded workers and no other fault, all replicas restart at growing intervals, and checkpoints stop until `selex abort --force`. With separate workers, the request is aborted in about 10 s.

**Cause.** The kill ends the coordinator before it has listed the request as unanswered. A kill is [no evidence](execution-4-unrecorded-crash.md) against the service either.

**Why no rule is safe.** The executors have the same disks as after a reply that a kill has followed, and a lack of memory on all machines can repeat such kills. This is the second case of [K17](K17-hang-while-a-replica-is-down.md#why-no-quorum-of-promises-is-safe).

**Tests.** `request_that_gets_its_process_killed_is_reported_and_can_be_aborted` checks the remedy. K17's `blocked_request_that_is_ordered_just_before_a_restart_is_aborted` is the expected failure for the cause.
