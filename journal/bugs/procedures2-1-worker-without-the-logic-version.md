# procedures2-1: a worker without the logic version in force counted as healthy

**Found by** a model tester of the runbooks.

**Symptom.** All workers of an idle cluster restarted with an old build. The status tolerated a further fault, and the first request ended every worker.

**Cause.** A worker learns the version from its tasks, and the status ignored the versions that replicas report.

**Fix.** Such a replica is `no worker`, which uses a tolerated fault and so stops a rollout.

**Test.** `replica_without_the_logic_version_in_force_has_no_worker`.
