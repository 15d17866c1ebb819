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

## A success that changes nothing

The margin service declines a trade with a successful reply, so that more common case still lost both portfolios.

**Fix.** A version with the digest of its predecessor is rebuilt from that predecessor, whatever the outcome. `TaskMode::RebuildUnchanged` replaces `RebuildKeyIndex`, and gives
such versions and the key index node. It waits until each input is present or lost. A replica searches for a version only once it knows its predecessor's digest, since a loss is final.

**Tests.** `unchanged_objects_of_a_certified_success_survive_the_loss_of_an_input` (sim) and `declined_transfer_loses_no_intact_portfolio_and_a_restore_returns_the_lost_one` (cli).
Both fail without the fix. A random mix of 300 writes, rejections and unchanged successes, with two of 20 objects lost and restarts of workers or replicas, passed the oracle with 600 seeds.
It lost 9.5 objects on average, and 13.8 without the two fixes (150 seeds).

**Cost.** The task mode changes between a coordinator and its workers. After chains of 10 to 500 such requests, the next checkpoint was as early as after rejections, within 0.2 s.

## What remains

- A keyed success stores its reply in the table of its first object, so that table node is lost, with the objects of later requests that used it. The service may have changed
  the same node, which a coordinator cannot tell from the digests. A version that it wrongly took for rebuildable would stop checkpoints.
- If the coordinators restart too, no receipt is left. The request then gets `OutcomeLost`, and loses all that it writes, unless only the key index is lost (objects-2).

A restore with the archive brings these objects back.
