# fixes9-2: status said "Serving" for 10 s after each restart that an open request caused

**Found by** a model tester of the fix of [record10-2](record10-2-status-hides-a-replayed-request.md).

**Symptom.** With embedded workers and a request that kept ending the processes, 13 of 35 samples of `selex status` said "Serving" and exited with 0.

**Cause.** A request from the log became overdue only after 10 s in the present process.

**Fix.** A request that has ended an earlier process counts from its block's time, like one that a client has sent to this process.

**Test.** `request_that_keeps_ending_the_processes_is_overdue_soon_after_each_restart` (sim) fails without the fix. The tester's script now gives 0 of 35 samples.

**What remains.** A process learns of the interruption only once it has given the request to a worker.
