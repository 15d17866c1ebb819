# execution-3: `selex up` did not restart some crashed processes

**Found by** a model tester (execution).

**Symptom.** When a request crashed ten replicas at once, about one in 35 was reported as ended and never started again, until the cluster had no quorum.
A crash before the cluster was first ready ended `up` and all replicas.

**Cause.** `up` first restarted the crashed children and then reported every other ended one. A child that crashed between the two steps was taken by the second.

**Fix.** The second step leaves crashed children to the first, which now also runs before the cluster is ready. A process that crashes over 20 times
before then fails the command, so a service that cannot start is still reported.

**Test.** `up_restarts_processes_that_crash_together_or_before_the_cluster_is_ready` (cli).

**Cost.** None.
