# leads2-7: repeated kills of the workers were blamed on a deposit

**Found by** a model tester who followed earlier testers' leads.

**Symptom.** Every worker was killed 90 ms after each start. The replicas logged that an open deposit had crashed the service and named its client. In 4 of 18 runs they aborted it.

**Cause.** A killed process records nothing, so a worker blames a task once a process has ended in its exclusive execution. That is meant for a request that exhausts the memory, but nothing showed that the process would have survived without it.

**Fix.** A process first stays idle for 2 s, during which no task runs and none is noted. A cause outside the request ends it then, and leaves no record. Counting other completed tasks instead would not do: short ones complete between kills, and an idle cluster has none.

**Test.** `task_is_not_blamed_for_kills_that_follow_each_start`.

**Cost.** A worker that has ended during a repeated execution pauses once for 2 s, so a request that exhausts the memory is aborted that much later. Kills that spare the idle period and hit each execution on all replicas remain indistinguishable from such a request.
