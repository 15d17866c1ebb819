# stress-4: an urgent backlog passed all other clients

**Found by** a model tester of faulty clients.

**Symptom.** While one firm had a backlog near its deadlines, another firm's reads waited 9 to 49 s, or expired.

**Cause.** Every request in the last third of its time moved to the front of its priority, so a whole backlog left the fair order.

**Fix.** An urgent request moves ahead by 100 ms of its client's work, once, however many attempts it has. A client thus gets at most that much beyond
its share.

**Test.** `urgent_backlog_delays_another_client_by_at_most_two_windows`.

**Cost.** A backlog that was admitted on too low an estimate now expires, where it used to make other clients' requests expire.
