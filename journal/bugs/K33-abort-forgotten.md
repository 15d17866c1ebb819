# K33: an aborted deposit took effect after a worker was wiped or added

**Found by** a model tester (known).

**Symptom.** A deposit was aborted while one replica was down. After a crash of all, that replica and one with a new or empty worker executed it, and it was accepted.

**Cause.** The abort existed only as promises in the files of the workers of that time.

**Fix.** The abort is a final block, and a replica that starts applies all blocks up to its nonce before it executes. See [the design](../ordered-aborts.md).

**Test.** `aborted_request_stays_aborted_after_a_power_loss_and_a_wipe` (sim).

**Cost.** That of the design.
