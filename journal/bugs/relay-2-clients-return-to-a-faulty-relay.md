# relay-2: clients return to a relay that drops replies

**Found by** a model tester of the reply path, before any release had relayed replies.

**Symptom.** Two of ten replicas send wrong authenticators, and a third withholds. Clients with relayed replies had a steady p99 of 246 to 288 ms, and clients of 0.5 on the same cluster 95 to 105 ms. No call failed.

**Cause.** The faulty executors now and then cost a poll, which replaced a correct entry replica. A client then drew every other replica before it repeated one, so it always returned to the faulty relay.
There, a dropped reply cost the probe's delay, and that delay again before each poll.

**Fix.** A client draws neither a distrusted replica nor the last f relays whose replies were missing. After a probe, it waits only one typical latency before a poll.

**Test.** `client_does_not_return_to_a_relay_that_drops_replies` (sim).
