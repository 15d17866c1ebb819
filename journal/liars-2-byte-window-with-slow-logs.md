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

**Still open.** With 4 MiB always open, those seeds lose no call, so the window still causes the rest. An acknowledgement of each block, instead of one per 250 ms, is untried.
`every_call_meets_a_timeout_of_5_s_while_every_log_write_takes_400_ms` is the expected failure. If links of 1 Mbit/s are overloaded as well, all calls of up to 11 s fail in a row (before: 14 s).
`results_continue_while_logs_are_slow_and_links_are_overloaded` is the expected failure for that.
