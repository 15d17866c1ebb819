# objects-1: an aborted repeat with a lost key table was rejected

**Found by** a model review, and reproduced in the simulator. It takes more than f faults.

**Symptom.** The repeat of an applied keyed write stalled, and was aborted by force. With its key's table lost, it got `Aborted`, a rejection. If it had been certified as `Repeated`
before the loss, a rebuild of its outputs gave another outcome, which stops the replica. In neither case did it apply twice.

**Cause.** An abort yields to its key's first outcome, and a lost table is passed as an empty one.

**Fix.** From revision 3, an abort with a lost key table is `ObjectLost` for that table, an unknown outcome, unless another table has the reply. The outputs of
an aborted request with a trusted outcome are rebuilt from that outcome, as in [tables-1](tables-1-second-loss-changed-a-certified-failure.md).

**Tests.** `aborted_repeat_is_not_rejected_if_its_key_table_is_lost` and `aborted_repeat_keeps_its_certified_reply_after_the_loss_of_its_key_table`.

**Cost.** An aborted first use of a key whose table is lost is unknown too.
