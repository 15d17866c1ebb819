# tables-1: writes that wait for one table are reported as an outage (open)

**Found by** a model tester of recent fixes, as a regression of the fix of [quota-2](quota-2-source-fills-a-shared-table.md), before which those writes were rejected.

**Symptom.** With the object stores of all replicas stalled and one table at its limit, status reported an outage and `/readyz` gave 503 whenever no other request finished for 2 s. Other calls took 10 to 40 ms.

**Cause.** Requests that were pooled before the limit wait for a checkpoint, but still count as waiting requests. Their new attempts keep them in the pool.

**Fix.** None was tried. Every replica could refuse and remove such a request, or omit it from that count.

**Expected to fail:** `writes_that_wait_for_one_table_are_no_outage`.
