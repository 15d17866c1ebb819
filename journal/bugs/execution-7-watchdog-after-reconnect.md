# execution-7: a hung thread lost its watchdog when its worker reconnected

**Found by** a model tester (execution).

**Symptom.** After a pause of 1 s, a looping thread used a core for good.

**Cause.** The watchdogs belonged to one link to the coordinator, and its threads outlived it.

**Fix.** One thread watches all execution threads of the process until they end, also without a link.

**Test.** `hung_worker_ends_although_its_coordinator_is_gone` (replica).

**Cost.** One thread per process.
