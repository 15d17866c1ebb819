# delays-2: after slow log writes, an abandoned call applied up to 10 s later

**Found by** a model tester of the ordering delay, as a regression of the fix of [ordering-7](ordering-7-slow-log.md#the-remainders).

**Symptom.** Log writes took 1 s, and then stalled. The deposits of 29 HTTP callers were ordered up to 9.9 s after their disconnects. A caller that waits the documented 1 s,
sees no effect and sends again has both applied.

**Cause.** Attempts grew with the ordering delay that the replicas report, which a caller cannot see.

**Fix.** That part is undone, since a repeated effect is worse than failed calls. The delay only decides whether an attempt is renewed without the proof of its expiry.
Longer attempts for keyed calls alone would prevent the repeat, but not the late effect.

**Test.** `long_ordering_delay_lengthens_no_attempt`.

**Cost.** Log writes of over about 1.25 s again ordered no attempt of 1 s, until [another fix](ordering-7-slow-log.md#writes-of-over-125-s). On links with 0.8 s of delay, attempts grow only once the client has measured its round trip. Its first calls then
took 11.6 s instead of the later 7.6 s.

## The first calls

**Cause.** Light traffic sends no markers, so only failed attempts revealed a slow link.

**Fix.** A report of the time that takes over 0.5 s starts a measurement with markers. As before, only two consecutive slow markers raise the estimate, and
a call [needs its own confirmation](interfaces-3-outdated-round-trip.md#an-outage-right-after-the-link-became-fast).

**Test.** `first_calls_on_slow_links_meet_the_default_timeout` was an expected failure. `stalled_log_writes_lengthen_no_attempt` guards against the original bug, and passes without this fix too.
On real processes with 0.8 s of delay on all links, the first eight calls of a gateway that had been idle for 15 s took 9.0 to 12.0 s before, and 6.0 to 9.1 s with the fix. Later calls take 6 s. These are single runs.

**Open.** A call that starts together with the gateway takes up to 16.9 s, before and after. The handshake and the first report precede its signature, and the link's measurement overlaps its first attempts.
`call_of_a_connecting_client_on_slow_links_meets_the_default_timeout` is the expected failure. It models the handshake as two round trips, and passes without one.
Two attempts left it failing: counting the first report's wait as one sample of the round trip, and as the whole estimate. The second would also let a single pause raise the estimate.

## The outage during those first calls

**Symptom.** The status reported for 3.5 s that no request was finishing, although every call succeeded.

**Cause.** The first attempts arrived after their deadlines by the block clock, so no new block could have them. They are pooled until a final block proves their expiry, which takes seconds on such
a cluster, and the monitor counted them as waiting.

**Fix.** A pooled request counts as waiting only once one of its attempts has arrived before its deadline. One that then expires unordered is still no progress.

**Test.** `cluster_with_slow_links_serves_without_an_outage`, in the simulator only.

**Cost.** If all attempts arrive too late, the status says "Serving", as it does on a fast cluster.
