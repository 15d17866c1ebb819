# K5: `selex abort` undid an accepted deposit

**Found by** a model tester (known).

**Symptom.** After a crash of all replicas and a stall that had ended, the status listed an accepted deposit like a hang, and the command aborted it. The same happened with one wiped and one isolated executor.

**Cause.** The command made every replica abandon the request, also one that might have answered it, and any 2f + 1 sufficed.

**Fix.** The command only excludes the unreachable replicas. All others must vote that they never answered, and the command refuses unless they report that. The old rule needs `--force`.
[The design](../ordered-aborts.md#what-cannot-be-safe) shows why no more is possible.

**Test.** `abort_command_refuses_a_request_that_may_have_been_answered` (replica), `administrator_cannot_abort_a_request_that_was_accepted_before_a_power_loss` (sim).

**Cost.** Some real deadlocks now need `--force`.
