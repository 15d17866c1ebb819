# runbooks-2: status reported service while no call could be sent

**Found by** a model tester of the runbooks.

**Symptom.** With two of four replicas unreachable from a gateway, every call got 503. Its `/readyz` was 200, `selex status` exited with 0, and the status page said Serving.

**Cause.** A client needs the block times of 2f + 1 voting replicas, and the health needed only f + 1 reports of progress.

**Fix.** The health is UNKNOWN unless 2f + 1 replicas answer, and vote or apply blocks. Voting alone is not required, because a correct replica stops for a moment whenever it fetches a block, and the probe would flap while another one is down.

**Test.** `health_is_unknown_without_the_voting_replicas_that_a_call_needs` (client).

**Cost.** None. While one of only 2f + 1 reachable replicas catches up, the health can still be Serving although a new client waits.
