# poison-3: `selex up` ended the cluster while requests were being aborted

**Found by** a model tester (poison).

**Symptom.** Started with 15 undecided crashing requests, `up` failed with "crashed 21 times before the cluster was ready".

**Cause.** The limit of 20 crashes is for a service that cannot start. It also counted those of requests, and each request causes at least two.

**Fix.** The count starts again whenever the process's crash log has grown.

`up` also left a coordinator down that had exited to discard a result during its abort vote. That coordinator now ends with SIGABRT, as after a hang.
No test with real processes triggers that race.

**Test.** `up_does_not_limit_early_crashes_that_extend_the_crash_log` (cli).

**Cost.** None.
