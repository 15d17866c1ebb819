# Probes in place of repeats: keeping a delay from multiplying the load

## The problem

On [separate machines](rig.md), with 3,000 connected firms at 40,000 requests/s, one killed and two lying replicas caused waits of 8 s and more, and an overload lowered the accepted rate.
The limit there is the number of packets. A request normally takes five messages to and from clients: one submission and f + 1 replies.

Temporary counters on one machine showed that each of these mechanisms turned a delay into further messages, and so into a longer delay.

| Trigger | Reaction before | Now |
|---|---|---|
| No result for 50 to 150 ms | Each request went to up to f further entry replicas. The client's younger requests followed at once, and were forwarded twice. A backoff existed, but could settle at two thirds of the latency | One *probe* per client and interval. Requests fall back only after `UnknownRequest`, or at once when their entry replica disconnects |
| No answer for 250 ms | Each request polled all replicas, repeatedly, and all replied | Only a request that a later one has overtaken, or one per client if nothing is accepted |
| A poll for a request in the verifier's queue | `UnknownRequest`, a further submission and a second signature check | The poll waits for the batches that arrived before it |
| An executor's receipt was missing | All ten replicas replied | Its substitute replies |
| One acknowledgement was 500 ms late, or the backlog reached 2.5 s | The entry replica stopped forwarding, for up to 32 s in the first case, so clients sent to all replicas | Only on slow links. On fast ones, the limit counts the bytes that may still be on the links |
| An ordering delay of 500 ms | Clients sent to all replicas | Only attempts that last under eight ordering delays do |
| A connection failed | Every client asked all replicas for the membership, several times. It also took the next slot as its entry replica, whose load doubled | Only without a quorum, or after a wrong key. It draws its next entry replica |
| A report of the time took 15 ms | The client asked all replicas for the time each second instead of every 5 s | While calls continue, only the least round trip counts |
| An arrival was 200 ms old | It moved to the pool | Unless it is in a block |
| The verifier was saturated | A vote did not wait for the queued batches, so their requests were verified twice. Final blocks waited behind the vote | The vote waits for them, and earlier final blocks pass it |

## Why a probe

Silence does not tell a censoring entry replica from a slow cluster. I considered these ways to do so.

| Option | Objection |
|---|---|
| A longer fallback delay, from the measured latency | It reacts only after the first late result, so a stall still triples the messages. An entry replica that delays requests could raise it |
| Repeat only the oldest request, and the others once it is accepted, as TCP does | In a queue, the oldest is accepted next anyway, so its acceptance shows nothing |
| A budget of repeats | It must cover a whole burst at a failed entry replica, and then limits nothing |
| A poll to one other replica | Chosen. A replica that has the request stays silent, and one that lacks it says so |

The probe is for the *newest* overdue request. An entry replica that forwards in order but too slowly is caught by that one. If it forwards the newest instead, that overtakes the others, which then poll all replicas.
A faulty replica that is probed can stay silent, which costs one interval, or deny one request, which costs one fallback of that client's open requests.

**A first version** limited only the polls of forwarded requests. In a deep overload most requests had been sent to all replicas, so it still had 10 to 25 polls per request.
It also took any acceptance soon after a poll for a sign of lost replies, which the polls for missing answers triggered all the time.

## Measurements

2a8881aa against this change without the row on arrivals, both with the temporary counters. Three alternating runs on 32 otherwise idle virtual cores of an AMD EPYC, with ten unpinned replicas, 1,500 connected firms,
the traffic of `rig.toml` on 100,000 portfolios, and seed 61043. A 32nd of the replies was checked, without a violation. The changes were not measured one by one.

| | Before | After |
|---|---|---|
| 17,000/s, one replica killed and two lying for 7 s: p99, ms | 107, 125, 155 | 68, 84, 65 |
| The same: longest wait, ms | 276, 210, 258 | 118, 122, 92 |
| The same: stolen time, s | 3.7, 3.8, 10.2 | 0.6, 2.5, 2.2 |
| 36,000/s for 4 s: accepted per second | 22,600, 21,600, 17,500 | 28,800, 27,100, 21,600 |
| The same: p99, ms | 2,840, 3,244, 3,751 | 963, 1,211, 2,146 |
| The same: stolen time, s | 0.6, 1.8, 1.0 | 0.2, 1.3, 8.0 |
| The same, in its second half: submissions per request | 2.9, 5.0, 7.9 | 0.9, 1.0, 1.2 |
| polls | 5.7, 8.6, 11.4 | 1.4, 0.8, 0.7 |
| replies | 6.1, 9.1, 8.7 | 5.0, 4.7, 4.1 |

**One machine does not reproduce the waits of 8 s under faults**, since its packets are cheap. The earlier commit also lost more time to the host in those runs, so only the overload shows the gain clearly.
In it, arrivals moved to the pool on 5 to 10 of the ten replicas, nearly all because of their age. The row on arrivals came from that count, and its gain was not measured.

## Retries of many short backlogs

`verification/faults.toml` had seemed slower than with release 0.4. I did not compare the releases. With one execution thread per replica it is overloaded, and its 300 clients then sent up to
140,000 submissions per second for 250 accepted requests. Each client's backlog was shorter than its least window of 512 repeats, so every waiting request went to all replicas about every 2 s.

A refusal for overload now shrinks that window to the square of the backlog divided by 512, and at least 4. A backlog of 512 or more keeps a window of 512.
At first, that minimum was computed only at a refusal, so a window of 4 from the start of an overload outlasted the short backlog. In the simulator, with one of four replicas running at a time,
a client with 45,000 open calls then got 2 answers in 30 s from empty pools. The minimum now follows the backlog.

| Least window | Result |
|---|---|
| 4 | A backlog of 49,000 drained at 21 requests/s while ordering took 2 s. A repeat that takes over 250 ms frees its slot, and does not widen the window |
| An eighth of the backlog | A backlog of 1,000 beyond the reply quota missed its test's 10 s |
| The square | Both tests pass |

One pair of runs on a busy machine had that workload without its faults, at 1,135 requests/s for 20 s, with seed 7719 and an eighth of the replies checked. At the end of the traffic, submissions per new request fell from 98 to 32,
and the generator's mean use from 1.25 to 0.78 cores. **The accepted rate did not rise:** it was 536 and then 510 per second, and the longest wait 41 and then 40 s. The executors were the limit there.

## What remains

1. An overloaded entry replica's refusal still sends the request to all replicas, and so does each retry.
2. Forwarded batches have no priority over new submissions in the verifier, except at a vote. No replica refuses a request because its verifier lags.
3. Arrivals that wait 200 ms for a block still move to the pool on every replica.
4. Five messages per request remain. [Relaying replies](one-client.md#next) through the entry replica would make them two, but changes the wire.
