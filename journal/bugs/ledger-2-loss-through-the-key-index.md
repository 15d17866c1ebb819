# ledger-2: the key index spread the loss of one portfolio

**Found by** a model tester of the fix of [K1](K1-key-reused-for-another-object.md). It takes more than f faults.

**Symptom.** After keyed deposits to two portfolios and keyed shared writes, all replicas were killed and every copy of one portfolio was damaged. The
other portfolio and the market were lost too: about 80 objects, against 2 in release 0.3.

**Cause.** A request with `OutcomeLost` loses all that it writes, which now included a node of its client's key index. Each later request with a key in that node then lost its outcome.

**Fix.** Such a request leaves the node intact, and inserts its key as unresolved. That changes no other key's outcome. It can change the node's later
digests, so the fingerprints that detect a changed outcome after a restart leave the index out. A restore inserts the same entry.

If the receipts survive and only the executors restart, the request keeps its outcome, but cannot be executed again. A task in the mode `RebuildKeyIndex` then
needs only the node's previous version. The lost inputs decided which entry the request inserted, so the task tries each of the three cases against the certified digest: the
result, a mark for a reply beside the object, or nothing.

**Tests.** `lost_outcome_does_not_spread_through_the_key_index`, `loss_of_certified_versions_does_not_spread_through_the_key_index`,
`key_index_is_rebuilt_for_each_kind_of_certified_result` and `key_index_survives_the_loss_of_objects_under_keyed_load`. The simulator's oracle accepts no loss of an index node that
follows from another loss. It lets the node's later digests change only if the lost outcome was not a successful write of an ordinary object.

Each part of the fix was then reverted alone. No test covered four of the twelve, and those in italics were added:

| Reverted part | A test that fails |
|---|---|
| A lost outcome inserts its key; it states the node's size; fingerprints omit the index | `lost_outcome_does_not_spread_through_the_key_index` |
| It keeps an entry that the key has; a rebuild may insert nothing | *`key_index_is_unchanged_by_a_lost_repeat_and_by_the_rebuild_of_a_denied_read`* |
| It inserts nothing into a lost node | *`lost_outcome_does_not_replace_a_lost_node_of_the_key_index_by_an_empty_one`* |
| A restore inserts the same entry | *`restore_lists_the_key_of_a_lost_outcome_as_the_cluster_did`* |
| The mode `RebuildKeyIndex`; it waits for no other input; its node is not declared lost; it tries the mark; it tries the result | `key_index_is_rebuilt_for_each_kind_of_certified_result` |

**Cost.** None within f faults.
