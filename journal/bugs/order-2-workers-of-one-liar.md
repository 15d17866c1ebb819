# order-2: many slow workers of one faulty replica raised the fetch timeout

**Found by** a model review of the fetch timeout. It was shown in a unit test only.

**Symptom.** Eight workers of one replica that each answered just within the timeout raised it from 8 ms to its limit of 10 s, although two other replicas
answered in 1 ms. A fetch from a silent worker would wait that long.

**Cause.** The timeout was the median over all workers, and a replica may announce 256.

**Fix.** It is the median over the replicas, each of which counts with the median of its workers.

**Test.** `many_slow_workers_of_one_replica_do_not_raise_the_timeout`.

**Cost.** None.
