# objects-2: a lost node of the key index lost intact objects

**Found by** a model review, and reproduced in the simulator. It takes more than f faults.

**Symptom.** After a keyed write, every copy of its index node was damaged, and all workers restarted before a checkpoint. The written object was lost, although its previous version was intact.

**Cause.** A version counted as lost if any input of its request was.

**Fix.** A trusted outcome shows what the index said. A success had a new key, so `TaskMode::RebuildSuccess` executes it with an empty node, and checks each other output against its digest.
A failure changed nothing, so its outputs are its inputs. That now also applies to a repeat or a conflict with any lost input.

**Test.** `objects_of_certified_requests_survive_the_loss_of_their_key_index`.

**Cost.** A further task mode between a coordinator and its workers. It runs without the watchdog, since the same call has returned on a correct replica.

## If the coordinators restart too

No receipt is left then, so the request got `OutcomeLost`, and lost its objects. An execution with an empty node could apply a request that its key had rejected.

**Fix.** A fingerprint now says whether its outcome was a success. A replica that lacks only the key index states that in its vote, with the checksum of a success, and
[a block decides](objects-7-equivocal-statements-of-a-loss.md). With f + 1 equal statements, `TaskMode::Recover` gives the outputs:

- A success is executed with empty nodes, and kept only if it has the checksum.
- A failure is not executed. It becomes `OutcomeLost`, since only the index had its cause, and leaves its objects unchanged. A restore does not execute it either.
- The written node gets `Digest::LOST`, even if only its ancestor was lost. Otherwise the outcome would depend on which losses a replica knows.

**Tests.** The scenarios in `lost_key_index.rs`, all of which but the expected failure fail without the recovery. The one with random liars and restarts passed 1,000 further seeds, and the random simulation
passed 1,000. The oracle now accepts `Digest::LOST` for the node in a success, and `OutcomeLost` for a later use of a key. It checks that no success turns into unchanged objects.

On real processes, about 100 nodes were damaged under keyed load, and the coordinators restarted. Without the fix, 28 of 40 portfolios were lost. With it none was, in three runs with a pause of
0.3 s before the fault, and 2 of 40 in one without. Audits, restores and repeats of the keys were right in each.

**Cost.** One byte per fingerprint. Those of release 0.3 and earlier are still compared, but recover nothing. Votes and tasks have a further kind. The recovering call runs without the watchdog.

**What remains.** A request of which at most f correct replicas have a fingerprint loses its objects. Fingerprints are written within about 20 ms, and not synced. Without one, nothing shows whether
the key was new, so a fix would need a sync before each reply. A restore with the archive brings the objects back.

A request that a certified checkpoint covers needs no fingerprint, since [its stored record](fixes4-4-restart-replaces-archived-history.md) gives the outcome.
For a later one, two runs end with the same objects and checkpoints: the key was new, or an earlier call on another object had used it. The request changed its object only in the first.
Apart from the lost node, only the history of up to 24 hours separates them. A search of it was not built, and would not be complete, because a replica releases records early when its history is full.

**Expected to fail:** `object_survives_the_loss_of_a_key_index_and_of_all_fingerprints`.

## An earlier attempt without a block, which failed

**Design.** Each replica states its outcome fingerprint, a CRC-32 that omits the index. Once all replicas have made a statement and f + 1 fingerprints are equal, a further task mode executes the request
with an empty node, and keeps the outcome only if it has that fingerprint. Otherwise the request gets `OutcomeLost`. The node gets `Digest::LOST`, and a restore adopts the recorded size classes of such an outcome.

**With a liar that tells everyone the same,** the test of a keyed write passed, as did one with a repeat, a conflict and three power losses. So did all 279 scenarios of the simulator,
whose oracle had to accept `Digest::LOST` for a lost node in any outcome, and `OutcomeLost` for a later use of a key.

**With a liar that tells only some, correct replicas disagree.** The test has four replicas and an accepted keyed write. Its index node is lost, and all replicas restart. Some lose their
fingerprints, which are not synced. The liar states its fingerprint to one correct replica, and `ResultLost` to the others. A run fails if one correct replica has the success and another `OutcomeLost`:

| Fingerprints needed | Correct replicas with one | Failed seeds, of 10 |
|---|---|---|
| f + 1 | 2 or 3 | 0 |
| f + 1 | 1 | 10 |
| f + 1 | 1, and the liar tells everyone | 0 |
| 2f + 1 | 2 | 10 |
| 3f + 1 | 3 | 10 |

With the oracle's comparison switched off, a replica exited in each run of the second row, because it contradicted f + 1 receipts. No threshold helps: if the correct replicas have
one fingerprint too few, the liar decides for each recipient whether it is reached. The two outcomes differ in whether the written objects exist.

**It executes requests that never ran.** In a second test, a key conflict had been answered without a call of the service. After the restart, three replicas called the service for it, without a watchdog
or a crash record. A hang or crash in that call would repeat at every start, and no abort applies to it. The result was then discarded and the object lost, since no execution with an empty node gives a conflict.

A related loss is fixed: [objects-6](objects-6-rejection-with-a-lost-input.md).
