# reserve-1: on a slow link, overlapping repeats kept a keyed write from being ordered

**Found by** a model tester of recent fixes.

**Symptom.** With a round trip of 1.4 s, a keyed deposit that was repeated every 1.2 s or 0.8 s timed out after 20 s. It applied once the repeats had stopped.

| Cause | Fix |
|---|---|
| A renewal needed a round trip since the *newest* call's start, which frequent repeats never left. This was a regression of [interfaces-3](interfaces-3-outdated-round-trip.md#an-outage-right-after-the-link-became-fast) | It computes a deadline for each present call, from that call's own confirmation, age and timeout, and takes the latest |
| Each repeat signed an attempt of 1 s, which postponed the renewal and its link probe | A repeat signs nothing while a present call awaits a renewal. The calling thread signs only a request that was never sent |

Signing the longest attempt when a repeat joins was rejected untried: those attempts would still postpone the link probe.

**Tests.** `overlapping_repeats_postpone_no_longer_attempt` failed without the fix. It requires the same first long attempt with and without repeats, for three round trips and seven intervals.
`repeat_inherits_no_lifetime_from_cancelled_calls` guards against late effects, and passes without the fix too. Both use the tracker alone, since the simulator merges overlapping calls.

Real processes, three deposits each, of which none applied twice:

| Round trip, interval of repeats | Before | With the fix |
|---|---|---|
| 1.4 s, 1.2 s | timeout | 3.6 s |
| 1.4 s, 0.8 s | timeout | 4.0 s |
| 2.2 s, 2 s | timeout | 6.0 s |
| 1.4 s, none | within 4 s | 3.6 s |

**Cost.** A repeat that joins a call during an outage waits for that call's renewal, which can take one more round trip. The driver, not the calling thread, signs repeats.
