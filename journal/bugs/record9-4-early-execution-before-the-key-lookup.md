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
| **That, once the worker has crashed or been told of an interrupted request. Until then, any cached version or none** | Chosen |

So a worker that knows of no crash, such as a new one, can still execute a repeat early, if another uncertified request of the client writes the same node. It then restarts without predictions, as before.

**Tests.** `keyed_request_is_executed_early_only_if_its_index_node_lacks_the_key` and `after_a_crash_a_pending_index_node_needs_a_version_after_the_last_checkpoint_and_abort`.

**Cost.** One lookup per node, and an early execution waits for the fetch of its certified index nodes. In the simulator, that raised the p99 of a keyed chain of 3,000 requests/s from 45 to 61 ms, and left it at 25 ms at 1,200/s (one seed). After a crash, very fast keyed chains start more slowly.

**Expected to fail:** `new_worker_executes_no_keyed_request_early_while_its_index_node_is_pending`.
