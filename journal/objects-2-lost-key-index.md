# objects-2: a lost node of the key index lost intact objects

**Found by** a model review, and reproduced in the simulator. It takes more than f faults.

**Symptom.** After a keyed write, every copy of its index node was damaged, and all workers restarted before a checkpoint. The written object was lost, although its previous version was intact.

**Cause.** A version counted as lost if any input of its request was.

**Fix.** A trusted outcome shows what the index said. A success had a new key, so `TaskMode::RebuildSuccess` executes it with an empty node, and checks each other output against its digest.
A failure changed nothing, so its outputs are its inputs. That now also applies to a repeat or a conflict with any lost input.

**Test.** `objects_of_certified_requests_survive_the_loss_of_their_key_index`.

**Cost.** A further task mode between a coordinator and its workers. It runs without the watchdog, since the same call has returned on a correct replica.

**What remains.** If the coordinators restart too, no receipt is left, and the request gets `OutcomeLost`. An execution with an empty node could apply a request that its key had rejected.
A restore with the archive brings the objects back.

**Expected to fail:** `object_survives_the_loss_of_a_key_index_and_of_all_receipts`.

## An attempt with fingerprints, which failed

**Design.** Each replica states its outcome fingerprint, a CRC-32 that omits the index. Once all replicas have made a statement and f + 1 fingerprints are equal, a further task mode executes the request
with an empty node, and keeps the outcome only if it has that fingerprint. Otherwise the request gets `OutcomeLost`. The node gets `Digest::LOST`, and a restore adopts the recorded size classes of such an outcome.

**With a liar that tells everyone the same,** the test above passed, as did one with a repeat, a conflict and three power losses. So did all 279 scenarios of the simulator,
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

**What a fix needs.** Only the first part exists, and its votes carry no fingerprint:

- A block must decide between the two outcomes, from signed statements, as it [decides an abort](ordered-aborts.md). That has fixed [objects-7](objects-7-equivocal-statements-of-a-loss.md).
- A fingerprint must say whether its outcome was a success. Only a success has returned from the service before, and a failure needs no execution.

The second changes the stored fingerprints of every cluster, for a loss that takes more than f faults and that a restore undoes. A request whose fingerprints were all lost would still lose its objects.

A related loss is fixed: [objects-6](objects-6-rejection-with-a-lost-input.md).
