# titles-1: a deadlock during an overruled replica's restart needed `--force`

**Found by** a model review of the fix of [poison-4](poison-4-deadlock-ordered-with-a-crash.md).

**Symptom.** In the simulator, a blocking request that was ordered while an overruled replica restarted got no outcome.

**Cause.** `Action::Restart` ended the process without saving its unanswered requests.

**Fix.** `Action::SaveFinalAbortVotes` precedes it. The discarded result was never taken, so the state is as true as after a crash of the service.

**Test.** `blocked_request_that_is_ordered_while_an_overruled_replica_restarts_is_aborted` (simulator).

**Cost.** One write before that restart.
