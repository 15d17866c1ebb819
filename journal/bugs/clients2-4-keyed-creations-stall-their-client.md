# clients2-4: thousands of keyed creations stall their client

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** Of 8,000 simultaneous keyed `open_portfolio` calls, 40% to 75% time out, and the firm's other calls wait for 9 s. Without keys they take 2 s.

**Cause.** A keyed creation is two requests. `renumber_with_reserved_key` keeps the first one's number until the call ends, so the session acknowledges no reservation. Once those fill the reply quota, the client sends one request per round trip.

**Open.** A fix would release that number when the successor is created, as `try_renumber_after` does.

**Expected to fail:** `reservation_of_a_key_does_not_hold_back_the_acknowledgement_of_its_session` (client). It shows the cause, not the stall.
