# commands-7: `selex up` failed once a worker's directory had been moved

**Found by** a model tester, as an untried lead.

**Symptom.** After `add-worker` and the move that it advises, `up` exited with `cannot open .../process.log`.

**Cause.** It started every worker that `replica.toml` authorizes.

**Fix.** It skips one whose directory is absent, and says so.

**Test.** `cluster_starts_without_a_worker_that_was_moved_to_its_machine`.
