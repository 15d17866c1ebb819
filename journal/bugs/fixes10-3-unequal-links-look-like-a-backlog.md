# fixes10-3: distant replicas looked like a backlog of replies

**Found by** a model tester of the day's fixes to the client and the gateway. No release had it.

**Symptom.** With two near replicas and two at 300 ms, 41 to 54% of 200 tiny reads per second got 503, without any fault.

**Cause.** The echoes of all replicas were compared with the round trip of the nearest f + 1. So [the reply window](../reply-window.md) stayed at its minimum.

**Fix.** Each replica's echo has a deadline from its own round trip. Like the link's, that estimate rises only while the window is unloaded or minimal.

**Failed attempt.** Twice the tentative estimate rose with the backlog itself, and delayed a write by 2.1 s at 10 Mbit/s.

**Test.** `distant_replicas_do_not_slow_steady_reads` (sim). In the tester's script, no call fails, and the slowest takes 0.44 s.

**Cost.** One estimator per replica.
