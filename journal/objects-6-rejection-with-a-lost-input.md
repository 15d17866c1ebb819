# objects-6: a certified rejection with a lost input lost its other objects

**Found by** a model review of the fix of [objects-2](objects-2-lost-key-index.md). It takes more than f faults, and broke P20.

**Symptom.** The service rejected a transfer between two portfolios. Every copy of one was lost, and the workers restarted before a checkpoint. The other portfolio was lost too, with
a deposit that it had accepted since.

**Cause.** A rejection by the service counted as needing all its inputs, although its outputs are its inputs, apart from its key's entry.

**Fix.** `TaskMode::RebuildFailure` applies to it too, and checks each output against its certified digest. A keyed request before revision 2 is excepted,
since only an execution inserts its rejection into a key table.

**Tests.** `other_objects_of_a_certified_rejection_survive_the_loss_of_an_input` (sim), and `rejected_transfer_loses_no_intact_portfolio_and_a_restore_returns_the_lost_one` (cli), which also
audits and restores a backup with the archive. Both fail without the fix.

`lost_version_does_not_return_through_an_older_one_with_its_digest` had used this loss to get a lost version with the digest of an intact older one. It now changes the object and resets it.
If a worker again accepts an older version with the same digest, it fails with 20 of 20 seeds.

**Cost.** None within f faults. After a chain of 10 to 500 rejections, the next checkpoint was stable at most 0.3 s later than before, in the simulator.

**What remains.** If the coordinators restart too, no receipt is left. The request then gets `OutcomeLost`, and loses all that it writes, for the reasons in objects-2.
