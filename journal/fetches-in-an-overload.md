# Fetches in an overload

## Problem

On [the slice](time-profile-of-release-0.5.md#the-slice), offering 10,000 and 14,000/s gave 7,200/s with 100 to 120 KB fetched per request. The backlog afterwards ran at 8,200/s with 57 KB.
By reading, the suspects were "busy" sent as "absent", broadcasts, and replays.

## The bytes doubled because the accepted mix changed

**Those suspects were wrong.** The figure counts only verified bytes, so no duplicate is in it. An overloaded run of real processes had fewer than 0.002 refusals or broadcasts per request, and 2 replays in 46,664 requests.

The 16 clearing-house clients send every request with several portfolios, which are 15% of the traffic. They have a weight of 256, so admission sheds only the firms.
By calculation, those requests were 21% and 29% of the accepted ones, and none of the backlog. An executor usually has only one of their portfolios on its own worker, and fetches the others whole.

| KB fetched per request, release 0.5 | Overload | Later |
|---|---|---|
| Real processes, firms of weight 1 | 181 | 136, and falling as the backlog drained |
| The same with `firm_weight = 77`, which keeps the mix | 95 | 93 |

These are single runs of 10 replicas with two workers of one sleeping thread, 6,000 portfolios and 300 firms, at 1,900/s. The machine was too busy for their rates to mean much.
On the slice, `firm_weight = 8` keeps the mix.

| Simulated `slice --divisor 2` at 12,000/s: accepted of 6,000/s; KB | Before | After |
|---|---|---|
| Equal weights | 3,784; 94 | 3,826; 67 |
| Clients of a high weight send the requests with several objects | 3,704; 120 | 3,777; 89 |
| Only requests with one object, as in the backlog | 3,956; 37 | 3,993; 15 |

This and the next table have one seed, and prototypes of the changes. Workers' speeds differed by up to 30%, and a byte cost 4 ns to load, send or receive.

**The wait of 45 s** was a call without a timeout, which the benchmark retries after each refusal. With `timeout_ms = 2000`, the excess calls fail instead.

## Real waste

The simulated slice at 12,000/s fetched 87 KB per request. About 45 were second objects, which no placement avoids. The rest had two causes.

1. **Tasks that move to another worker** of their replica took 23 KB. That worker has no copy. The tolerance was a quarter of the shortest queue plus the penalty, so with long queues the size hardly mattered.
   It is now in proportion to the size: a quarter of the queue up to 50 KB, and the whole queue at 200 KB.
2. **Duplicates** took 9 KB. A fetch timed out after 8 ms although its task then waited 60 ms for a thread. The timeout is now at least the wait of the next ready task.

| `--divisor 1` | Saturated: accepted; KB | 4,600/s: KB; p99 in ms | The same, three faulty |
|---|---|---|---|
| Before | 7,507; 87 | 73; 47 | 88; 78 |
| Only the timeout | 7,587; 77 | 70; 44 | 85; 72 |
| Only the tolerance, at 200 KB a quarter of the queue | 7,494; 76 | | |
| **The whole queue (chosen)** | 7,609; 65 | 65; 42 | 75; 70 |
| Twice the queue | | 61; 46 | 73; 72 |
| Both changes | | 65; 42 | 76; 66 |

The prototype had no minimum of a quarter. The minimum leaves workloads of small objects as they were.

**Cost.** Queues within a replica differ more. With workers of one thread, a round trip of 30 ms and bytes of 1 ns, the saturated rate changed by -0.9% to +0.6%, and the p50 by up to 8%.

| Real processes as above with `firm_weight = 77`, alternately | Before | After |
|---|---|---|
| KB at 500/s | 147, 139, 150 | 105, 108, 126 |
| KB at 1,900/s | 84, 99, 118 | 62, 66, 82 |
| Accepted at 1,900/s | 773, 630, 571 | 682, 644, 542 |

Every reply was checked. The rates follow the machine's load average, which rose from 58 to 83 on 32 cores, so they show neither a gain nor its absence.

## Busy sources, broadcasts and replays

These matter when disks are the bottleneck. With cold disks of 100 MiB/s, the simulated slice reported 0.35 versions per request as unavailable, only because a load took over 300 ms.
Each report starts a search for a lost object, or a replay.

- A source that refuses a fetch [says so](bugs/profile-1-busy-source-counted-as-absent.md). The requester asks the next one, and defers the broadcast and the report.
- A source that has yet to answer defers only the broadcast, so a silent one delays no replay.
- A deferral lasts at most 1 s per acquisition, and a suspected or demoted source causes none. So a faulty source adds at most 1 s to each round of replays.
- An acquisition repeats its broadcast at intervals that double up to 2 s, instead of in every round.
- The report waits for twice the median source's timeout, between 0.3 and 3 s.

With all changes, the scenario with overloaded disks fetched 59 to 73 KB per request over six seeds, against 79 to 96. The gain of this section was not measured alone.

[Hedges on idle threads](hedging-with-idle-capacity.md) then made that scenario fail, since threads are idle behind an overloaded disk. They now also require a short mean wait for inputs, at first at most 50 ms.
Over six seeds, that raised its accepted rate from 199 to 229/s, and lowered the bytes from 77 to 64 KB.

**Not built.** One budget for all of a worker's broadcasts would delay the search for former owners after a change of workers, and no run had enough broadcasts to need it.
A deferral only for f + 1 busy replicas would cost nothing with faulty sources, but a maintainer has only f others to ask.

## What remains

Second objects are now most of the bytes, and nearly all at 20 workers per replica. Only compression or a service that reads parts of a portfolio would reduce them.
