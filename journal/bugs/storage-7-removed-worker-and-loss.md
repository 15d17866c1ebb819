# storage-7: after a worker was removed, a lost object stopped all checkpoints

**Found by** a model tester (storage).

**Symptom.** Reads of the lost object got no outcome, and the status named no cause.

**Cause.** A replica answers a search only while all its workers are connected. It read their list once, and only added to it.

**Fix.** The coordinator rereads `replica.toml` each second, and expects the listed and the connected workers. A list counts once it was read twice, so a half-written file removes no worker.

**Test.** `hang_is_aborted_and_loss_is_detected_after_a_worker_was_removed` (sim).

**Cost.** One read of a small file per second.
