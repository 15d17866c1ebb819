# record9-1: one call of a read that hangs the service was ordered again every 10 s

**Found by** a model tester of the fault tolerance, with a service that hangs.

**Symptom.** A read with a large reply never returned. Each new copy restarted all replicas again, and with one replica down none was aborted while the call was open.

**Cause.** Replicas forgot such a read 10 s after its ordering, even without an outcome. A poll then got `Expired`, and the client's next attempt was a new request.

**Fix.** A read stays in the table of recent reads until it has a result, and its reply's time there starts again then.

**Test.** `read_without_a_result_is_not_ordered_again_after_its_deadline`.

**Cost.** Each tick checks the reads that were due for eviction without a result.
