# ordering2-1: a replica with an empty disk recorded a revision that nobody had activated

**Found by** a model tester of ordering and upgrades.

**Symptom.** Before `upgrade activate`, a replica started the next release on an empty disk. Its workers stored that release's revision, so the old build refused the data, and the rollback failed.

**Cause.** A coordinator without a checkpoint has a placeholder state, whose rules were those of a new cluster. Its directory, its heartbeats and its status all stated that revision as being in force.

**Fix.** The placeholder has the revision that clients sign, which needs no activation. All three read it from there.

**Test.** `replica_with_an_empty_disk_states_no_revision_that_needs_an_activation`.
