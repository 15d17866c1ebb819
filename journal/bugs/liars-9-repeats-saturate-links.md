# liars-9: repeated receipt queries saturated the links

**Found by** a developer in the simulator, while measuring [liars-2](liars-2-byte-window-with-slow-logs.md), which a model tester of lying replicas had found. It was not seen on real processes.

**Symptom.** With log writes of 400 ms, links of 1 Mbit/s and a backlog of 6,000 calls, ordering stopped for the rest of the run in one of twelve seeds, and 1,253 calls failed.
With fast logs and such links, 17 of 120 calls failed after one replica restarted with 1,500 uncertified requests.

**Cause.** A replica repeated each query every 20 to 500 ms, whether or not the earlier answers were still in a queue. Each peer answered each repeat with a full receipt. The queue
thus made more requests overdue, whose answers lengthened it. Statements of no result, searches for lost objects, missing holders, abort votes, cost factors and announcements were also
repeated by timers alone.

**Fix.** Each heartbeat echoes the time of the recipient's last one. Links are ordered, so an echo acknowledges the earlier messages and their answers. Each peer has a window of
unacknowledged bytes for each of those seven kinds. It is 8 KiB, or 512 bytes for 5 s after a late echo, plus twice the bytes that were recently acknowledged within 300 ms of the base round trip.
A query counts with the largest size of its answer, and waits in a queue that has each request once. The other kinds skip a peer until their next repeat. Unacknowledged bytes expire after 10 s.

**Tests.** `receipt_queries_leave_overloaded_links_to_ordering_while_logs_are_slow` and `ordering_continues_while_a_restarted_replica_queries_receipts_on_slow_links` are the two cases, and fail without the fix.
All twelve seeds accept every call, with the default `max_disk_delay`. In `false_echoes_of_one_peer_do_not_delay_the_receipts_of_the_others`, a replica has certified 1,500 requests 760 ms after its
restart, against 740 ms before. The other six kinds have only the window's unit tests.

On real processes on a busy machine, one run each, the backlog of liars-2 took 44 s with a longest gap of 3.4 s, and 33 s with fast logs. The case of leads-13 has a longest gap of 2 s.

**Attempts**, with eight seeds of the backlog, and twelve in the last row:

| Least window | Backlog | Longest gaps |
|---|---|---|
| Always 8 KiB | 51 to 59 s | 2.5 to 5.7 s, which failed an existing test |
| Always 1 KiB, and 150 ms in place of 300 | 47 to 53 s | 3.2 to 5.8 s. Not chosen: heartbeats alone can delay an echo by 120 ms |
| The same, without queries to peers whose receipt has arrived | 45 to 50 s | 3.0 to 6.1 s |
| No repeats at all, for comparison | 43 to 48 s | 3.0 to 4.9 s |
| Chosen | 44 to 56 s | 2.4 to 6.3 s |

**Cost.** A heartbeat has 16 bytes more. While a link has a queue of over 300 ms, lost receipts are recovered at a few per round trip and peer.

**Limits.**

- Five of the twelve seeds have a gap of 5.0 to 6.3 s. Before, five had one of 5.1 to 6.6 s, with a `max_disk_delay` of zero. The cause is not known.
- The windows bound what correct replicas send. A faulty one can forge echoes or flood queries, and only its budget of 100 MB/s limits the answers.
- Heartbeats, history inventories and reports are small, and keep their fixed rates. State sync and history transfers keep their own timeouts, since heartbeats overtake their responses.
