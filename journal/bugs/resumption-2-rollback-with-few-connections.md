# resumption-2: a replica that was rolled back and had only f new connections was healthy

**Found by** a model tester of recent fixes, as a remainder of [rollback-1](rollback-1-snapshot-with-memory.md).

**Symptom.** In that case, with one more link down at the resumption, the replica was healthy without a recovery. A wipe then lost 7 of 100 portfolios.

**Cause.** The fix assumed that status shows no replica with at most f connections as healthy. That takes f + 1 peers that miss its votes, and one of them was paused.

**Fix.** One unconfirmed connection begins a recovery too, once fewer than f + 1 older ones carry heartbeats. A faulty peer cannot cause that while the correct ones are connected.

**Test.** `one_new_connection_restarts_the_recovery_once_the_older_ones_are_silent` failed without the fix.

**Cost.** With four replicas of which one is down, a restart of another makes the other two `repairing` as well. Such a rollback shows only once the older connections count as silent.
