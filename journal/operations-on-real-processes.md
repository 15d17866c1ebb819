# Operations on real processes

Drains, dead workers, sites and long backups had been simulated or not run at all. This entry has what running them showed.

## A bucket without a holder

When the last holder dies under load, two kinds of request remain. Some are ordered and have no outcome, so no root can be computed. Others were
accepted, but only the missing workers had their outputs, so no checkpoint is stable. Workers kept every later output in memory. With objects of 2 MB,
the simulated backlog reached 70% after 871 writes. The limit on the replay time also closed admission at the moment when a holder returned.

| Option | Verdict |
|---|---|
| A block decides that a request without a result has no effect | It needs the votes of all replicas, since f absent ones and one liar may have answered. So it fails after the loss of a site, and if one executor answered before it died. It does nothing for the accepted writes |
| A checkpoint carries the unfinished requests | The complete solution, and not built. It must also carry their inputs, such as old prices, and the requests that produced those. Returning holders must not prune the bases. The history, feeds, audits and sessions need outcomes that arrive late |
| **Checkpoints wait, and maintainers write ahead of them** | Chosen. No vote claims these writes, so no safety argument or format changes, whatever the faults |

Each replica writes the versions of each cut, and releases its outputs one cut later. Once a holder returns, the checkpoints find their versions on disk.

What remains: a coordinator keeps the stored requests, and closes admission at 3 GiB, or 2.3 million requests. That is five minutes at 7,500 requests/s, and one minute at 40,000.
At 2,000 requests/s from 3,000 firms, its memory grew by about 3 KB per request instead of the 1.4 KB that the limit counts, probably because each cut keeps a copy of the active clients' records.
Archives and feeds wait too. The next step is to move certified blocks to disk, or the second option.

An earlier run had blamed stopped checkpoints for a median wait of 7 s beside four dead workers. Its checkpoints had not stopped. It wrote 1,000 portfolios in turn, and a write within 1,024 requests of the
previous one stays with its maintainers at any load, which overloaded the replicas with half their workers. With 5,000 portfolios, the median was 0.2 s instead of 7.7 s. At low rates, that distance should be a time.

## Leases

A drain beside a continuous backup failed: a finished update's lease lasted another minute, and the drain's timeout is 10 s. A backup now releases its lease, and that drain took 2.5 s.

A first backup at the peak rate needs more superseded versions than replicas keep. They now say when a lease has used half of that. The backup then continues at a later checkpoint, and
repeats its pass over the buckets until one fits, or until passes no longer halve. My first version moved after a fixed time, which would have tripled each update of 80 s. Only a mock cluster tests this.

## Drains of workers

A drain changed the worker's announcement, so all peers closed their links to it, and the status counted its whole replica as faulty until they dialed again.
Links now depend only on the key and the address. A new worker also gives its peers a second to dial before it reports that it is unreachable.

## Restarts of a coordinator

A drained replica still hedged when it was next in rank, and did not avoid itself in its own blocks. SIGTERM had no handler, and now drains for 0.3 s. In the rolling upgrade, nearly all
waits over 200 ms followed the start of a coordinator, and the `reply` stage had a p99 of 283 ms. So a restarted coordinator drains for one more second, while clients reconnect.

## Sites

After the loss of a site, the f suspects were its replicas, so the distant one executed again. Replicas with spare capacity now suspect f besides the demoted ones. Simulated with one-way delays of 2 and 25 ms:

| | p99 without a near site |
|---|---|
| Before, at 750 requests/s | 230 ms |
| Now, at 300 requests/s | 182 ms |
| The same, with slots that alternate between the sites; each 2 s | 129 to 166 ms |

The rest is agreement. Each skipped leader costs a round trip to the distant replica, so three in a row left a gap of 122 ms between two blocks. Removing demoted replicas from the rotation would avoid that.

## Figures

Single runs on an otherwise idle virtual machine with 32 cores. No run had a violation. They precede the drain after a start, and the rebuilt request path.

| Command | Result |
|---|---|
| `workloads/dead_workers.toml`, `--workers 3`, 10,000 portfolios | No failed call, p99 26 ms, longest wait 46 ms |
| `workloads/sites.toml`, 5,000 portfolios | p99 42 ms. Without a site 144 ms, or 123 ms from 2 s on; longest wait 266 ms |
| The same with round trips of 4 and 50 ms | p99 62 ms. Without a site 373 ms, or 262 ms from 2 s on; longest wait 535 ms |
| `workloads/restart.toml`, 20 million portfolios, four replicas with one worker each, a 128th checked | Longest wait 6.3 s. That included killing the eight processes one after another |
| `rolling_upgrade.py --rollback-count 1`, before the drain after a start | No failed call, longest wait 473 ms. The archive of both builds passed its audit |
| The same with `--no-drain --force --seed 2` | No failed call, longest wait 416 ms, and no unexplained sequence number |

`workers.py` ran only on an overloaded shared machine. With 42 of 1,024 buckets without a holder for 35 s at 2,000 requests/s, 6% of the requests were refused, and checkpoints caught up 4 s after a holder's start.
A run at 3,000 requests/s, beside a compiler, fell to waits of 2 s after 25 s, and accepted nothing for 10 s after the return. Its cause is unknown. Five minutes have only been simulated.

On that machine, `disaster_recovery.py --portfolio-count 15000 --rate 500 --duration-s 12` backed up 3 GB at 511 MB/s. Its restore took 4.5 ms of CPU time for each of 6,256 requests,
and workers loaded 730 to 800 MB/s. Those rates match the run of 2 GB, so 400 GB remains an extrapolation.
