# Replies through the entry replica

## The problem

With a connection per firm, each of a request's four replies was a packet, and so was its acknowledgement. That put the floor at five packets each way, and
[the profile of release 0.5](time-profile-of-release-0.5.md) showed coordinators at the limit of their network, about 41,000 packets/s. A late reply then caused four or more polls, which made more replies late.

## The design

[The manual](../docs/admission.md#relayed-replies) has the rules.

| Question | Choice | Rejected |
|---|---|---|
| How does the client know who answered? | A 16-byte keyed BLAKE3 of the request's and the answer's digests. The key derives from the preimage of the reply address, under its own domain | A signature costs 50 µs at the client per executor. A TLS exporter would change with each reconnection, and not exist in the simulator |
| How does it reach the relay? | Inside the executor's receipt | A message of its own needs its own buffer for blocks that the relay has not applied, its own rate limit, and a copy of the result |
| When does the relay send? | When it certifies the outcome. It then has f + 1 matching receipts, so it needs no timer, and a liar's answer never reaches the client | Waiting for 2f + 1 authenticators tolerates wrong ones without a poll, but needs one from every replica, a hop later |
| Right receipts with wrong authenticators? | The client names up to f distrusted replicas in its subscription, and the next in the bucket's ranking reply directly in their place. This also ends the polls that a replica caused which lied only to clients | Returning to direct replies would let three replicas restore the five packets for everyone |
| A peer forwards a request again, to become its relay | A request with two entry replicas gets direct replies | Keeping the first lets the faster, faulty one drop the reply |
| Large replies? | Over 4 KiB, directly | Relaying them fixed the simulator's test of clients2-10, since the client gets one copy. But one connection then has all of a client's bytes, and reaches its limit of 16 MiB sooner |
| Always? | Only with more than 32 clients. The entry replica decides, and says so in its heartbeat | Always relaying added 2 to 3 ms for a few gateways, whose replies share packets anyway. A rule by the client's rate would not bound the packets: 400 firms at 100 requests/s each are as bad as 3,000 |

A relay can accuse a correct executor. So distrust only adds replies, needs two failures, covers at most f replicas, and expires. A poll that no new suspect explains replaces the relay, which costs no message.

Polls ask as many replicas as answers are missing, then f more, then all. The first poll after silence asks f + 1 replicas. After a probe whose request was only slow, the next waits four typical latencies, up to 2 s.

That was not enough for firms with three calls per second in an overload: on [the slice](connected-firms-on-many-machines.md), 28% of the requests polled, and each took 10 packets. Such a client hears nothing for 250 ms between most
acceptances, and its average latency takes 20 s to follow a queue. Now a client whose latest call took over 250 ms expects that latency, and first polls only one replica. Doing so for every poll delayed the recovery after heavy loss of messages. In a unit test with four replicas, 60 calls take 25 polls instead of 77.

## Real processes

`benchmarks/packets.py` on an otherwise idle machine with 32 cores: ten replicas, 60 firms with 13 requests/s each. `1cc82f08` alternated with the first version of this change, which relayed for any number of clients.
The cells are the three runs, and every reply was checked. Neither has [the other savings](client-packets.md).

| | Direct | Relayed |
|---|---|---|
| Packets per request from clients; to them | 5.24, 5.25, 5.27; 4.90, 4.89, 4.90 | 2.24, 2.00, 2.03; 1.32, 1.20, 1.21 |
| Mean wait; p99, ms | 7.9, 8.2, 8.7; 13.3, 13.4, 14.0 | 11.2, 11.0, 11.0; 16.8, 15.9, 16.2 |
| With a round trip of 20 ms to the clients: packets from them; to them | 6.56, 6.58, 6.63; 5.60, 5.60, 5.64 | 3.60, 3.60, 3.64; 2.33, 2.20, 2.26 |
| Mean wait, ms | 29.7, 29.3, 29.9 | 31.8, 32.1, 31.7 |
| Shared connections: p50 of `peak` at 500/s, ms | (timed out), 12.4, 12.1 | 13.8, 14.4, 14.0 |
| `trading_day` at 15,000/s: µs of CPU time per request | 137, 135, 134 | 139, 139, 141 |
| Saturated, per second | 26,083, 26,884, 25,710 | 26,972, 24,793, 25,184 |

The last three rows are why few clients still get direct replies. The added time is probably the pacing of the links between replicas, 3 ms per write; that was not measured.

## Three faulty replicas

In the simulator, one firm sends 13 requests/s, and also the price updates, which all replicas execute. Its entry replica and two others become faulty. Both columns have the narrow polls and the distrust.
Cells are the mean wait in ms in the first 5 s and in the next 20 s, and then the polls and the reply messages per request in those 20 s. Each is one run.

| The three replicas | Direct | Relayed |
|---|---|---|
| None is faulty | 9.6; 0; 4.5 | 10.1; 0; 1.0 |
| Crash | 18.0, 9.3; 0; 4.3 | 23.6, 9.7; 0; 1.0 |
| Send wrong results | 10.0, 9.4; 0; 4.7 | 10.9, 9.9; 0; 1.6 |
| Send right receipts, and wrong replies and authenticators | 12.1, 10.4; 0; 5.9 | 11.3, 10.7; 0; 2.7 |
| Send neither replies nor authenticators | 19.8, 19.7; 1.1; 4.4 | 33.2, 10.7; 0; 2.5 |
| Delay relayed replies by 100 ms | 10.2, 9.9; 0; 4.7 | 17.8, 10.5; 0; 1.0 |
| Send receipts to one replica only | 9.3, 9.4; 0; 5.0 | 11.1, 10.3; 0; 1.0 |
| As relays, omit authenticators | 10.2, 9.9; 0; 4.7 | 12.1, 10.6; 0; 1.9 |

Once the client has adapted, relaying costs what it does without a fault. **The first seconds are worse with a faulty relay,** since it holds all of a client's replies: the longest wait was 252 ms. A relay that stays below the client's
threshold of 50 to 150 ms is not found, as an entry replica that delays its batches was not before.

No hedge covers a relay whose coordinator stalls. In [the model of slow machines](hedging-with-idle-capacity.md), the p99 over six seeds was 112 to 167 ms with direct replies, and 112 to 283 ms with relayed ones.

## What failed

| First version | Result | Change |
|---|---|---|
| Any poll replaced the relay | A key's first request overtook its subscription, and a correct relay was replaced. Faulty executors would move clients to faulty relays | A new suspect explains a poll |
| Replacements got their receipts with other traffic | The mean wait with wrong authenticators stayed at 15.4 ms | Executors flush their receipts to them: 10.7 ms |
| A request with ten executors was relayed at its first four receipts | 0.12 lasting polls per request with three distrusted replicas | It gets direct replies while any is distrusted |
| A call within 15 ms of its timeout also got direct replies, to fix a failing test of short timeouts | No effect. Those calls had ended after a retry's refusal, while five replicas had them pooled | Removed. Such a call now stays open |
