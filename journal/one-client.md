# One client's rate, and one link for its windows

## Why one `Client` made only 10,000 calls/s

A log of refusals showed only `ReplyQuotaExceeded`. The benchmark's firm had a weight of 1, whose quota holds about 7,500 replies. A session releases only a prefix,
so the rate is that number divided by the *slowest* latency. On a busy machine that was 0.5 s. The benchmark's firm now has a weight of 256, as a client at that rate also needs for its idempotency keys.
The load generator also signed all of that firm's requests on its connections' thread, and now spreads them.

The [reply credit](reply-credit.md) had three faults of its own, found by reading and not measured separately:

- It applied to each session, and a backlog has one session per 16,384 calls. It now covers their sum.
- An acceptance raised it to the very limit that a refusal had just shown. Both now set it to three quarters of that.
- It grew while nothing waited for it, and by an eighth per round trip. It now grows only while it limits, by 1/32.

## The core

| Before | Now |
|---|---|
| Markers were polls for no request. The clock guessed how long a report had taken | A request for the time carries a marker, which its report echoes |
| An estimator, a base round trip, a baseline and a bandwidth from bursts | One `RoundTripEstimator`. The window follows the delay that its bytes add to it |
| A probe per renewed attempt | The next marker's round trip |
| Queues for the link, for congestion and for repeats; two token buckets | Flows with a `Window` each, which the link serves round-robin. A client's repeats are a flow |

The reply credit keeps its own queue, since it needs the order of the numbers. The code is no shorter: five files became three of about the same size in all.

What failed on the way, in the simulator:

| Attempt | Result |
|---|---|
| Only the confirmed estimate for the window and the fallback | It rises after two round trips, and 322 of 2,000 calls of a burst at 250 ms failed. They use the tentative one |
| Growth by 16 or 8 times per round trip | A burst on a slow distant link took 17 and 15 s, with a limit of 12 s. It is 4. Polls now also wait for two round trips |
| Every repeat that was due again shrank its window | Renewals on long links starved, and 974 of 6,000 calls failed. Only overload shrinks it |

Some scenarios depend on their seed, with the earlier client as with this one. These are the failing seeds:

| Scenario | Before | After |
|---|---|---|
| `stall_below_the_capacity_causes_no_refusal` | 4 of 12 | 2 of 12 |
| `results_continue_while_links_of_1_mbit_are_overloaded` | 3 of 18 | 4 of 18 |
| `status_reports_the_share_of_replies_that_came_after_their_timeouts` | 2 of 6 | 1 of 6 |

## Short timeouts

The report now counts a reply after its timeout as a failure. That showed two states at ten times the capacity: 1,478/s while the generator kept up, and 150 to 720/s with a send delay of over 100 ms.
The generator gave a late call only its remaining time. A client with one call of a few milliseconds then asked all replicas for the time ten times a second, *for ever*, which made the generator later still.
A late call now keeps its timeout and starts in the past, and a short refresh interval ends after a minute without such calls. A call that follows one that ended in the client is signed only if it is sent.

## CPU time with many connections

The generator's profile is flat: about 15% is signing, and the rest is TCP, TLS and the tracker, all on cold caches. No entry or exit of a system call has over 1.5%.
`io_uring` would save only those, so it was not built. The lever is the number of packets:

- Half of all segments were pure acknowledgements. With `TCP_QUICKACK` off, a message of 200 bytes takes 1.85, 1.6 and 1.5 segments at 7, 27 and 100 messages per second and connection, instead of 2.
  The call took about 2% of the time of rarely used connections, so it is made only within 100 ms of the previous read.
- The driver's timer woke it once more after each call, and each round visited all timeouts.

Together they gain only about 3%. **The shards' budget of 6 µs is missed by a factor of two.**

## Measurements

Three alternating runs on 32 otherwise idle virtual cores of an AMD EPYC without AVX-512, with seed 5521, phases of 3 s and a 32nd of the replies checked; the gateway's were all checked. None had a violation.
Both commits have the benchmark's changes to the weight and the counting. They precede that day's changes to the replicas, and the fix for late calls.

| | Earlier client | This client |
|---|---|---|
| 3,000 firms at 40,000/s: generator, µs per request | 104, 105, 102 | 101, 110, 99 |
| The same: a coordinator's shards | 12.6, 12.7, 12.4 | 12.1, 13.4, 12.0 |
| One `Client` at 30,000/s: p99, ms | 46, 47, 45 | 46, 53, 46 |
| One gateway, calls/s | | 33,100, 28,800, 33,700 |
| Accepted within 100 ms at load 3, per second | 1,398, 1,390, 1,471 | 1,373, 1,347, 1,430 |
| The same at load 10 | 377, 154, 1,478 | 346, 180, 718 |

The host withheld 13 s from the second run of this client, and at most 2.4 s from the others. Offered 60,000/s, one `Client` got about 45,000/s with both. Its requests then waited in the replicas' pools, for up to 0.7 s.

Three later runs had c3eef112, with the fix for late calls and the replicas' changes, and seed 7714. **The host withheld 276, 169 and 61 s from them**, and they have no baseline, so they prove no gain.

| | Runs |
|---|---|
| One `Client` | The first two fell behind at 45,000/s. The third accepted 44,650/s with a p99 of 65 ms, and 51,200 of 60,000/s |
| One gateway, calls/s | 26,900, 28,300, 41,900 |
| Python's `AsyncClient` with 500 concurrent reads, unchecked: calls/s; µs per call | 11,600, 14,900, 13,500; 123, 109, 118 |
| Accepted within 100 ms at load 3; at load 10 | 380, 1,344, 934; 156, 1,079, 274 |

**Neither 60,000 calls/s nor the target at load 10 is shown.** The generator's p99 send delay was still over 100 ms, so late calls may not have been its only cause.
Its two cores also ask ten replicas for the time about 2,000 times a second.

## Next

0. Repeat load 10 on a quiet host, and with the generator on its own machine.
1. Let the entry replica relay the executors' authenticated replies. That turns f + 1 packets and their acknowledgements into one, which is the only large gain left for thousands of firms.
2. Acknowledge ranges of replies, so that one slow request does not hold a light client's quota.
