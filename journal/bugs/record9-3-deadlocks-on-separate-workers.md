# record9-3: simultaneous deadlocks on separate workers stay unaborted for minutes

**Found by** a model tester of crashing and hanging requests, with a service that really hangs.

**Symptom.** Four replicas with two workers each get six requests that deadlock. In three of four runs, 0, 1 or 5 were aborted after 450 s, and checkpoints had stopped. One after the other, all took 280 s.

**Cause.** By reading: an abort needs the votes of all replicas at once, and a replica does not vote while it retries. `select_phase` ends no retry when the announced evidence has a quorum, and the limits double as in [record9-2](record9-2-endless-loops-erase-each-others-evidence.md).

**Fix.** That of record9-2: a timeout no longer ends the retries of other requests, so the replicas' limits stay close enough for their votes to overlap.

Stopping a retry once the announced evidence has a quorum was not built. A liar could announce evidence during each retry, and so keep a slow request from ever finishing.

**Test.** `simultaneous_deadlocks_on_separate_workers_are_aborted` (sim), with 32 seeds. With twelve seeds, six deadlocks on two workers took 151 to 202 s, against 244 s one after the other.
With real processes they took 135 s, and had not finished after 600 s with a watchdog that ended the process at the first timeout. That is one run each.

**What remains.** A request first times out on each worker of a replica, and the interruption of one request still ends the retries of others on its worker. Twelve deadlocks on three workers took 176 to 657 s.
`twelve_deadlocks_on_three_workers_are_aborted_within_2_minutes` is the expected failure. With twelve threads per worker and six seeds they take 176 to 507 s, where one takes 40 s.
