# poison-2: a correct request was aborted because it ran during another's crash

**Found by** a model tester (poison).

**Symptom.** With separate workers, one client's request crashed on a thread of the service, and another client's correct reads were rejected as `Aborted`.

**Cause.** Such a crash records `Ended` for every running task. A worker refused any task with a record, so its coordinator voted at once that the
request was unanswered. If the two had overlapped on all replicas, these votes aborted it before the exclusive retry.

**Fix.** A worker does not refuse a task whose only record is one `Ended`. It executes it alone, and refuses it only if that ends a process too.
Withholding the vote in the coordinator would not suffice: the next crash can discard the result of a successful retry, whose record would then cause a vote.

**Tests.** `request_that_runs_during_a_crash_on_another_thread_is_not_aborted` (service_faults), and
`task_is_refused_after_an_unattributed_crash_only_if_its_exclusive_execution_ends_too`.

**Cost.** After such a crash, or a lack of memory, each worker ends once more before the abort.
