# leads-5, K13: a request for a lost object lost an intact one across a start

**Found by** a model tester (leads); K13 was a documented limit.

**Symptom.** A trade between a lost and an intact portfolio, sent 0.3 s after a start, got `OutcomeLost`, which loses both. So did one that was in flight while any replica restarted.

**Cause.** A request counted as new only if the replica was ready when it applied the block. One replica that might have had a result decided for `OutcomeLost`.

**Fix.** A request is new from the block with the start nonce on, and one that waits for 1 s stays unanswered [across a restart](ordered-aborts.md). An accepted result needs f + 1 replicas,
so `OutcomeLost` now needs f + 1 that may have had one, or a receipt.

**Test.** `request_for_a_lost_object_loses_nothing_else_across_a_restart` (sim).

**Cost.** A lost object already takes more than f faults. If a further replica denies its result, an accepted request can now be rejected, where it was reported as unknown.
A request still gets `OutcomeLost` if over f replicas end within about a second of its block, since nothing tells it from an accepted one.

**Expected to fail:** `request_for_a_lost_object_loses_nothing_else_across_an_immediate_power_loss`.
