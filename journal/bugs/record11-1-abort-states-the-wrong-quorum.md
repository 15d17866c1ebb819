# record11-1: before revision 5, a forced abort named a quorum that was not in force

**Found by** a model tester of the core.

**Symptom.** The command said that all replicas must stop the request, and three votes of four then aborted it.

**Cause.** It printed the rule of revision 5 under every revision.

**Fix.** The message follows the revision in the status, and the help names the risk before revision 5.

**Test.** `forced_abort_names_the_quorum_of_the_revision_in_force`.
