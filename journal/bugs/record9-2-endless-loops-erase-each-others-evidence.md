# record9-2: simultaneous endless loops take minutes to abort while a replica is down

**Found by** a model tester of crashing and hanging requests, with a service that really hangs.

**Symptom.** Of four simultaneous endless loops, one was aborted after 300 s. One after the other, all took 180 to 240 s.

**Cause.** Retries run concurrently, and the watchdog records only the first timeout. The others keep `Retried` as their latest record, which resets their failure counts and still doubles their limits.

**Fix.** The watchdog ends a process only once no retry is running within its limits, and then records every execution that has timed out. The simulator's watchdog calls the same function, `list_timeouts`.

A record for a retry that another request's timeout has ended was the other option. All eight values of a stored record are in use, and `Ended` would make the next retry exclusive, as in [losses-2](losses-2-deadlock-retry-stops-other-calls.md).

**Test.** `simultaneous_endless_loops_are_aborted_while_a_replica_is_down` (sim). With twelve seeds, four loops were aborted after 65 to 66 s, where none was in 300 s.
With real processes, on 32 cores with a load average of about 150, they took 355 s. A watchdog that ended the process at the first timeout had not finished after 600 s. That is one run each.
Under a load of calls, at a load average of about 100, two of four were aborted after 166 s, and the last after about 300 s, with the fourth replica back from about 200 s on. No record was lost, but several attempts got under 10 s of CPU time, which is no evidence.

**What remains.** An attempt counts as evidence only once it has used 10 s of CPU time, so a loop with a small share of a core needs several doubled limits.
In the simulator, with six seeds, four loops take 66 s with a whole core each, 156 s with a quarter, 337 s with a fifth and 698 s with a tenth. One loop with a fifth takes 337 s too.
`four_endless_loops_with_a_fifth_of_a_core_each_are_aborted_within_2_minutes` is the expected failure.

**Cost.** A request that has timed out keeps its thread until the running retries end.
