# leads-5, K13: a request for a lost object lost an intact one across a start

**Found by** a model tester (leads); K13 was a documented limit.

**Symptom.** A trade between a lost and an intact portfolio, sent 0.3 s after a start, got `OutcomeLost`, which loses both. So did one that was in flight while any replica restarted.

**Cause.** A request counted as new only if the replica was ready when it applied the block. One replica that might have had a result decided for `OutcomeLost`.

**Fix.** A request is new from the block with the start nonce on, and one that waits for 1 s stays unanswered [across a restart](../ordered-aborts.md). An accepted result needs f + 1 replicas,
so `OutcomeLost` now needs f + 1 that may have had one, or a receipt.

Once a write of a lost object has failed, each replica that never had its result saves the object in `abort-votes`. No later request can be executed on it, so those in flight at a stop are rejected too.
The first attempt saved only a loss that all replicas had stated before they had the request. Under continuous requests that never happens, because the search for each failed write's version is overtaken by the next request.

After a restart, each failed write in a chain took about 0.45 s. Its version is now searched for once it has a digest, and an ignored query is repeated after 20 ms, with backoff.

**Tests.** `request_for_a_lost_object_loses_nothing_else_across_a_restart` and `requests_for_a_known_loss_lose_nothing_else_across_an_immediate_power_loss` (sim).

**Cost.** A lost object already takes more than f faults. If a further replica denies its result, an accepted request [can be rejected](keys-1-denied-result-of-a-lost-object.md).

**Before the first failure.** Two prototypes ran in the simulator, with a power loss at a delay after the request was sent. The table counts the seeds, of ten, that lost the intact object:

| Record | 5 ms | 10 ms | 20 to 900 ms | Latency without faults, median and p99 |
|---|---|---|---|---|
| A listing after 1 s | 9 | 10 | 10 | 7.3 and 21 ms |
| Also when a worker reports an input as damaged or unavailable | 9 | 7 | 0 | 7.3 and 21 ms |
| All future requests are listed, and each result waits for a sync | 0 | 0 | 0 | 14.1 and 40 ms |

The second is in the product: `request_loses_nothing_else_across_a_power_loss_once_its_input_is_unavailable`. If the input arrives after all, that replica's results wait for up to two writes, at most once per second.

The third gave a wrong answer. A transfer was accepted, its object was lost, the power failed, and one replica came back with its previous `abort-votes`. That file still called the transfer unanswered, so it
became a rejection. The other two give `OutcomeLost` there. Old disks are one of the ways to lose an object, and a restore undoes a loss but no rejection.

**What remains.** A stop between a request's block and that listing still gives `OutcomeLost`. The disks are then the same as after its acceptance, with the
object in the executors' caches. A restore with the archive brings the intact object back.

**Why no fix is free.** Two runs end with the same disks. In one, the executors had the object in their caches and answered. In the other, they had no copy. Only a write between the execution and the reply separates them,
which is the third prototype and doubles every call's latency. Since keeping the objects needs all replicas' statements, its wrong answer now needs an old disk or a lie on every replica that answered.
Those are the f + 1 maintainers, whose old disks are also a way to lose the object. So it would still turn a loss that a restore undoes into a wrong answer, as in [K40](K40-loss-while-a-replica-is-down.md#why-no-rule-is-safe). This is by argument, and was not run again.

**Expected to fail:** `request_for_a_lost_object_loses_nothing_else_across_an_immediate_power_loss`.
