# A reply credit for each client, and one timeout for connections

## Problem

One `Client` was to make 60,000 calls/s. Offered 30,000/s on an idle machine, it accepted 13,400/s with a p50 of 1.8 s, while each stage of the replicas took a few milliseconds.
I expected signing or the client's task to be the limit. It was the reply quota: 36% of the requests were refused, and timers took over a third of the client's profile.

An acknowledgement covers only a prefix of a session, so one slow request fills the quota with the later replies. The client then never recovered:

- A waiting request kept the acknowledgement from its first signature, so it was often refused and signed again.
- Each answer released two requests, whatever space there was, and they went to all replicas.
- Every waiting request had a timer for its polls.

## Decision

The credit is a `Window` on a request's *lead*: its number minus its session's acknowledgement. A refusal by f + 1 replicas lowers it to half of that request's lead.
It doubles per round trip up to 256, and then grows by an eighth. Requests beyond it have no poll timer, and leave in order through the entry replica. Every eighth is signed again, since replicas keep the highest acknowledgement.

| Rejected | Reason |
|---|---|
| Replicas state the credit in bytes | The client cannot plan a request, so it does not know what a reply costs |
| Callers wait for the credit before they sign | Timeouts would be handled in two places, one of them outside the simulator |
| A barrier acknowledges a session that is left | It takes a sequence number. `Command::Acknowledge` existed for the legacy format, and takes none |

`Client::close_sessions` sends that command, and so does a refusal for the quota, for the sessions that the identity has left. This replaces moving a waiting request into such a session.

**A mistake.** The first version let whichever request was refused last stay in flight, so that the session would learn when the quota had space. If that was not the oldest, it was refused for ever.
All 420 simulator scenarios passed, and `burst_over_the_reply_quota_completes` found it.

**The eviction classes and the age discount stay.** A killed program never acknowledges, and the existing scenarios require that it starves no other.

## Fewer polls

The first poll after an answer goes to as many replicas as make 2f + 1 with those that have answered: four instead of seven when one of four replies is missing.
The poll after silence waits twice the typical latency, within 0.25 to 1 s. That average now starts from the first sample, not from zero, which mattered for firms that call rarely. Neither change was measured alone.

## Time

`RoundTripEstimator`, `Window` and `PROGRESS_TIMEOUT` are in `selex-types`. The timeout replaces four of the transport's, and applies to each round trip of a handshake.

Two controllers could not be removed:

| Controller | Attempt | Result |
|---|---|---|
| `bandwidth.rs` | Grow the link's window by the delay that its bytes added, at most fourfold or sixteenfold per round trip | `burst_succeeds_on_a_slow_distant_link` took 15.3 s and 13.2 s, with a limit of 12 s |
| `link_probe.rs` | None | The least round trip does not include the transfer of one large request, which the probe measures |

## Signing

In a profile, the multiplication by the base point took about 6.5 µs of a signature, and SHA-512 and the inversion about 1 µs each. That is near what scalar code can do.
Eight signatures at once with AVX-512 might take 2 µs each, by estimate, but no maintained library offers that. So callers sign on their own threads.

## Measurements

**Neither target is shown.** No quiet machine was available after the change. With load averages of 35 to 120, `benchmarks/gateway.py` made 8,400 to 12,700 calls/s, at 43 to 55 µs per call in the gateway.
`request_path.py one-client` accepted only 3,100 to 5,600/s there, and a quarter to a third of its requests were refused at first. In the run whose stages were read, the replicas were the limit: a block took 43 ms.
So the credit's gain is known only from the tracker's model, in `throttled_backlog_keeps_its_rate_while_ordering_takes_2_s`.

## Next

1. Run both benchmarks on a quiet machine, and count the refusals by reason. If the quota still dominates, start the credit below the session's window.
2. Measure the client shards with ten replicas. Their code is unchanged, and most of their time is the kernel's work for each reply.
3. Merge the three queues of waiting calls: for the link, for congestion and for the credit.
