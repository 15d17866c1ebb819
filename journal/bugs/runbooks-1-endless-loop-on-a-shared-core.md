# runbooks-1: an endless loop was never aborted on shared cores while a replica was down

**Found by** a model tester of the runbooks.

**Symptom.** With one busy program on each replica's core, the request had no outcome after 330 s, and checkpoints stopped. Every attempt was recorded as `Hung`.

**Cause.** The limit on elapsed time is twice that on CPU time, and a retry doubles both. With under half a core it comes first in every attempt, and it is no evidence against the service.

**Fix.** An attempt that times out counts as `ExceededCpuLimit` if it has used the initial 10 s of CPU time, within which the fault model requires every execution to end. Since the limits double, any constant share of a core reaches that.
Leaving the time without a core out of the elapsed time was not chosen: the overlap of the replicas' votes relies on that limit as the longest duration of a retry.

**Test.** `endless_loop_is_a_failure_of_the_service_also_on_a_shared_core` (replica). On a loaded machine, the tester's case now records `Hung` twice and `ExceededCpuLimit` twice, and is aborted after 348 s.

**Cost.** A request that needs 10 to 20 s of CPU time, which is outside the fault model, used to finish in its first retry or a later one. It can now be aborted if two of its attempts time out on 2f + 1 replicas.
