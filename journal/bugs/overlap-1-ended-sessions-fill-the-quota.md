# overlap-1: the replies of ended sessions starve an active session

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

**Fix**, from revision 3 on. Replicas cannot tell an ended session from a paused one. They now discard what is safe to discard, and charge the rest to the sessions that are no older.

| Rule | Argument |
|---|---|
| A request that lacks quota evicts a session that has only repeatable replies, is unused for 1 s, and since whose last use 64 sessions have opened | It has no outcome of a write without a key. Only new sessions trigger this, so a fixed set of sessions, as in reserve-2, or a stall does not |
| The reserve disregards replies of sessions that are unused for 1 s: each one's exempt reply, and others up to 4 MiB × age / (age + 10 s) for the requesting session | Ended sessions can have used only the discount of the age that they reached, so an older one has more. While all sessions are active, admission is unchanged |
| One limit for evicting any other active session: 2.25 quotas plus 4 MiB | Admitted replies stay a whole quota below it, so only exempt ones can reach it |

**Tests.** `replies_of_ended_sessions_starve_no_active_session`, `short_lived_readers_starve_no_new_session` and `short_lived_writers_starve_no_older_session_and_keep_their_replies` failed without the fix.
`backdated_sessions_get_a_bounded_discount` and `only_a_superseded_session_with_repeatable_replies_is_evicted_for_a_new_reply` check the bounds.

Real processes: four replicas of a debug build, 45 s, at load averages of 90 to 220. A listing reserves 4 KB. Each figure is one run's failed calls, of 9,000, or of 5,000 if the session starts after 20 s.

| Short-lived instances | Before | Only the discount and the limit | With the fix |
|---|---|---|---|
| 10 per second, 20 listings each | 7,608; 7,816 | 4,574; 3,744 | 0; 0 |
| 3.3 per second, 30 each | 6,560 | 0 | 0 |
| 1 per second, 100 each | 4,032 | 0 | 0 |
| One instance with 200 listings/s (control) | 0 | 0 | 0 |
| 10 per second, 20 each, also over the slow link | 7,714 | 4,894 | 0 |
| 1 per second, 100 each, also over the slow link | 5,989 | 0 | 0 |
| 10 per second, a write without a key and 19 listings each | 7,522 | 0 | 0 |
| 10 per second, 80 writes without a key each (control with the fix: 0) | 5,668 | 3,473 | 978; 0; 0 |
| 10 per second, 20 listings each; late start | 4,967 | 4,910 | 0 |
| 1 per second, 100 each, over the slow link; late start | 3,787 | 1,765 | 1,395, in its first 11 s |
| 10 per second, a write and 19 listings each; late start | not run | not run | 453, in its first 5 s |

The discount alone failed because throttled instances lived for up to 25 s, and were then nearly as old as the active one. A load like that of reserve-2 had no failed call, with or without short-lived instances.
With two replicas paused for 3 s and a third killed later, no write failed beside short-lived readers or keyed writers. Under the load of reserve-2, those faults failed 16 of the 600 reads with a timeout of 5 s, and none by an eviction.

| Option, rejected untried | Objection |
|---|---|
| Undo reserve-2's fix | It brings back unknown outcomes |
| Retain no read's reply beyond half of the quota | Any read could then be ordered twice, which weakens a promise. It does not cover writes |
| Evict sessions that were unused for a few seconds | After a stall, that is every session |
| Give each session a fixed allowance | One that is useful, times 1,024 sessions, needs the eviction of active writers |
| Acknowledge a session when its instance closes | Only a request carries an acknowledgement, so closing would have to wait for one. It does not cover a killed process |

**Cost.** A client can retain 4 MiB more, and over 64 sessions without unrepeatable replies a further quota of exempt ones. While 64 sessions open and the quota is full, a paused instance loses its replies to reads before 30 s have passed.
The record that proves its other requests unordered then expires as much earlier. Those reads failed until the fix of [progress-1](progress-1-reads-of-an-evicted-session.md).

**Open.** If the quota is full of replies that must stay, a new session is throttled like a short-lived one until it has outlived them. `short_lived_writers_starve_no_new_session` is the expected failure.
Whether the 978 overloaded calls above had that cause, or the machine's load, is unknown.

**Later.** A client now [acknowledges when it closes](../reply-credit.md), so only programs that end without closing leave their replies.
A [retention limit](../retention-limit.md) then replaced the rules above, and fixed the open part.
