# fixes9-3: the repeat of an aborted keyed call still ran early

**Found by** a model tester of the fix of [record9-4](record9-4-early-execution-before-the-key-lookup.md).

**Symptom.** A client repeated an aborted keyed call within a chain of keyed writes. A worker crashed again, and then executed chains serially. All answers were right.

**Cause.** The coordinator sent a request that another worker executes without the versions of its key tables. A lookup that followed a node back to such a request took the node for empty.

**Fix.** Those requests keep the versions and locations of their index nodes. A worker fetches such a node once, when a lookup waits for it.

A first attempt sent only the versions. Lookups then waited for nodes that nobody fetched, and a new chain of 5,000 requests/s had 2,498 waiting requests in the simulator, where the test allows 800.

**Test.** `repeats_in_a_spread_chain_are_not_executed_early` (sim) fails without the fix. The tester's script had no further exit in 123 rounds, without a wipe.

**Cost.** A spread chain causes more fetches of index nodes, and a `Resolve` command for each pending one. The simulator's tests of keyed chains keep their limits.
