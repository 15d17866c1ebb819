# interfaces-3: an outdated round trip let an abandoned call apply seconds later

**Found by** a model tester of the interfaces.

**Symptom.** A link had a round trip of 1.4 s, and was then fast and idle for 15 s. A deposit that was abandoned during an outage applied over 2 s after the disconnect.

**Cause.** Only a marker or an accepted call lowered the estimate that lengthens attempts, and light traffic sends no markers.

**Fix.** While the estimate can lengthen attempts, each refresh of the time also sends a marker. A time report cannot serve as the sample: it does not name its request, and several can be in flight.

**Test.** `attempts_are_short_again_after_an_idle_link_has_become_fast` (sim). Without the fix, it fails at an attempt of 1.9 s.

**Cost.** One more small message per replica and refresh, on links with a round trip over 0.5 s.

**Open.** If an outage begins within 5 s after the link has become fast, the old estimate can stay in use until f + 1 replicas respond.
