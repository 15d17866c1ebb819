# callers-6: a burst of calls congests the client's own link

**Found by** a model tester (callers).

**Symptom.** Of 2,000 concurrent calls through 1 Mbit/s, at most 638 were accepted within their timeout of 50 s. Sent 50 at a time, all took 13 s.

**Cause,** from reading. Every call is signed at once with a short lifetime, and expires in the send queue. Each then adds polls and a new attempt.
Only a refusal for overload shrinks the client's congestion window.

**Fix.** None yet. The next thing to try is to shrink that window when an attempt has expired on arrival.

**Test.** `burst_of_calls_succeeds_on_a_limited_client_link` (sim), expected to fail. Batches of 50 take 12 s there, and about 1,650 calls of the burst get no result.
