# execution-2: a second blocked request was never aborted

**Found by** a model tester (execution).

**Symptom.** Of two requests that deadlocked 3 s apart, the second ended all replicas again and again.

**Cause.** The first one's timeout ended every process, so the second counted as possibly answered from then on.

**Fix.** The coordinator lists its unanswered requests on disk after 1 s, so the next process knows them. See [the design](../ordered-aborts.md).

**Test.** `second_blocked_request_is_aborted_after_the_first_has_ended_all_processes` (sim).

**Cost.** A second deadlock that is ordered during the restarts, or up to 2 s before them, still needs `selex abort --force`.
