# runbooks5-1: after a failed upload, a wiped worker never got the active dataset

**Found by** a model tester of the runbooks.

**Symptom.** With space for one version, the replica stayed `repairing` on an empty disk.

**Cause.** The peers offered the staged version's digests without a chunk, and the worker reserved the whole file for it. All versions competed for the space in random order.

**Fix.** A staged or former version is transferred only if it fits beside what the active ones still lack, and otherwise gives up its reservation. A source without any chunk causes no reservation.
Waiting for the active versions instead would prevent the upload that replaces a lost one.

**Test.** `version_that_no_request_reads_leaves_space_for_the_active_one`.

**Cost.** On a nearly full disk, an upload waits while an active version is missing or is being verified at a start.
