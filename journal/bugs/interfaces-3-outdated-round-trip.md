# interfaces-3: an outdated round trip let an abandoned call apply seconds later

**Found by** a model tester of the interfaces.

**Symptom.** A link had a round trip of 1.4 s, and was then fast and idle for 15 s. A deposit that was abandoned during an outage applied over 2 s after the disconnect.

**Cause.** Only a marker or an accepted call lowered the estimate that lengthens attempts, and light traffic sends no markers.

**Fix.** While the estimate can lengthen attempts, each refresh of the time also sends a marker. A time report cannot serve as the sample: it does not name its request, and several can be in flight.

**Test.** `attempts_are_short_again_after_an_idle_link_has_become_fast` (sim). Without the fix, it fails at an attempt of 1.9 s.

**Cost.** One more small message per replica and refresh, on links with a round trip over 0.5 s.

## An outage right after the link became fast

**Symptom.** If an outage began within 5 s after the link had become fast, the old estimate stayed in use until f + 1 replicas responded.

**Fix.** The estimate lengthens a call's attempts only once a marker that was sent after the call's start has confirmed it. A marker that took over twice the estimate,
or was on its way during such a pause, confirms nothing. A call requests that marker if the estimate could matter. An attempt lasts at most the call's age, so the first two lose nothing by the wait.

**Test.** `attempts_are_short_as_soon_as_a_link_has_become_fast` was an expected failure. On real processes, a gateway's round trip fell from 1.4 s to none, and two or four replicas of four were paused at once.
A deposit was abandoned after 2.15 s, and the replicas resumed 1.03 s later. It applied in 3 of 4 runs before the fix, and in 0 of 8 with it.

**Cost.** Up to four markers a second while calls start on a link with a round trip over 0.5 s.
