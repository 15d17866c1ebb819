# transfers-1: a test of backups over a long link failed on a busy machine

**Found by** test runs on a busy machine.

**Symptom.** `backup_fills_a_link_with_a_round_trip_of_two_seconds` usually took 23 s, and at times exceeded its 50 s.

**Cause.** The test is meant to delay the link from the first fetch on, and polled for that fetch. In 2 of 40 runs on four cores, eight fetches had arrived by then, and those runs took 47 and over 50 s. The others took 21 to 30 s.
The window had then measured a round trip near zero, and only a minimal window can raise its estimate. That is a rise of the round trip by 2 s, like [window-1](window-1-throttled-long-links.md), and outside the supported range.

**Fix.** The mock sets the delay before it answers the first fetch. The delay, the workload and the timeout are unchanged.
