# overlap-1: the replies of ended sessions starve an active session (open)

**Found by** a model tester of recent fixes. At 10 new sessions per second it is a regression of [reserve-2](reserve-2-eviction-for-the-reserve.md), and it also occurred before the reserve existed.

**Symptom.** No fault is needed. A client of weight 1 sent 200 calls/s with a timeout of 5 s, over a round trip of 100 ms. Short-lived instances with the same key each sent some reads, got all replies, and closed.
Calls ended as expired or overloaded. No answer was wrong, and 40 calls/s without a delay passed.

| Short-lived instances | Failed calls of about 5,750 | Before reserve-2's fix | Before the reserve |
|---|---|---|---|
| 10 per second, 20 reads each | 4,100 | 0 | 3,602 |
| 3.3 per second, 30 reads each | 2,731 | 1,711 | not run |
| 1 per second, 100 reads each | 2,229 | not run | not run |
| One instance with the same reads (control) | 0 | not run | not run |

**Cause**, from reading the code. A closed instance never acknowledges its last replies, and its session counts as active for 30 s. Those replies fill the quota and its reserve, and eviction frees only what exceeds both.
The active session then depends on the exemption of its oldest request.

**Test.** `replies_of_ended_sessions_starve_no_active_session` is marked `should_panic`. After 150 ended sessions, 1,892 of 2,000 calls fail. None fails if one session has sent the same reads.

**Options.** None was tried: the bug was found too late to test a change of the eviction rules under load.

| Option | Objection |
|---|---|
| Undo reserve-2's fix | It brings back unknown outcomes of writes, which are worse |
| Evict down to the quota, but only sessions that were unused for a few seconds and have no unrepeatable reply | A paused or disconnected instance looks the same, and would lose its replies sooner |
| Acknowledge a session when its instance closes | Only a request carries an acknowledgement, so closing would have to wait for one. It does not cover a killed process |

To avoid the bug, keep one instance open, or give short-lived programs their own client.
