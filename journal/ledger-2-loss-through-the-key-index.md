# ledger-2: the key index spread the loss of one portfolio

**Found by** a model tester of the fix of [K1](K1-key-reused-for-another-object.md). It takes more than f faults.

**Symptom.** After keyed deposits to two portfolios and keyed shared writes, all replicas were killed and every copy of one portfolio was damaged. The
other portfolio and the market were lost too: about 80 objects, against 2 in release 0.3.

**Cause.** A request with `OutcomeLost` loses all that it writes, which now included a node of its client's key index. Each later request with a key in that node then lost its outcome.

**Fix.** Such a request leaves the node intact, and inserts its key as unresolved. That changes no other key's outcome. It can change the node's later
digests, so the fingerprints that detect a changed outcome after a restart leave the index out. A restore inserts the same entry.

**Test.** `lost_outcome_does_not_spread_through_the_key_index`. The simulator's oracle lets only that one digest change after a lost outcome.

**What remains.** If the receipts survive and only the executors restart, the request keeps its outcome, and nothing rebuilds its version of the node. The loss then spreads to
later keyed requests whose outputs were also only in those executors' memory. `loss_of_certified_versions_does_not_spread_through_the_key_index` shows it. The node follows
from its previous version and the certified result, so a task that rebuilds only the index would fix it. That is not built.
