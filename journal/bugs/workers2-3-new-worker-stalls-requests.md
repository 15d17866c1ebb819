# workers2-3 and workers2-6: tasks went to a worker that could not execute them, or to none

**Found by:** A model tester (workers2).

**Symptom:** workers2-3: after each replica had gained a worker, half of the portfolios waited for the whole transfer of the risk arrays. workers2-6: once a drained worker's
only sibling had died, a hot account stalled for 8 to 11 s.

**Cause:** The workers that take tasks were those that are not draining, even if they lacked a dataset or there was none.

**Fix:** They are those that have the datasets, and of them, those that are not draining. A condition that no worker meets is dropped. Tasks that already wait for a dataset
move once a sibling reports it. Status says that a draining worker without a sibling must keep running.

**Test:** `added_workers_get_no_task_before_they_have_the_version` and `tasks_move_to_the_first_worker_that_reports_the_version` in the simulator, and
`draining_worker_without_a_successor_takes_every_kind_of_task` in tracker/loads.rs.

**Cost:** Until a new worker has the datasets, its siblings fetch its buckets' objects from it.
