# poison-4: a deadlock that is ordered together with a crash needs `--force`

**Found by** a model tester (poison).

**Symptom.** With embedded workers, one client sent a blocking and a crashing request together. The first had no outcome, and checkpoints stopped, until `selex abort --force`.

**Cause.** The crash ends a coordinator before `abort-votes` lists the other request. The next process cannot know that it is unanswered, and a deadlock is never reproducible.

**Not fixed.** A record by the crash handler would cover only the replicas that had started the task. A complete fix must save the unanswered requests of a coordinator that crashes.

**Test.** `blocked_request_that_is_ordered_just_before_a_restart_is_aborted` (simulator) is expected to fail.
