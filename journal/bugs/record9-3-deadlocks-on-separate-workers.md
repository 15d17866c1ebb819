# record9-3: simultaneous deadlocks on separate workers stay unaborted for minutes

**Found by** a model tester of crashing and hanging requests, with a service that really hangs.

**Symptom.** Four replicas with two workers each get six requests that deadlock. In three of four runs, 0, 1 or 5 were aborted after 450 s, and checkpoints had stopped. One after the other, all took 280 s.

**Cause.** By reading: an abort needs the votes of all replicas at once, and a replica does not vote while it retries. `select_phase` ends no retry when the announced evidence has a quorum, and the limits double as in [record9-2](record9-2-endless-loops-erase-each-others-evidence.md).

**Open.** A fix would stop the retry at that quorum. `selex abort` was not tried as a remedy.

**Expected to fail:** `simultaneous_deadlocks_on_separate_workers_are_aborted` (sim), which tries up to 32 seeds. With two of eight, a request was still open after 450 s. The control takes 244 s.
