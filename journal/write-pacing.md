# Fewer packets: write pacing and heartbeats

## Problem

On the rig, a coordinator moved 30,000 packets/s each way through two user-space tunnel threads, which were 60 to 80% busy. Their cost is mostly per packet,
so every packet lengthens every hop. On workers, heartbeats of idle fetch connections were 40% of the packets, and cost 0.13 core.

The writer allowed 1,000 short writes per second, and slept 1 ms when it was over that rate. Tokio rounds deadlines up, so the sleep lasted 2 ms, after which two writes
left back to back. That had the delay of a 2 ms interval and the packets of a 1 ms one. Votes and tasks waited like everything else.

Earlier prototypes on a rig with saturated workers had added a pause after each write of submissions, replies and worker events: p50/p99 went from 98/267 and 131/348 ms to 79/229.
With more cores per worker, neither those pauses nor removing the pacer left the noise.

## Pacing

My first change made the sleep end at the next timer tick, for half the delay and as many packets. That was the wrong trade: on loopback at 10,000/s, p50/p99 were 16.9/48 and 16.0/51 ms,
against 16.0/39 and 16.4/45 with the old sleep. A third pair, on a disturbed host, had 28.6/75 against 18.1/55.

Now the queue gives each frame a write time. A token bucket allows one write per interval, so a late timer does not lower the rate. Votes, blocks and speculative tasks never wait,
but take a token, and take the waiting frames along. In a unit test, 10,000 frames in a second make 350 writes at 3 ms.

Ten coordinators with their own threads, five sleeping workers each, one machine, 4 s at 10,000/s. The host took CPU time away in all three rounds, which also lowered the block rate:

| Interval | TCP segments, thousands | p50 in ms |
|---|---|---|
| 1 ms | 528, 605, 446 | 39, 23, 70 |
| 2 ms | 605, 432, 499 | 18, 163, 41 |
| 4 ms | 522, 357, 493 | 22, 188, 31 |

**These runs do not resolve 1 ms against 2 ms.** Only the first runs at 2 and 4 ms had an undisturbed agreement time, of 7 ms. There, 4 ms saved 14% of the segments and cost 4 ms.
A quarter of all segments carried no data.

The rig decided, with single runs of 5 s at 40,000/s. Its floor was 33/97.

| Interval | p50 of the wait, ms | p50 of agreement |
|---|---|---|
| 1 ms | 59 | 28 |
| 2 ms | 50, 49 | 24, 22 |
| 4 ms | 51 | 24 |

4 ms had the lowest p99, 88 ms against 127 to 173. The interval is 3 ms, which was not run itself. Against 2 ms, I estimate that it adds 0.5 ms to each of a request's three paced hops
where packets are cheap. At 5 ms blocks the votes alone use all tokens of a connection between peers, so a receipt that a peer waits for leaves with the next vote, or after 3 ms.

Not built: an interval that follows the connection's round-trip time. The kernel's estimate includes delayed acknowledgements, which depend on the pacing itself.

## Heartbeats

| Option | Result |
|---|---|
| A longer interval and timeout on fetch connections, as in the prototype | A dead connection swallows requests for 90 s. Rejected |
| Close idle connections | The next fetch pays three round trips. Rejected |
| A heartbeat only acknowledges frames, and the timeout starts when a frame is sent | Chosen |

In a unit test, an unused connection has 2 heartbeats a minute each way instead of 60, and a used one still fails after 3 s. A receiver that has stopped reading keeps sending heartbeats,
so backpressure does not look like a failure. The timers of all fetch connections tick together, in one wake-up. The saved CPU time is not measured.
