# start-1: thousands of new clients at the full rate cause a lasting backlog

**Found by** [the run on 100 workers](../connected-firms-on-many-machines.md#100-workers), twice in two tries, without a fault. Release 0.5 was not tried on those machines.

**Symptom.** 3,000 newly connected firms send 40,000 requests/s from their first second. The cluster accepts 17,000 to 18,000/s for 5 s. In the following 20 s it accepted 40,900/s, at a p99 of 9 s, and demoted two correct replicas as silent.
With 8 s at lower rates first, the p99 was 0.8 s. No reply was wrong or missing.

**Cause.** Not found for the first seconds. Afterwards, the requests wait in the pool, where each costs the ordering thread almost twice as much, and that thread has no time to spare on machines that lose a fifth of theirs.

**Open,** without a test. The simulator does not charge the ordering thread's time.
