# liars-2: the byte window throttled a cluster with slow logs

**Found by** a model tester of lying replicas, as a regression of the fix of leads-13.

**Symptom.** With log writes of 200 ms, only 250 to 343 of 1,000 deposits per second were accepted.

**Cause.** `ByteWindow` took every finalization delay for a full link, so a delay over 0.7 s held it at 64 KiB.

**Fix.** A delay that holds the limit at 64 KiB becomes the base delay, up to 3 s. Only the excess counts against a block, and the limit decays more
slowly in proportion. The base delay cannot rise while the limit is large, since it would then follow a full link's queue. It falls to twice any later
delay. A first version fell to the least delay, took the variation of the log's waits for queueing, and reached 493 deposits per second.

**Test.** `proposed_bytes_grow_while_log_writes_are_slow`. In the tester's case, 947 to 1,068 deposits per second are now accepted and 8 to 113 fail
(three runs), against 949 and 44 with the window disabled. With writes of 400 ms, 292 of 400 are accepted, which is below the script's limit of 80%.
With the window disabled it was 277, so that has another cause, which is not known. Both are single runs on a busy machine; the tester measured 394
for release 0.3. The case of leads-13 has a longest gap of 3 s, and its links carry 42 MB.

**Cost.** A link that needs over 0.5 s for 64 KiB looks like a slow log, and gets a longer queue. If blocks need well over 3 s to become final, the
limit still stays at 64 KiB.

## The remainder at 400 ms

**Cause.** A block then takes 1.2 to 2.4 s, and three rules assumed much less:

- A replica that applied a block older than 2 s took itself for catching up. It answered `NotReady`, and waited for its peers' receipts before it executed.
- Admission measured periods of 250 ms, and allowed a pooled request 260 ms. It took the requests in unfinished blocks for a backlog, cut its estimate of the
  cluster's speed, and refused calls as overloaded.
- An attempt of 1 s often expired between two bursts of proposals, and the next one waited 2 s for the proof.

The tester's script was not kept. In the case below it was no regression: release 0.3 was as slow.

