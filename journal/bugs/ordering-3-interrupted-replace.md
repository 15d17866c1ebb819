# ordering-3: an interrupted `selex replace` could not be repeated

**Found by** a model tester of ordering.

**Symptom.** With one replica down, a replacement was interrupted after it was ordered. Each repeat failed, the new replica had no `cluster.toml`, and the outage had no end.

**Cause.** A repeat checked the health and ordered the command again, which needed the replica that could not start yet.

**Fix.** A repeat first waits up to 3 s for f + 1 replicas to report its member, and then only writes the files.

**Test.** `interrupted_replacement_is_completed_while_the_cluster_needs_the_new_replica`.
