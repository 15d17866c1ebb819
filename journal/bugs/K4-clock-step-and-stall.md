# K4: a stall after a quick restart aborted an accepted deposit

**Found by** a model tester (known).

**Symptom.** All replicas crashed just after a reply, and restarted with clocks 1 s earlier. The second execution stalled for 20 s, and the deposit was aborted.

**Cause.** A request counted as new if its block's age was less than the process's uptime. The block clock omits the downtime after such a step.

**Fix.** A request is new only from the block with this process's start nonce on. No clock is involved. See [the design](../ordered-aborts.md).

**Test.** `stall_after_a_restart_and_a_clock_step_does_not_abort_an_accepted_request` (sim).

**Cost.** That of the design.
