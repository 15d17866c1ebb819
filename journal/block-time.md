# Block time that survives wrong clocks

## Problem

A block had its leader's system time, and voters accepted 2 s around their own. When all clocks stepped 8 h forward for 2 s, block time went
with them and then stood still, so no checkpoint was cut and all requests stopped. A replica whose clock was 5 s behind never voted. Deadlines and
retention add two demands: one leader may advance block time only a little, and a wrong clock must not expire a day of idempotency keys.

## Options

All were judged by reasoning; the chosen one has simulated tests in `selex-agreement/src/tests/clocks.rs`.

| Option | Why not |
|---|---|
| The median of the voters' system clocks | It follows a step of all clocks |
| The parent's time plus the monotonic time since | Each block becomes the next anchor, so a faulty leader gains the tolerance in each of its 16 views |
| Clocks in frame headers, each replica following the (f + 1)-th highest | It can only raise clocks. Lowering one needs a round trip, or a pause of all replicas would be lost from block time |
| The median of the peers' clocks | Faulty replicas can keep two groups of correct ones apart for ever |
| Never jump, not even at a start | After an outage of all replicas, a request could be ordered long after its caller's timeout |
| **A monotonic clock with an offset; the fault-tolerant midpoint; slewing toward the system clock** | Chosen |

The slew of 2% bounds the error of a deadline. It makes a lasting step slow to follow: 5 s take 4 minutes. The price of counting outages is that a start
of the whole cluster trusts the median system clock.

## Found on the way

The new messages changed the random draws of the test with 20% message loss, and it failed: timeouts had backed off to 2 s, and repetitions of lost messages
with them. Repetitions now ignore the backoff. Over 24 seeds, the median of the longest wait fell from 2.2 to 1.8 s, and the worst from 9.8 to 5.2 s.
