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

## An attempt with fingerprints, which is not merged

It passed its tests only after the code freeze.

**Design.** Each replica states its outcome fingerprint, which omits the index. If f + 1 are equal, a further task mode executes the request with an empty node, and keeps
the outcome only if it has that fingerprint. The node gets `Digest::LOST`, and a restore adopts the recorded size classes of such an outcome.

**Result.** The test above passed, as did a new one with a repeat, a conflict, three power losses and a replica with false statements. So did all 279 scenarios of the simulator,
whose oracle had to accept `Digest::LOST` for a lost node in any outcome, and `OutcomeLost` for a later use of a key.

**Not tested:** real processes, a restore of such an outcome, and a replica that states its fingerprint to only some peers, after which replicas can disagree and exit.

**Limits.** The execution has no watchdog, although a request that its key had rejected never ran before. A key conflict still lost its object in a test, since no execution with an empty node gives
that result. So would a request with at most f fingerprints, which are not synced, and some repeats of rejections.

**A related open bug.** A certified rejection by the service loses its unchanged other objects if one input is lost. The attempt applied `TaskMode::RebuildFailure` to it, and a new test passed
with and without a key. Keyed requests before revision 2 were excepted, since only an execution inserts their rejection into a key table.
`lost_version_does_not_return_through_an_older_one_with_its_digest` relies on this loss, and needed a success that changes nothing instead.