**Fix.** Agreement measures the [ordering delay](ordering-7-slow-log.md#the-remainders), and all three rules follow it.

**Test.** `load_is_accepted_while_every_log_write_takes_400_ms`, with timeouts of 10 s, and
`most_calls_meet_a_timeout_of_5_s_while_every_log_write_takes_400_ms`. On real processes, with 400 deposits per second through a gateway and timeouts of 5 s, these
shares were accepted from second 10 to 50 on a busy machine: 51% by release 0.3 and 53% before this fix (one run each), and 89%, 89% and 100% with it. Attempts then still
[grew with the delay](delays-2-late-effect-of-abandoned-calls.md).

**Cost.** The first seconds after the disks slow down still lose calls, until the view timeout has adapted.

## The least limit

**Symptom.** A call takes about 3 s, and at times over 5 s. With timeouts of 5 s, five of eight seeds of that test lost 4 to 24% of the calls. A floor on the view timeout of six
rounds of votes changed none of those counts. The cause is the byte window, which starts at 64 KiB and needs several rounds of seconds to grow. With a least limit of 4 MiB, six seeds
lost 0 to 2 of 6,000 calls instead of 18 to 1,461. That undoes the fix of [leads-13](leads-13-burst-on-limited-links.md), so it was discarded.

**Fix.** Partial. The least limit counts only blocks that a quorum has not [acknowledged](order2-1-overload-of-slow-replica-links.md), so blocks that wait for log writes leave it open.
Six seeds now lose 0 to 138 of 6,000 calls instead of 42 to 1,257. This was measured only in the simulator.

## Slow logs with overloaded links

The fix below caused [window-1](window-1-throttled-long-links.md) and was undone, except for the longer base delay and the floor of the view timeout. The numbers here and in the next section
were measured with it.

**Symptom.** With writes of 400 ms, links of 1 Mbit/s and a backlog of 6,000 calls with timeouts of 90 s, four of twelve seeds had no result for 27 to 42 s. The other eight had gaps of 5.3 to 9.5 s.
Unless stated, the simulated measurements from here on set `max_disk_delay` to zero. The tests keep its default.

**Cause.** The base delay took in the link's queue, up to 3 s, and the limit then held the final bytes of 5 to 7 s. A leader sent that in one burst, although its acknowledgements were late. The blocks
arrived too old for a vote, and each next leader sent them again. That leader's least limit had also recovered, because its link was idle while it did not lead.

**Fix.** While the least limit is reduced, unacknowledged blocks may only have that size, or the final bytes of one second. No block is proposed for less than 4 KiB of that, since it uses a view of the
lookahead. The least limit does not recover under another leader's load. The base delay may also exceed 3 s, up to two ordering delays.

**Test.** `backlog_drains_without_a_halt_while_logs_are_slow_and_links_are_overloaded`, and `proposed_bytes_grow_while_log_writes_are_slow` with 5 s. Eleven of the twelve seeds now accept every call, with
gaps of 2.5 to 4.2 s. On real processes on a busy machine, the backlog took 48 and 50 s, with gaps of 4.4 and 5.2 s. Before, it took 56 to 78 s with gaps of 3.8 to 9.3 s (three runs), so those runs showed
no long halt. With fast logs it takes 41 s. The case of leads-13 still has a longest gap of 3 s.

**Cost.** With slow logs, a pause also limits the bursts until the least limit has recovered. After a pause of 2 s on fast links, the median call took 2.8 to 3.6 s (four seeds), against 2.9 to 3.0 s without one.

**Faulty replicas.** This follows from the source. Only acknowledgements start the new limit, and f replicas [cannot move those](order2-1-overload-of-slow-replica-links.md) outside the range of the correct ones.
No leader can raise the ordering delay. A faulty leader can delay the recovery during its own terms.

**Failed attempts**, each with two to four seeds:

| Attempt | Result |
|---|---|
| An acknowledgement for each block | 99 to 117 of 6,000 calls missed 5 s on fast links, against 0 to 148. The leader uses its lookahead within milliseconds, and then waits for votes anyway |
| Blocks within the lookahead a sixth of the ordering delay apart | 0 or 1 of 4,000 calls missed 5 s. But the view timeout then decayed to 2 s, and a term failed on slow links |
| A limit that grows with the acknowledged bytes | No gain in either case |
| Half of each block for the newest requests of a backlog | Runs of 3,657 to 10,728 failed calls, against 4,472 to 6,164 |

**The view timeout.** After unrelated changes to the client, that test failed with a gap of 5.2 s. Earlier traces had shown a likely cause: small blocks in a pipeline become final often, so the view timeout
decayed to 2 s, which the first block of a term then missed. It now decays only to six rounds of votes. With that, and the default `max_disk_delay`, all twelve seeds accept every call, with gaps of 2.4 to 4.2 s.
A faulty leader's term on a slow cluster lasts correspondingly longer. All other numbers here precede this change.

## The cost of slow logs

In the simulator, with fast links, 6,000 calls at 400 per second, attempts of 1 s and three seeds:

| Log write | Median call | Slowest call | Longest time without a result |
|---|---|---|---|
| 200 ms | 1.4 to 1.5 s | 3.8 to 4.4 s | 1.0 s |
| 400 ms | 2.9 to 3.0 s | 4.8 to 6.7 s | 2.0 s |
| 800 ms | 6.5 to 7.3 s (before: 7.9 to 12.7 s) | 19 to 23 s | 4.0 s |
| 1.6 s | 30 to 44 s | 1,454 to 2,106 calls missed 80 s | 8.0 to 9.6 s |
| 3.2 s | 82 to 120 s | 1,766 to 2,910 calls missed 160 s | 16 to 19 s |

So results pause for five or six writes, and never stop. Up to 800 ms the median is proportional too. A timeout of 5 s is 12.5 writes of 400 ms, which up to 148 of 6,000 calls miss (six seeds).

## Still open

- `every_call_meets_a_timeout_of_5_s_while_every_log_write_takes_400_ms` remains an expected failure.
- `backlog_drains_without_a_halt_while_logs_are_slow_and_links_are_overloaded` is one again. Twelve seeds accept every call, with gaps of 5.1 to 8.1 s.
- With writes of 1.6 s, only about 50 requests per second are ordered. The cause of that is not fully known.
  Two [attempts](ordering-7-slow-log.md#working-replicas-counted-as-faulty) helped, but had other costs. Of 8,000 calls at 100 per second from when the logs became slow, 1,513 missed a timeout of 80 s.
  With spaced blocks 23 did, and with a view timeout that adapts at once 657 (one seed).
- `results_continue_while_logs_are_slow_and_links_are_overloaded` remains one too. Requests are ordered throughout, but a result needs over 3 s, and a pool serves its oldest calls first.
  Those are near their timeout of 5 s, so about 6,000 calls in a row can fail. Admission estimates the wait from the executors' speed, and misses that the links are the bottleneck.

In one seed of the backlog's measurement, repeated receipts stopped ordering. That is [liars-9](liars-9-repeats-saturate-links.md).
