# record10-2: after a restart, status said "Serving" while an ordered request stayed unfinished

**Found by** a model tester of the core, with a service that deadlocks.

**Symptom.** A request stayed open, as in [K17](K17-hang-while-a-replica-is-down.md), and the coordinators restarted. `selex status` printed its age of 71 s, then "Serving", and exited with 0.

**Cause.** Only requests that this process had received could be overdue. Those from the log are excluded, since they are old after every start.

**Fix.** Any request is also overdue once it has been the oldest unfinished one in this process for 10 s. A replay that advances never has such a request.

**Test.** `request_that_stays_unfinished_after_a_restart_is_a_partial_outage` (sim) fails without the fix. The tester's script passes with real processes.

**What remained.** The 10 s began again at each start: [fixes9-2](fixes9-2-status-after-each-restart.md).
