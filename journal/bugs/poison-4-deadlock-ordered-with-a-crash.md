# poison-4: a deadlock that is ordered together with a crash needs `--force`

**Found by** a model tester (poison).

**Symptom.** With embedded workers, one client sent a blocking and a crashing request together. The first had no outcome, and checkpoints stopped, until `selex abort --force`.

**Cause.** The crash ends a coordinator before `abort-votes` lists the other request. The next process cannot know that it is unanswered, and a deadlock is never reproducible.

**Fix.** The thread that ends the process first sets a flag and waits. The coordinator then blocks for good, after it has saved its unanswered requests and the sequence number
from which it has seen none. The next process takes no result of those until the disk no longer says so. A second crash during the wait records nothing, since the first may have caused it.

A record by the crash handler alone would cover only the replicas that had started the task. A kill or a power loss still leaves no list, which belongs to [K17](K17-hang-while-a-replica-is-down.md).

**Test.** `request_that_hangs_is_aborted_although_it_is_ordered_with_a_crash` (replica). `blocked_request_that_is_ordered_around_a_crash_of_the_service_is_aborted`,
`request_that_was_answered_before_a_crash_of_the_service_is_not_aborted`, and the random runs with aborts (simulator).

**Cost.** A crashed process with an embedded worker ends one write later, or after 2 s if the crash blocks its coordinator. The next process writes the file once more before its first result.
