# record9-4: the repeat of an aborted key crashed all replicas again

**Found by** a model tester who recorded calls of a service that crashes.

**Symptom.** A keyed write crashed the service and was aborted. Its repeat, on a busy object, ended the workers again before it got the stored rejection. They then predicted nothing until their next restart.

**Cause.** An early execution sees empty tables, and called `Service::execute`. Only its validation looked the key up.

**Fix.** A keyed task starts its early execution only after a lookup in its nodes of the key index, and gets none if they list the key. That covers repeats of any result, and conflicts.

| Option | Verdict |
|---|---|
| Wait for the exact nodes | One client's chain often writes the same node twice, which would make it serial there |
| Remember aborted keys in the crash log | A new or wiped worker lacks them |
| The exact nodes. For one that is still being computed, a version from the last stable checkpoint and the last interrupted request on | A new chain of 5,000 requests/s has no such versions. After a second, 1,997 requests waited in the simulator, where the test allows 800 |
| That, once the worker has crashed or been told of an interrupted request. Until then, any cached version or none | The first fix. A new worker still executed a repeat early |
| **Follow a pending node back through the requests that produce it, to a version in memory** | Chosen. A request adds only its own key, so the lookup is exact, and needs no knowledge of crashes |

If the worker does not know a producer, or lacks the first version, the task waits for that.

**Tests.** `keyed_request_is_executed_early_only_if_its_index_node_lacks_the_key`, `new_worker_executes_no_keyed_request_early_while_its_index_node_is_pending`, which failed with the first fix, and
`pending_index_node_is_looked_up_through_the_requests_that_produce_it`. The last replaces the test of the first fix's rule. The new worker was not tried with real processes.

**Cost.** One lookup per node, and one step per pending write of it. An early execution waits for the fetch of its certified index nodes. The simulator's tests of keyed chains keep their limits.
