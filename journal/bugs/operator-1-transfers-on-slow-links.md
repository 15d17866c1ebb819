# operator-1, operator-14, leads-14: backups and the archiver failed on slow links

**Found by** model testers of operations and of open leads.

**Symptom.** At 50 Mbit/s, a backup of 30 MB transferred 200 MB and failed. With a round trip of 400 ms, or at 4 Mbit/s, an archiver never caught up.

**Cause.** Hedges and timeouts used fixed times, also for transfers that made progress. 64 objects were in flight on any link. Each hedge then slowed the others, until all timed out and started again.

**Fix.**

- Links count the bytes of incomplete responses. A timeout counts only time without bytes, for up to 20 minutes per response or object.
- As many objects are in flight as arrived in the last 2 s, from 4 to 64.
- The hedge delay follows the median response time. A source that sends bytes is hedged only after 4 delays, then 8, and so on. An overtaken source ranks last for 10 s.
- A lease waits for the replicas' answers instead of for 1 s, and replicas keep the last four checkpoints that they offered for up to 10 s.

Cancelling the slower of two history downloads would waste less, but records are verified only at the end, so a liar can always look faster.

**Test.** `backup_over_a_limited_link_outlasts_its_timeout_and_fetches_few_objects_twice`, `one_object_may_take_longer_than_every_timeout`, `archiver_catches_up_over_a_long_or_limited_link` (operations).

**Cost.** Three faulty replicas that send slowly can delay one step of the archiver by 28 s instead of 3 s. On a link that needs a minute for one step, hedges still make that step about five times as long.
