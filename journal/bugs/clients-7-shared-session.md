# clients-7: gateways with equal process identifiers shared a session

**Found by:** A model tester (clients).

**Symptom:** Simultaneous calls through gateways in containers got 504 from a healthy cluster.

**Cause:** A session's identifier was the millisecond plus 10 bits of the process identifier. After a collision, the higher request numbers
acknowledged the other side's.

**Fix:** Those bits are random. A collision is then still possible, so the cluster resolves it: a session belongs to the numbers of its
first request, and one that is over 2^40 away gets `NumberReused`. That proves that it has no effect, and the client moves it to a new
session.

**Test:** `second_process_with_the_same_session_identifier_does_not_disturb_the_first` in crates/selex-sim/tests/scenarios/sessions.rs;
`request_that_cannot_take_effect_twice_moves_to_a_new_session` in selex-client.

**Cost:** A rule of revision 3.
