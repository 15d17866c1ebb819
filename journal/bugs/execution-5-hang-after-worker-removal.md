# execution-5: a hang was never aborted after a worker was removed

**Found by** a model tester (execution).

**Symptom.** After the documented removal of a worker, an endless loop got no outcome, and the status kept showing 1/2 workers.

**Cause.** A replica's promise needed a record on every worker that was configured at its start.

**Fix.** The coordinator records the promise itself, and [rereads the list](storage-7-removed-worker-and-loss.md). See [the design](../ordered-aborts.md).

**Test.** `hang_is_aborted_and_loss_is_detected_after_a_worker_was_removed` (sim).

**Cost.** None.
