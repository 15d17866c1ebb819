# page-2: wrong figures on the status page across an outage

**Found by** a model tester.

**Symptom.** Two of four replicas were down for 12 s under 100 writes/s. Afterwards the wait read 23 ms where clients measured 6,618 ms.
Waiting requests read 0 during the outage, and no event named the two replicas.

**Causes and fixes.**
- Only a block's proposer timed its requests' wait before ordering. One leader proposes the backlog, and the median over replicas dropped it as an outlier.
  Now every replica times each request that it had pooled, and counts the whole wait at certification. A mean over the proposers would need no new
  counter, but one faulty replica could set it.
- Most calls waited in the clients, where no replica sees them. The count is now unknown unless the cluster serves without overload, and 2f + 1 replicas answer.
- Events for single replicas were suppressed during an outage, which changes every row. Changes of reachability are now always listed.

**Tests.** `every_replica_that_pooled_a_call_counts_its_wait_across_an_outage`, `waiting_and_refused_counts_are_unknown_while_clients_may_queue_calls`,
`events_name_the_unreachable_replicas_of_an_outage`.

**Cost.** Two counters in the status message, and 16 bytes per stored request. With only low-priority requests, the wait is unknown.
