# leads-3: `logic set` ignored the workers' builds

**Found by** a model tester of the leads.

**Symptom.** With upgraded coordinators and old workers the command passed, and all workers exited. It also told the operator to upgrade a replica that was only unreachable.

**Cause.** A coordinator reported and voted with its own build's version.

**Fix.** A worker states its version when it joins. A replica reports and votes with the minimum over its coordinator and its expected workers. A worker that is not connected
counts with the version in force. The refusal names the cause for each replica.

**Tests.** `version_is_not_ordered_while_separate_workers_lack_it`, `refusal_names_the_cause_for_each_replica`.

**Cost.** A replica with a worker down does not vote for a new version.
