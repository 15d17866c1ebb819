# A client's packets besides its request and reply

## Problem

With a connection per firm, [a coordinator's packets](time-profile-of-release-0.5.md) limit the cluster. Besides polls and replies, four kinds of them grew exactly when the cluster was late, overloaded or missing a replica:
time queries, retries after refusals, heartbeats and redials. TCP also acknowledged nearly every message separately.

The simulator now counts the messages between clients and coordinators, and `client_messages.rs` guards them. It has one tracker for all firms, and no TCP.
Packets come from `benchmarks/packets.py`, as out/in at the clients per offered request. Those are single runs unless several values are given, on six cores of a machine that was loaded to twice its cores.
So their counts mean something, and their waits do not. Every reply was checked, without a violation.

## Time queries

A round costs 20 packets out and 10 in, which is 0.3/0.15 per request at 13 requests/s and one round per 5 s. From a round trip of 15 ms on, a client asked once a second, in case its *next* call had a short timeout.

| Option | Result |
|---|---|
| Always 5 s | An idle distant client's first short call fails again ([interfaces-1](bugs/interfaces-1-occasional-short-calls.md)) |
| **Only a client without a call for 2 s asks more often** | Chosen. A busy one knows its timeouts. Its first shorter one waited a round trip, and often failed ([relay-1](bugs/relay-1-first-short-call-of-a-busy-client.md)) |
| **That interval counts the ordering delay too** | Chosen. No call can meet a timeout below the sum, so a slow cluster is asked less often |
| 20 s while all timeouts exceed 2 s | Not built. It would save 0.23/0.11, but a first call with up to 1.6 s would wait for the time instead of 0.4 s, and an attempt of 1 s could lose 0.4 s |
| The time in each reply | Not built. One replica relays the replies, and the median needs 2f + 1 recent reports. A delayed report also needs its query's marker |

| Simulated rounds in 60 s of calls | Before | After |
|---|---|---|
| Round trip of 0; 20; 300 ms | 12; 60; 16 | 12; 12; 12 |
| 20 ms, with one call per second | 60 | 12 |
| A delay that varies up to 100; 500; 1,500 ms | 13; 52; 26 | 12; 21; 26 |

A late report still causes one more round, which the estimate of the round trip needs. With real processes and a round trip of 20 ms, the packets with data fell from 2.06/4.91 to 1.39/4.16, polls and direct replies included.

The link's window also asks for the time after each 8 KiB without an answer, which a firm reaches once its answers take 2 s. By calculation, that adds up to two rounds per 5 s.
A first marker after 24 KiB would avoid them. It was not kept: its gain was not measured, and `overload_of_the_disks_causes_no_replay` had one replay with it, for a cause that was not traced.

## Refusals

An entry replica's refusal sent the request to all replicas, and so did each retry from 100 ms on. A request that all refused was submitted 49 times in its first second.

| Option | Result |
|---|---|
| One refusal starts the backoff | Not built. Each faulty replica could delay a call by 500 ms, or end a short one |
| Ask f further replicas at once | Not built. It takes as many messages as the next option at its worst, and several of them may forward the request |
| **Ask one further entry replica at a time, and back off once f + 1 have refused** | Chosen. f replicas that always refuse cost a client f submissions in all. A verdict takes f + 1 round trips instead of two |
| **The backoff starts at 500 ms** | Chosen. A replica refuses such a call only if its queue takes over 250 ms |
| **A retry draws a new limit on its wait** | Chosen. The draw came from the signature alone, so a retry repeated it for up to 5 s |
| **A forwarded request may wait longer** | Chosen, with a factor of 1.2. The most optimistic replica admits a request, and each of the others then sent a refusal |

These are simulated submissions and refusals per offered request, with ten replicas and firms of 13 requests/s. All rows accepted 309 to 312 of the 312 requests/s that are possible.

| Load and timeout | Before | One replica at a time, and 500 ms | And a new draw | And a factor of 1.2 | Or 1.5 |
|---|---|---|---|---|---|
| 1.5 with 60 s | 4.05; 2.32 | 1.79; 0.47 | 1.64; 0.32 | 1.47; 0.21 | 1.41; 0.22 |
| 1.5 with 10 s | 3.50; 2.09 | 1.39; 0.48 | | | 1.23; 0.21 |
| 1.5 with 2 s | 1.00; 0.28 | 0.79; 0.19 | 0.79; 0.19 | 0.81; 0.15 | 0.80; 0.13 |
| 3 with 0.5 s | 0.61; 0.37 | 0.61; 0.39 | 0.61; 0.39 | 0.62; 0.27 | 0.63; 0.24 |

With 1.5, more requests of the last row expired in the pools, and its polls rose from 0.00 to 0.08, against 0.04 with 1.2. With timeouts of 100 ms at load 10, 112 calls expired without the factor, and 9 with 1.2.
One row got worse: at load 1.1 with attempts of 1 s, the p99 rose from 3.4 to 4.2 s, while the median fell from 1.5 to 1.1 s.

| 190/s from 15 firms with timeouts of 10 s, three alternating runs | Packets | Accepted per second |
|---|---|---|
| Before | 13.6/11.3, 14.2/11.9, 13.5/11.3 | 118, 118, 116 |
| All changes here | 5.6/5.0, 5.5/5.1, 5.5/5.0 | 107, 118, 116 |
| And relayed replies | 4.6/3.9, 3.5/2.9, 4.5/3.8 | 116, 119, 119 |

A replica now counts a refused request only if it is the first to refuse it. So the replicas' counts add up to about the refused requests, and the dashboard's median is a smaller part of those than before.

## TCP acknowledgements

Linux delays an acknowledgement for 40 ms, but leaves that mode each time that this timeout passes. An echo program with 40 connections compared the places to clear `TCP_QUICKACK`:

| Requests per second, and response time | Before a read within 100 ms of the last | Before each read | At each write | Both |
|---|---|---|---|---|
| 13, 20 ms | 1.68/1.19 | 1.63/1.19 | 1.52/1.19 | 1.52/1.18 |
| 13, 70 ms | 1.60/1.58 | 1.54/1.54 | 1.52/1.55 | 1.51/1.52 |
| 1.7, 20 ms | 1.99/1.10 | 1.94/1.09 | 1.89/1.10 | 1.92/1.10 |

Each write now clears it, which costs a system call. The first rule stays for busy connections that only receive. No socket option lengthens the 40 ms, so the rest of these packets remain:
a reply carries the acknowledgement of its request only if it is that fast.

## Heartbeats

A replica acknowledges a client's frames with a heartbeat if it has written nothing for a tick. That counted from its last write, so on a quiet connection any tick between a request and its reply sent one.
It now counts from the read. The longest silence stays at 1 s, so clients of 0.5 need no other rule. A delay of 2 s was rejected, since it would take a second from the round trip that a client tolerates.

With this change and the previous one, the packets fell from 5.55/5.24 to 5.28/5.06, and at 1.7 requests/s per firm from 9.00/7.37 to 8.62/6.85.

## Redials

| Option | Result |
|---|---|
| A backoff of up to 2 s on every link | Rejected. In a rolling upgrade, a client could lack the restarted replica when the next one stops, and a query would wait that long for its error |
| **A pause of a quarter of the outage, up to 2 s, while 2f + 1 other links are open** | Chosen. An outage of under 1 s has no pause. A query, or the loss of that quorum, ends it at once |

With one replica killed, the packets that open or close a connection fell from 0.38/0.38 to 0.04/0.04. A pause ends at the client's next tick, which spreads the clients over 500 ms without a random number.

## Result

| With relayed replies, at 13 requests/s per firm | Packets |
|---|---|
| No fault | 2.01/1.77 |
| A round trip of 20 ms | 2.18/1.96 |
| One replica killed and two lying | 2.18/1.98 |

## What remains

- At 1.7 requests/s per firm, a request takes 5.1/3.2 packets, over half of them for the time. That load depends on the number of clients, and not on their rate.
- Below about 600 requests/s, an entry replica with a backlog takes its links for slow, and its clients send to all replicas (`can_forward`). That is much of the first two rows' submissions beyond one.
- A connection with a key, such as a change feed's, still gets a heartbeat per second.
- A coordinator's packets to its peers and workers are unchanged. Votes, tasks and batches are each on a request's critical path, so merging them [adds latency](write-pacing.md).
