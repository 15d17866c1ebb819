# Client connections: shards in the coordinator, and one task in the client

## Problem

With 3,000 separately connected firms, sockets, TLS and the runtime cost a coordinator 30 µs per request, and wake-ups 12 µs more. A client's network task took 140 µs per call.
On both sides, each connection had a writer task, a locked queue, three timers, a 64 KiB read buffer and a heartbeat every second. In the coordinator it also had a reader task and
two semaphores. Each read was one message to the ordering half, and each reply woke a task on another thread. A port took 4,096 connections, 1,024 from one address, with a backlog of 128.

## Design

**A shard is one task with its own `epoll` instance** (`ConnectionSet`, `ClientShard`). A round takes one batch of replies, writes up to 128 connections, gives up to 128 a turn of reading,
and sends one batch to the ordering half. A `ConnectionId` holds the shard, the slot and a serial number, so the drivers have no table of connections. The budgets are counters, which one permit per batch returns.

| Decision | Alternative, and why not |
|---|---|
| The runtime polls the shard's `epoll` descriptor | A thread that blocks in `epoll_wait` saves one system call per round. But a 3-core replica runs the shard on its one protocol thread, which would need a second implementation |
| With several protocol threads, a shard has its own, and wakes once per millisecond from 5,000 reads and writes per second on | As a task of the shared pool, every packet would wake a thread, since the pool cannot sleep |
| Handshakes always have their own thread, and up to 4,096 run at once | In the pool they would delay receipts and the workers' events |
| rustls reads straight from the socket, 4 KiB at a time, and a short read ends the turn | A buffer of 64 KiB per connection was most of its memory |
| No limit per address | A full port already evicts from the address that has the most. The limit only hurt clients behind a NAT |

**A client's task owns its sockets** (`LinkSet`). Each link has a waker that sets a bit, and all share one timer. Reusing `ConnectionSet` would have cost each client a descriptor, and a second `epoll_wait` per wake-up.

**Heartbeats.** A client sends one every 20 s, and a replica waits 60 s for it. A replica sends an anonymous client one only to acknowledge frames. The client asks for the time every 5 s,
so an idle one notices a silent replica within about 8 s instead of 3 s; one with a call still takes 3 s. Feeds and administrators keep a heartbeat per second, since their queries can be long.
While a replica was down, each client also asked all others for the membership twice a second. It now does so after the 1st, 2nd, 4th and so on of the failed attempts, besides every 5 s.

**The gateway's batch call** makes each call a task, on up to four threads, because one thread cannot sign and convert 30,000 calls per second. Signing on other threads before the call starts
would have bypassed the check for a caller that has left.

## Measurements

Four replicas and the generator on one 32-core virtual machine, `many_firms` with 3,000 connected firms, three alternating runs, all replies checked. The two builds differ only in the changes above,
and clients still send each request to all replicas. The host took up to 60 s of CPU time from a run, so the latencies say nothing. Figures are µs per request.

| Setup | Threads | Before | After |
|---|---|---|---|
| 8 coordinator threads, 30,000/s | Connections, with decoding and planning | 39.1, 35.8, 34.1 | 30.8, 31.8, 30.6, of which peers and workers take 5 |
| | Whole coordinator | 105.7, 98.3, 95.8 | 94.5, 93.1, 95.5 |
| | Generator | 181, 188, 173 | 163, 163, 163 |
| 3 cores with the worker, 8,000/s | Whole replica | 154, 175, 185 | 132, 174, 151 |
| | Its peak memory, MB | 691, 659, 659 | 429, 447, 481 |

The remaining figures are from a machine with a load average of 30 to 140, where the cluster's latency limited every rate. They come from the example `measure_clients`, which checks no reply,
and four replicas. "Before" has the shards, but not the client's changes or the rarer heartbeats. The lists are three alternating runs.

| Case | Before | After |
|---|---|---|
| 3,000 idle clients: their cores | 0.66, 0.58, 0.58 | 0.29, 0.27, 0.28 |
| The same: the cores of one coordinator's shards | 0.11, 0.11, 0.10 | 0.09, 0.08, 0.08 |
| One `Client` on four threads: µs per call | 22 to 30 | 24 to 33 |
| The same: calls/s | 20,100, 34,400, 16,200 | 19,900, 17,000, 12,800 |
| One gateway, 20 concurrent batches of 200: reads/s | | 14,500, 13,600, 13,900 |
| The same: keyed writes/s | | 5,600, 5,100, 5,400 |

**Neither 60,000 calls/s for one `Client` nor 30,000/s for one gateway is shown.** The client used at most 0.8 core in those runs, and the gateway 0.6, or about 40 µs per read and 60 µs per keyed write.
At a lower load average, one `Client` averaged 42,000/s after the change, and had a second with 53,600 before it. A single client's cost did not change, since its writes were already batches.
I suspect that the keyed writes wait for each other in the client's 256 key tables, but did not check it.

In one run with 3-core replicas, 10,002 clients from one address connected to all four in 2.2 s, and to a restarted one in 2.6 s. Other calls meanwhile had a p99 of at most 103 ms, against 12 ms before.
A connection took 12 KB of a replica's memory, besides the kernel's. With 8 coordinator threads on a busier machine, they connected in 3.8 s, and in 10.6 s after a restart of all replicas.
The accept queue still overflows, because the kernel limits it to `net.core.somaxconn`, by default 4,096. Those clients wait 1 s for a retransmission.

## The wrong guess

I expected the tasks and wake-ups to be most of the cost, and a shard to come near the 7.9 µs of a minimal server. **It takes 25 µs, so the budget of 7 µs is missed.** Its profile is flat and mostly cache misses:
63% is the kernel, and the rest is TLS, decoding, hashing, planning and allocation. A request is one read and about 0.6 writes. On loopback, over half of a write is the receiver's TCP processing.
Half of all segments are pure acknowledgements (454,000 beside 479,000 with data), since a firm sends too rarely for one to carry data.

## What to do next

1. Measure again with one entry replica, which removes most reads and most of a client's writes. Fewer packets are the only large gain left.
2. Measure one `Client` and the batch call on an idle machine, and the shards on separate machines, where the receiver's processing leaves them.
3. Put the epoch in the report of the time, and drop the periodic query for the membership. That halves the traffic of idle clients.
4. Back off further when a replica stays down. Its redials cost about 0.2 ms of CPU time per client and second.
5. The links between peers and to workers still have a writer task and a locked queue. Their frames are already batches, and their pool takes 5 µs per request including decoding, so I left them.
