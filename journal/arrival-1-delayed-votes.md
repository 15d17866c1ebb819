# arrival-1: a faulty leader can delay a request's effect by seconds

**Found by** a model tester of ordering, with a patched leader. It is a regression of judging a block's age [by its arrival](ordering-7-slow-log.md).

**Symptom.** The leader sent the rest of its term's blocks at once, and delayed each vote by less than a view timeout. With links of 20 to 80 ms, the read after a deposit with a
timeout of 1 s ended after 4 s, and showed the deposit. That was one run, without a control.

**Cause.** A block's age stops at its arrival for the whole term, so the bound is about 16 view timeouts. The blocks' contents and order are fixed by then, so no later request passes the delayed one.

**Not fixed**, and without a test. The earlier rule was not restored, since it ordered no call at all with log writes of over 1.25 s. Untried: excuse the wait for the leader's vote only up to the measured
duration of a quorum's round of votes.
