# keys-1: an executor that denied its result turned an accepted write into a rejection

**Found by** a model review of the fix of [leads-5](leads-5-new-request-after-start.md). It takes more than f faults.

**Symptom.** A keyed write was accepted. Its receipts reached no other replica, its object was lost, and its executors restarted. One of them stated that it never had a result. The
request then got `ObjectLost`, so its repeat was rejected, and a restore would not have executed it.

**Cause.** `OutcomeLost` needs f + 1 replicas that may have had a result, because it also loses the intact objects that the request writes.

**Fix.** If every object that the request writes is lost, `OutcomeLost` costs no intact one, so one such replica suffices. The worker decides that, in the mode `FailOrLose`: coordinators learn of losses in
different orders, but a task starts only once each input is present or lost.

**Test.** `repeat_has_an_unknown_outcome_after_the_loss_of_all_receipts`.

**Cost.** A write of a lost object that is in flight while a replica restarts can get an unknown outcome instead of a rejection. It then loses the object's companions and table nodes that it writes.

**What remains.** A request that also writes an intact object is still rejected. The correct replicas see the same as when that request was never executed and one replica restarted. So
either this case contradicts an accepted result, or a single restart loses an intact object, which was leads-5.

**Expected to fail:** `accepted_write_of_an_intact_object_is_not_rejected_if_an_executor_denies_its_result`.
