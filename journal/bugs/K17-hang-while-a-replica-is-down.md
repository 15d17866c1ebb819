# K17, K41: a hang was not aborted while a replica was down, and a forced abort can undo a result

**Found by** a model review, and listed in the manual as a limit.

**Symptom.** Checkpoints stopped until an administrator ran `selex abort`. If a replica was killed just after the request was ordered, that needed `--force`, which can undo an accepted result (K41).

**Cause.** Every hang needed statements from all replicas that they never had a result, because a timeout may be a stall of the machine.

**Fix.** A failure that the service itself has caused twice is evidence like a crash, so 2f + 1 votes suffice. Exceeding the limit on CPU time is such a failure, and so is [a deadlock](../deadlock-evidence.md), which the kernel's thread states show.

**Tests.** `endless_loop_is_aborted_while_a_replica_is_down` (sim). With real processes: `deadlock_is_aborted_while_one_replica_is_down`, `deadlock_that_is_ordered_just_before_a_power_loss_is_aborted` and
`request_that_waits_for_the_lock_of_a_deadlocked_one_is_not_aborted`. Without the evidence of deadlocks, each of those three timed out after 180 s.

`administrator_aborts_a_hang_while_one_replica_is_down` now uses an endless sleep, since its deadlock no longer needs the command.

**Cost.** The abort takes about 35 s for a loop, and 70 s for a deadlock.

**What remains.** A service that waits for a timer or for I/O for ever, which the manual forbids, looks like a stalled machine. For that, [no automatic rule can be safe](../ordered-aborts.md#what-cannot-be-safe).
A replica that is killed just after the request was ordered cannot vouch for it either: nothing is written before a reply, so its disk is the same whether or not it has answered.
The same argument applies to any command, so `--force` stays as the administrator's statement that no client has a result. Without it, such a request, or one for which the kernel kills each worker, would stop checkpoints for good.

**Expected to fail,** with that kind of hang: `blocked_request_is_aborted_while_a_replica_is_down`, `blocked_request_that_is_ordered_just_before_a_restart_is_aborted`.
