# returns-5: after a restart, the search for a listed key table needs all replicas

**Found by** a model developer, in seed 49 of the scenario with a lost key table in [returns-3](returns-3-rejection-names-another-object.md). It takes more than f faults. No answer was wrong.

**Symptom.** Keyed writes are rejected, and their key table is listed. The replicas restart before a checkpoint covers the writes, and one stays down. No checkpoint follows.

**Cause.** The search for a listed object [goes back through rejected writes](recovery-1-restarted-replica-does-not-know-a-loss.md), but not for a key table, in which a rejection can insert its key. So it never reached the version that the first write needed.

**Fix.** It also goes back through a rejection for which a block has named a key table, since that inserts no key.

**Test.** `rejections_from_before_the_listing_of_a_key_table_are_repeated_while_a_replica_is_down` fails without the fix. The seed passes. One run on real processes did not show the stall, with or without the fix.
