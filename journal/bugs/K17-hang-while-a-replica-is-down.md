# K17: a hang was not aborted while a replica was down

**Found by** a model review, and listed in the manual as a limit.

**Symptom.** Checkpoints stopped until an administrator ran `selex abort`.

**Cause.** Every hang needed statements from all replicas, also one that had exceeded the limit on CPU time.

**Fix.** Exceeding that limit twice is evidence like a crash, so 2f + 1 votes suffice. A request that blocks without using CPU time still needs the command:
[no automatic rule can be safe](../ordered-aborts.md#what-cannot-be-safe).

**Test.** `endless_loop_is_aborted_while_a_replica_is_down` (sim).

**Cost.** The abort takes about 35 s.

A replica that is killed or loses power just after the request was ordered cannot vouch for it either: nothing is written before a reply, so its disk is the same whether or not it has answered. Against a power loss, only a sync before every reply would help.

**Expected to fail:** `blocked_request_is_aborted_while_a_replica_is_down`, `blocked_request_that_is_ordered_just_before_a_restart_is_aborted`.
