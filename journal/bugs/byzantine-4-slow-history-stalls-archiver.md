# byzantine-4: slow false records stalled the archiver

**Found by** a model tester of faulty replicas.

**Symptom.** After a short pause of a correct replica, the archiver waited for hours of false records from a faulty one.

**Cause.** A download tried each replica once. The correct ones did not have the records yet, and the last attempt never ended.

**Fix.** While an attempt is late, the replicas that failed are tried again. This holds for tables and objects too.

**Test.** `archiver_asks_the_other_replicas_again_while_one_is_slow` (operations).

**Cost.** None.
