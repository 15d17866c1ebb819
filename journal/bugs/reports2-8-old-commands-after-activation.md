# reports2-8: after an activation, the previous release's commands blamed the cluster

**Found by** a model tester that tried bug reports of other projects.

**Symptom.** `settle`, `deficits`, `export` and `client list` of the previous release waited for their timeouts, and said that 0 replicas had responded. `settle` left its settlement open.

**Cause.** They read a checkpoint, whose state version they lack, and a response that could not be decoded counted as none.

**Fix.** If f + 1 responses cannot be decoded, the command fails at once with the decoder's message, and a continuous backup ends. `settle` reads a checkpoint before it starts the settlement.

That helps from release 0.6 on. No response makes release 0.5 print the cause, so the upgrade's steps say to install the new binary on the administrator's machines before the activation.

**Test.** `checkpoints_of_a_later_release_are_named_unless_only_f_replicas_offer_them`.
