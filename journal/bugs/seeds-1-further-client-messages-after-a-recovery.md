# seeds-1: clients keep polling for up to a minute after a recovery

**Found by** 4 of the 20,000 simulated seeds of [the final check](../release-0.6-final-check.md). The bug is open, and no fix was tried.

**Symptom.** For the 10 s after all replicas were healthy, the clients sent 1.2 to 2.2 messages per request, against 1.01 in a new cluster. The rate, the executions and the replicas' messages [had recovered](../cost-after-recovery.md).

**Cause.** The further messages are polls. With a longer limit, three seeds recovered after 44 to 50 s and one after 12 s, and all passed their other checks.
That fits the 60 s for which a client [distrusts](../relayed-replies.md) a replica, and the polls of [clients5-4](clients5-4-hedging-replacement-does-not-reply.md). It was not traced.

**Test.** `clients_send_no_further_messages_after_any_recovery` (sim) is the expected failure.
