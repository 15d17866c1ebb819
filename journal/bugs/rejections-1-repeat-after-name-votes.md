# rejections-1: a keyed deposit was rejected, and its repeat applied

**Found by** a model tester of recent fixes, as a regression of the second attempt at [returns-3](returns-3-rejection-names-another-object.md). It takes more than f faults, and no release had it.

**Symptom.** A listed portfolio also lost its key table. Two of four replicas returned with old stores while the others' votes for the table's name were unordered. The call was rejected, and applied when it was repeated after a restart, in 5 of 6 runs.

**Cause,** by reading. A result with the deciding block's name counted at once, although a later block could still name the key table. The replay then inserted no key.

**Fix.** The votes on names are undone. Making them safe needs a promise to count no receipt, and so a quorum of 2f + 1 equal names, which may never form.

**Test.** Only the tester's script: no repeat applied in four runs. Two replicas still exited once in each, as before the attempt; that is the remainder of returns-3.
