# poison-1: a burst of crashing requests stopped checkpoints for over 10 minutes

**Found by** a model tester (poison).

**Symptom.** With embedded workers, 7 of 40 concurrent crashing requests were aborted after 480 s. One after the other, all took 147 s.

**Cause.** A worker recorded `Retried` when it queued a retry. Many were queued together, and the first ended the process. The others then counted as retries that may
have returned, which reset their failure counts and doubled their votes' duration. Each restart also began a vote again that had no evidence, and that no quorum would count.

**Fix.** The execution thread syncs `Retried` just before it calls the service, so the record still precedes every result. The running process counts the retry from when it is queued.
After a first crash that gives no evidence, the coordinator retries without a vote. It does so only once, so `selex abort --force` still finds votes.

**Tests.** `retry_is_recorded_only_when_its_execution_starts`, and `first_crash_of_a_repeated_request_is_retried_without_a_vote` (simulator).
The tester's burst ended after 226 s, in one run on a busy machine.

**Cost.** Each request of a burst still restarts each replica twice, and no checkpoint becomes stable meanwhile. A worker that cannot append the record ends with SIGABRT, not with status 1.
