# tables-1: a second loss changed a certified failure, and halted replicas

**Found by** a model review of lost objects, and reproduced in the simulator. It takes more than f faults.

**Symptom.** A request wrote objects 8, 7 and 9, and was certified as `ObjectLost(7)`. Before a checkpoint covered it, object 8 was lost too, and the replicas
restarted in turn. To get its version of object 9, a replica executed the request again, and got `ObjectLost(8)`. A replica that contradicts f + 1 receipts halts.

**Cause.** The task for a trusted failure had only the failure, and the worker derived the outcome again from the inputs that were lost by then. That also changes
the digests and sizes if the second loss is a table that the request has written.

**Fix.** `TaskMode::RebuildFailure` carries the whole trusted outcome of an `ObjectLost`, `OutcomeLost` or `Aborted` request. The worker produces each output whose
previous version exists, checks it against its digest, and omits the others.

**Test.** `certified_failure_is_unchanged_after_the_loss_of_another_input`. The simulator's oracle now checks a failure against the losses of its own time.

**Cost.** A further task mode between a coordinator and its workers.
