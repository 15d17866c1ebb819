# clients-4, history-2: no call succeeded on a link that needs over 1 s per attempt

**Found by:** A model tester (clients, and history).

**Symptom:** With a round trip of 1.2 s, or 5,000 prices through 1 Mbit/s, every call failed whatever its timeout.

**Cause:** Each attempt lasted 1 s, and had expired on arrival. Membership queries had a fixed timeout of 1 s too, and a connection one of
1.5 s.

**Fix:** Doubling the lifetime after each expiry was rejected: an outage or an overload would then lengthen the time in which a cancelled
call can apply. Instead, a renewed attempt is followed by a poll for a past deadline, which replicas echo at once. If f + 1 echoes take over
half the lifetime, the lifetime doubles, up to the call's age. Membership checks wait for 2f + 1 replicas, and a link doubles its handshake
timeouts after one has passed.

**Test:** `only_a_slow_link_lengthens_attempts` and `membership_is_adopted_through_a_slow_link` in selex-client.

**Cost:** On such a link a call takes three attempts, and one that ends early can apply for as long again as it had lasted. A round trip of
3 s, the transport's idle timeout, still gets no connection.
