# tables-1: writes that wait for one table are reported as an outage

**Found by** a model tester of recent fixes, as a regression of the fix of [quota-2](quota-2-source-fills-a-shared-table.md), before which those writes were rejected.

**Symptom.** With the object stores of all replicas stalled and one table at its limit, status reported an outage and `/readyz` gave 503 whenever no other request finished for 2 s. Other calls took 10 to 40 ms.

**Cause.** Requests that were pooled before the limit wait for a checkpoint, but still count as waiting requests. Their new attempts keep them in the pool.

**Fix.** When a node's certified size reaches the limit, every replica removes the pooled writes of that node and refuses them as `Throttled`, like new ones.
It checks the limit again after verifying a signature. Omitting them from the count instead would take a scan of the pool at each tick.

**Cost.** One scan of the pool each time that a node reaches the limit.

**Test.** `writes_that_wait_for_one_table_are_no_outage`, which also checks that a request that does not finish is still reported.
