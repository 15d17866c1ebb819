# execution-1: a hang was never aborted with several workers

**Found by** a model tester (execution).

**Symptom.** With two workers per replica, a hang was retried without end. `selex abort` killed 446 workers in 45 s, and decided nothing.

**Cause.** The coordinator paused only once per process. Later it gave the request to a sibling as soon as a worker ended, so it was never idle, as a promise requires.

**Fix.** The end of each retry is followed by a vote, which is renewed while the others are still retrying. The command interrupts a retry once. See [the design](../ordered-aborts.md).

**Test.** `hang_is_aborted_with_two_workers_although_one_replica_times_out_later` (sim).

**Cost.** That of the design.
