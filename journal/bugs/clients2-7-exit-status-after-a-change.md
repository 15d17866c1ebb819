# clients2-7: a command denied its irreversible change

**Found by** a model tester of the clients and the gateway.

**Symptom.** With its output on a full disk, `logic set` exited with 1, "changed nothing", although the version was in force.

**Cause.** Any error after the accepted request had the default status. `upgrade activate`, `finish-upgrade`, `dataset`, `compact`, `drain` and `remove-worker` had the same code, and `archive --detach` exited with 1 for an unknown outcome.

**Fix.** The process records that it has changed the cluster, and `run_program` then gives every later error the status 5. Ignoring failed writes was rejected, since `--json` reports are results, and printing is not the only later step.

**Tests.** `command_that_cannot_print_its_change_does_not_deny_it`.

**Cost.** None.
