# delays-4: an overloaded cluster lost a third of its goodput for 2 s at a time

**Found by** a model tester of the ordering delay, in its review of a test that summed ten runs.

**Symptom.** In one run of eight, `sustained_overload_keeps_its_goodput_and_demotes_no_one` accepted 883 to 897 calls instead of about 930.

**Cause.** The fair order sometimes left one of two overloading clients a single request in the window. It then counted as a light client, and both got the short window of heavy clients for 2 s.

**Fix.** A client whose pooled requests exceed the window does not count as light for that decision.

**Test.** That test, again with one run and its original bounds. It passes with seeds 1 to 16.

**Still open.** `overloaded_cluster_serves_clients_by_weight` is one run again too, and passes with the default seed. With four of those 16 seeds, weights of 1 and 3 give a ratio of 2.60 to 2.65, which
is below its bound of 2.7. The cause is not known.
