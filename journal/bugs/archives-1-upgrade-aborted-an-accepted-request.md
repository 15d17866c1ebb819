# archives-1: the upgrade aborted a deposit that release 0.3 had accepted

**Found by** a model tester of the operator's tools.

**Symptom.** Under 0.3, all replicas were killed after an accepted deposit, and three of four got SIGBUS while they executed it again. After the upgrade it was aborted, and its amount was gone.

**Cause.** Release 0.3 aborted requests outside the order, so a replica with one of its crash records votes for an abort. It did so with any fingerprint of a certified outcome, also that of a success.

**Fix.** With a fingerprint, a worker first computes the abort (`TaskMode::Reproduce`). If that has another checksum, it calls the service. The replica votes only once its own outcome is the abort.
The coordinator cannot compare the checksum itself, since an abort writes the request's idempotency key.

**Tests.** `legacy_crashes_do_not_abort_a_certified_result` fails without the fix. `certified_abort_after_legacy_crashes_stays_an_abort` covers the other outcome. The tester's script and its control pass on real processes.

**Cost.** A new task mode. If at most f running replicas have the fingerprint of a success and the others have such records, the request waits for a further replica.
