# order-1: a coordinator with another genesis kept running without a message

**Found by** a model tester of the tools, once, and reproduced by a model review of checkpoints.

**Symptom.** One of four replicas was loaded after a client's weight had been edited in its `genesis.toml`. It stayed `repairing`, and its log said only that it was demoted.

**Cause.** Votes for another root were ignored, and so was a peer's checkpoint that was not ahead of the replica's own.

**Fix.** A replica exits once 2f + 1 replicas have voted for another root of a checkpoint that it has built. The error names the causes and the remedy.
f + 1 votes would prove the divergence too, but an even split would then stop all replicas.

**Test.** `replica_halts_once_a_strong_quorum_votes_for_another_root`.

**Cost.** None.
