# K32: a fatal signal during a second execution aborted an accepted deposit

**Found by** a model tester (known).

**Symptom.** Three replicas got SIGBUS from another process while they executed an accepted deposit again. It was aborted; with fingerprints, they exited at every start instead.

**Cause.** Every fatal signal was blamed on the running task, at once and for good.

**Fix.** A signal from another process, a failing device and a lack of memory are no evidence. A repeated request must crash twice. A replica with a fingerprint does not vote, and every vote expires into a retry. See [the design](../ordered-aborts.md).

**Test.** `signals_from_another_process_abort_no_accepted_request`, `lack_of_memory_on_all_replicas_aborts_no_accepted_request` (replica).

**Cost.** A request that uses up all memory needs `selex abort --force` with embedded workers.
