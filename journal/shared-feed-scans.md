# Shared scans for lagging change feeds

## Problem

A feed over 4 s behind got a read of its own, within 50 MB/s for all feeds. At 15,000 requests/s the history grows by about 5 MB/s, so ten
lagging feeds used up that rate. An outside check paused 300 for 8 s at 1,500 requests/s, and their lag grew without end.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A longer cache | A minute of changes is about 140 MB at that rate, and any longer pause fails as before |
| An index by client on disk | Independent of positions. But every replica would describe and write every change, also without watchers |
| Shared reads, in the order of the queries | Feeds at different positions advance equally fast, so they never merge |
| Always read at the oldest position | One scan serves all, but a feed that is a day behind, or keeps going back, starves the others |
| Clients take turns, and give each turn to the oldest cursor within twice their lag | **Chosen.** A cursor that moves backwards starts again, and gets no turns of older ones |

A read no longer belongs to a query, since a client is absent from a fast replica while it waits for the slower ones. Responses are paced
too. Otherwise each read would release 3,000 of them at once, on the thread that handles requests.

## Work

The component test simulates 15,000 requests/s, with chunks of 1 MiB. The counts include the chunks that were certified meanwhile.

| 3,000 watchers | Chunks to cover | Chunks read | Simulated time |
|---|---|---|---|
| All 60 s behind | 340 | 345 | 8.6 s |
| Spread evenly over 10 minutes | 3,475 | 4,804 | 96 s |

## Real processes

`benchmarks/interference.py watchers`, at 15,000 requests/s on one machine of 32 cores. These are single runs, and other programs used
40 to 65% of the cores in those with four replicas. So the times to catch up are more reliable than the waits. Pairs are the live p50/p99 in ms.

| Replicas, pause, seed | Last watcher caught up | Watchers paused | Catching up | Following |
|---|---|---|---|---|
| 4, 60 s, 2402 | 11.9 s | 23/79 | 90/289 | 86/169 |
| 4, 20 s, 2404, with a profiler | 5.0 s | 33/146 | 128/288 | 115/345 |
| 4, 15 s, 2405 | 3.2 s | 23/53 | 45/109 | 30/165 |
| 4, 5 to 60 s, 2406 | 10.9 s | overloaded, see below | 427/638 | 219/379 |
| 10, 8 s, 1 | 2.5 s | overloaded, see below | 110/314 | 85/258 |

No request was unanswered. The last run checked 1/16 of the replies, with no violation, and the others checked none. Four runs with ten
replicas and pauses of up to 60 s gave no figures, since they exceeded the time that was available, and a fifth ended with an error whose text was not kept.

## What remains

- **Live requests still wait longer.** 3,000 following watchers add 0.3 to 0.4 core to a replica. An embedded replica has one protocol thread,
  which was fully busy already while they were paused. Building the batches was 3% of that thread, and no other function stood out.
- A limit of 1,667 turns per second instead of 5,000 saved no CPU time (0.33 core against 0.31, one run each), and doubled the time to catch up.
- **Connecting costs more than following.** 3,000 watchers that connected within about 3 s raised the live p99 to 0.3 to 2.2 s. In the run with 65% of the cores
  taken, the cluster then needed 55 s to recover, with waits of up to 37 s. Handshakes have no rate limit, and are the suspected cause. [K21](bugs/K21-feeds-that-connect-at-once.md) has the fix.
