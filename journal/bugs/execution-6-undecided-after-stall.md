# execution-6: a passing stall left a deposit without an outcome

**Found by** a model tester (execution).

**Symptom.** All replicas timed out, and one restarted 10 s earlier. Its retry returned, the deposit never got an outcome, and checkpoints stopped.

**Cause.** The other three had promised for good not to execute it. One receipt and three promises decide nothing.

**Fix.** A vote expires unless a block uses it, and the replica then retries. See [the design](../ordered-aborts.md).

**Test.** `request_gets_an_outcome_when_one_early_retry_returns`, `random_stalls_and_aborts_are_safe_and_live` (sim).

**Cost.** That of the design.
