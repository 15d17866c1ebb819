# drain-1: calls failed for a minute after the round trip between replicas rose

**Found by** a model tester of recent fixes, on real processes, as a regression of the fix of [liars-9](liars-9-repeats-saturate-links.md) (812a2a84). No value was wrong.

**Symptom.** After the one-way delay rose from 1 to 400 ms, calls on lost objects timed out for up to 65 s. With a constant 400 ms they were answered. The lead of
[window-1](window-1-throttled-long-links.md) needs no loss: after a rise to 600 ms, most ordinary calls failed for 55 s.

**Cause.** Two windows took the longer route for a queue, each with its own estimate of the base round trip. That of the repeats rose by 20 ms per second. Meanwhile, a replica sent only 512 bytes or one
message of searches and of votes per round trip. That of the proposed bytes rose by 40 ms per second, and the least limit then needed another minute to recover.

A third fault also showed with a constant 600 ms. Admission took the time that receipts spend on the links for a queue at the executors, and kept its window at 1/16.

**Fix.** Both windows use `BaseRoundTrip`. A sender reacts to a late round trip by sending less, which changes a queue of its own messages. So late round trips that differ by less than a permitted queue, 300 or 500 ms, for 1 s plus
two round trips are the new base, and what they reduced is restored. Admission subtracts the ordering delay beyond 200 ms from the time until certification.

A first version permitted only 200 ms. On real processes with 500 to 700 ms one way, 10,452 of 24,000 calls then failed, against 1,518 now (one run each).
The minimum over a sliding interval was rejected without a trial, since it also follows a queue that varies but never empties.

**Tests.** Each fails without its part of the fix, and passes without the other part:

| Test | Without the fix |
|---|---|
| `calls_on_lost_objects_are_answered_in_time_20_s_after_a_rise_of_the_round_trip` | 60 of 100 calls time out |
| `load_is_accepted_after_the_round_trip_rises_by_a_second` | 5,062 of 6,000 fail |
| `long_links_do_not_shrink_the_admission_window` | 1,167 of 1,500 fail |

On real processes on a busy machine, these calls failed in the minute after the rise. Each number is one run, and "after" is the first version.

| Case | Before | After | Constant delay |
|---|---|---|---|
| 600 ms, 24,000 deposits, timeout 10 s | 19,030 and 12,453 | 2,225, 16,073, 5,822, 1,230 and 6,372 | 22 and 0 |
| 400 ms, 600 deposits for as many lost portfolios, timeout 30 s | 435 and 1 | 0 and 0 | 0 and 0 |
| The same with a timeout of 10 s | 597 | 599 | 64 |
| The same with 100 lost portfolios | 70 and 29 | 29 and 56 | 2 |

Overloaded links of 1 Mbit/s, with fast logs and with writes of 400 ms, gave the same failures and gaps with and without the fix (four simulated seeds each).

**Cost.** A constant queue of other traffic counts as a longer route. On slow logs or links, an unaccounted bottleneck can queue one more ordering delay of work before the admission window shrinks.

**Faulty replicas.** This follows from the source. A false echo changes only the windows toward its sender. The proposer's round trip stays within the range of the correct replicas', and no leader can raise the ordering delay.

## Still open

- With 400 ms, a call that finds an object lost takes about 9 s, and only about 10 calls on lost objects are answered per second. So at that rate the backlog of the rise stays, as in the table's third row.
  The simulator has the same latencies without any limit on repeats. The cause is that a vote has only the 32 oldest undecided requests, until a block has decided them. Two [attempts](#attempts-to-decide-more-requests-per-vote) failed.
  `thirty_calls_per_second_on_lost_objects_are_answered_on_long_links` is an expected failure.
- Calls fail for about 10 s after a rise to 600 ms, while the view timeout and the windows adapt. If the client's link has that delay too, a call takes 6.6 s without load. At 400 per second, up to 36% of the calls
  of a later 5 s missed a timeout of 10 s in the simulator.
- The base of a route whose jitter exceeds the permitted queue still rises only by the old steps.
- With the final version, 1,577 and 4,124 calls failed in the table's first case, the latter over 25 s. Each replica then waited seven times as long for a core as it ran. It was not tried on an idle machine.

## Attempts to decide more requests per vote

The table counts the calls that time out from 20 to 30 s in the expected failure's scenario, with one simulated seed.

| A vote has | 10 calls/s, of 100 | 20, of 200 | 30, of 300 | 100, of 1,000 |
|---|---|---|---|---|
| 32 statements, as in the product | 0 | 200 | 300 | 1,000 |
| 128, or 512 | 0 | 0 | 0 | 1,000 |
| 32, of which one covers all suspended requests up to a sequence number | 1 | 0 | 152 | 1,000 |

A larger vote only moves the limit, and lets a faulty replica enlarge blocks within f faults. The range cannot cover the requests from before a listing, which each need a promise. At 100 calls/s it did not help even after
each object had been rejected once, so there is a further limit, which is not diagnosed. Neither was kept.

## A log that becomes slow

Another lead was that results stopped for up to 19 s when a log first became slow while one replica was down. It has another cause, which was left as it is: about three terms fail until the view timeout has
[adapted](ordering-7-slow-log.md), and the votes that end each need the slow log. The gap is proportional, at 8 to 17 writes. On real processes it was 15.1 s with writes of 1.5 s.

| Log write | 200 ms | 400 ms | 800 ms | 1.5 s | 2.5 s |
|---|---|---|---|---|---|
| Gap in three simulated runs | 1.9 to 3.3 s | 3.1 to 5.8 s | 9.1 to 9.7 s | 12 to 16 s | 28 to 32 s |
