# history2-1: one read of another firm stopped a busy client for minutes

**Found by** a model tester of the fix of [K29](K29-history-flood-without-archiver.md), as its regression.

**Symptom.** A price feed of weight 1 had filled a history of 32 MiB alone. After one read of another firm, all its calls expired for 266 s, although it wrote nothing. The time grew with the history's size.

**Cause.** A client's excess also grew while it displaced nothing, and the refusal lasted until all of that had drained.

**Fix.** While the client displaces nothing, its excess stays at the threshold. A refusal then pays only for its last checkpoints' records. A request that the order rejects, such as a suspended firm's, is no call to protect.

**Test.** `refusal_does_not_charge_for_records_that_displaced_nothing`.
