# returns-1: requests stop checkpoints after one store with lost objects returns (open)

**Found by** a model tester of the fixes of listing-1 to listing-4, on real processes. The loss takes more than f faults. No answer was wrong.

**Steps**, on four replicas with `--standbys 0`:

1. Copy each stopped replica's `objects/`. Start them, and deposit into a quarter of 48 portfolios.
2. Stop them, and damage every copy of the 48. Start them, and read, deposit into and trade each one. All calls are rejected.
3. After a checkpoint, kill all replicas. Put replica 1's copy back, and start all but replica 2.
4. Send a deposit for each portfolio at once, 30% of them with keys, and then 40 trades with intact portfolios.

**Symptom.** One keyed deposit and 20 trades got no answer, and nor did reads of their intact portfolios. No checkpoint followed until replica 2 started. That happened in every run, also with pauses of 8 and 10 s
in step 2, so it is not the remainder of [recovery-1](recovery-1-restarted-replica-does-not-know-a-loss.md). Without the returned copy, every call was answered. Before losses were ordered, none was.

**Cause.** Unknown. Each of those writes had a second input: a table of keys, or another portfolio.

**Fix and test.** None. Three simulated scenarios with one returned store, and writes of one or two objects without keys, did not show it in 248 runs.
