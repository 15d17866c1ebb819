# activation-1: replicas exited at `upgrade activate`

**Found by** a model developer, in 4 of 74 upgrades from release 0.5 on a busy machine, without any fault.

**Symptom.** Up to three of four replicas exited just after the activation. Each whose log was kept said "cannot write .../data/revision: No such file or directory".

**Cause.** The coordinator and its embedded worker both record a new revision in their common data directory. Their threads used one temporary file, and one removed or renamed the other's.

**Fix.** A lock of the process serializes them. The second thread then also waits until the record is durable.

**Test.** `coordinator_and_embedded_worker_can_record_a_revision_at_once`.

**Cost.** None.
