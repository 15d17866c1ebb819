# history2-3: with a round trip of about 1 s, a steady client got no call accepted

**Found by** a model tester (history).

**Symptom.** Of 250 calls at 10 per second to ten idle replicas, 16 to 34 were accepted, and none after the first seconds.

**Cause.** Attempts of 1 s arrived just before their deadlines, and were refused as overloaded. That shrank the congestion window to one request. Each request had to learn anew that
its link needs longer attempts, and left the queue with too little time for that.

**Fix.** Such a refusal no longer counts as overload, as in [history2-2](history2-2-link-window-on-a-distant-link.md). The client keeps the link's round trip (`tracker/round_trip.rs`), which a pause does not raise. If it exceeds half of an attempt's
lifetime, attempts follow each other without a proof of expiry, and last four round trips, but at most their call's age. A longer first attempt was rejected: a cancelled call could then apply later than documented.

On real processes, all calls were accepted: 250 at 10 per second, 1,500 at 100 per second, and 200 with 1,060 ms.

**Tests.** `steady_calls_succeed_if_the_round_trip_is_near_the_lifetime_of_an_attempt` (sim), in which 218 of 250 calls had failed, and `estimate_rises_after_consecutive_late_responses_and_not_after_pauses`.

**Cost.** On such a link, a call still takes three attempts and about 3 s.
