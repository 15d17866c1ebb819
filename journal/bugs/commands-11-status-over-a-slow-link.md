# commands-11: commands took all replicas for unreachable over a slow link

**Found by** a search for other fixed timeouts after [commands-10](commands-10-slow-activation.md).

**Symptom.** With 0.8 s of delay on the operator's link to a healthy cluster, `status` reported UNKNOWN, and `logic set` and `replace` refused.

**Cause.** The first query's timeout of 2 or 3 s included the handshake. `logic show` and `abort` had the same timeout.

**Fix.** `Connection::measure_query_timeout` first waits for f + 1 answers, up to `--timeout` or 10 s. The status query gets twice that time, and at least its earlier timeout. Up to f faulty replicas cannot lengthen it.
A single round of queries was not enough on real processes: the first handshake times out after 3 s, which fails them. So a round that fails slowly is repeated, and refused connections still fail at once.

**Cost.** One more round trip. If at most f replicas answer and another is silent, these commands fail that much later: `status` after 12 s in place of 2 s.

**Test.** `commands_wait_for_the_status_on_slow_connections`.

**Not changed.** `scrub` and `client list` succeeded over the same link; for `backup`, see [commands-13](commands-13-lease-of-an-outdated-offer.md). Each query of `scrub` still has 5 s, and each of the dashboard its documented 0.8 s.
`status` and `logic show` have no `--timeout`, so 10 s limits them to a round trip of about 2 s. A replica that is far slower than the fastest f + 1 still counts as unreachable.

**Later.** Each round trip of a handshake now has its own timeout of 3 s, so the first attempt connects at a round trip of 2 s. `first_attempt_connects_over_a_long_round_trip` checks that.

**Later.** `scrub`, `drain` and the check of a restore's source use the same measured timeout, which is at least `PROGRESS_TIMEOUT`. Through a proxy with a round trip of 2 s, `status`, `logic show` and `upgrade show` succeeded in 8 s, and `scrub` in 16 s. That was one run by hand.
