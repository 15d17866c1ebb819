# K15: a restarted substitute was healthy without its copies

**Found by** a model tester of the known bugs.

**Symptom.** With one of four replicas paused, a second returned to an old disk and became healthy. A third then lost its disk, and 3 to 7 of 100 portfolios were gone.

**Cause.** While a maintainer is absent, a version's f + 1 holders include a substitute. A restarted replica restored only its own buckets. Status charged the missing
copies to the paused maintainer, which the fault model does not count.

**Fix.** A replica is complete only once each other bucket has f + 1 claims of `holds_all` from after its start, or it has copied the versions that can depend on it
(`replicator/redundancy.rs`). The simulator's oracle now stops counting a lost disk as soon as status shows that one replica as healthy, whatever the others' states.

| Option | Result |
|---|---|
| Wait until the absent maintainer is back or replaced by substitutes | A faulty maintainer that claims nothing would keep every restarted replica `repairing` |
| Wait while the incomplete maintainer is refilling | A faulty one can feign that without end |
| Copy whole buckets (tried first) | Right, but 27% of the state per restart with one of ten replicas down. Three scenarios that count holders failed |
| Copy only versions newer than the last checkpoint in which all maintainers were complete (chosen) | The copy is in proportion to the absence. Heartbeats carry that checkpoint, and f + 1 confirm it |

**Test.** `substitute_that_lost_its_disk_is_healthy_only_once_its_copies_exist_again`, and the oracle in all random runs. `restart_among_complete_maintainers_copies_nothing` bounds the cost.

**Cost.** While another replica is absent or incomplete, a restarted one is `repairing` for at least 4 s longer, and stores those copies until the maintainers are complete.
After a start of the whole cluster without one replica, nobody knows that checkpoint, so the others copy all of its objects that were ever written. A heartbeat has 8 more bytes.
