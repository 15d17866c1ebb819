# record9-2: simultaneous endless loops take minutes to abort while a replica is down

**Found by** a model tester of crashing and hanging requests, with a service that really hangs.

**Symptom.** Of four simultaneous endless loops, one was aborted after 300 s. One after the other, all took 180 to 240 s.

**Cause.** Retries run concurrently, and the watchdog records only the first timeout. The others keep `Retried` as their latest record, which resets their failure counts and still doubles their limits.

**Open.** A fix would double a limit only after the request's own timeout, and keep its failures across a retry that the worker ended for another request. `selex abort` was not tried as a remedy.

**Expected to fail:** `simultaneous_endless_loops_are_aborted_while_a_replica_is_down` (sim). With eight seeds, none of four is aborted in 300 s. The control takes 146 s.
