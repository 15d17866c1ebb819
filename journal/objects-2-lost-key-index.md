# objects-2: a lost node of the key index lost intact objects

**Found by** a model review, and reproduced in the simulator. It takes more than f faults.

**Symptom.** After a keyed write, every copy of its index node was damaged, and all workers restarted before a checkpoint. The written object was lost, although its previous version was intact.

**Cause.** A version counted as lost if any input of its request was.

**Fix.** A trusted outcome shows what the index said. A success had a new key, so `TaskMode::RebuildSuccess` executes it with an empty node, and checks each other output against its digest.
A failure changed nothing, so its outputs are its inputs. That now also applies to a repeat or a conflict with any lost input.

**Test.** `objects_of_certified_requests_survive_the_loss_of_their_key_index`.

**Cost.** A further task mode between a coordinator and its workers. It runs without the watchdog, since the same call has returned on a correct replica.

**What remains.** If the coordinators restart too, no receipt is left, and the request gets `OutcomeLost`. An execution with an empty node could apply a request that its key had rejected.
A fix would have the replicas state their outcome fingerprints, and keep the outputs of an execution that matches f + 1 of them. **That has not been tried.** A restore with the archive brings the objects back.

**Expected to fail:** `object_survives_the_loss_of_a_key_index_and_of_all_receipts`.
