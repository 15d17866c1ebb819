# execution-4: a crash on another thread, or `_exit`, restarted all replicas without end

**Found by** a model tester (execution).

**Symptom.** 190 exits in 75 s. No log named the request, and `selex abort` refused.

**Cause.** The handlers knew only the crashing thread's own task, and `_exit` runs no handler.

**Fix.** A crash on a thread without a task is recorded for the running tasks. It is evidence only if one was running, and their retries run alone. The binary replaces `_exit` and `_Exit`.
For all other ends, such as a kill for lack of memory, repeated executions are noted in a file. That reports the request and lets `--force` abort it. It is no evidence, because
it cannot be told from a supervisor that kills a stalled process. A shared mapping for all executions was rejected: a store to it can wait for the file system's journal.

**Test.** `crash_on_another_thread_an_immediate_exit_and_a_huge_allocation_are_aborted`, `request_that_gets_its_process_killed_is_reported_and_can_be_aborted` (replica).

**Cost.** A shared lock per execution, and two unsynced writes per repeated execution.
