# reports2-1 and leads2-3: two commands together exceeded the tolerated faults

**Found by:** Model testers (reports2 and leads2).

**Symptom:** reports2-1: two concurrent `drain`s both said "can be stopped". leads2-3: `replace` passed while another replica was drained. The cluster then stopped.

**Cause:** Each command checked once, before it changed anything that the other could see, and `replace` did not count drains. `upgrade activate --force` and
`logic set --force` counted neither drains nor faults.

**Fix:** All use one decision, after they have drained the replicas that they stop. A refused command ends its drains. See [the decision](../safe-to-stop.md).

**Test:** `at_most_one_of_concurrent_commands_succeeds_and_the_others_leave_no_drain` and `replacement_and_forced_activation_count_a_drained_replica` in
margin/cli/tests/cluster/drains.rs, and `command_releases_only_its_own_drain_and_a_cancellation_ends_all` in the simulator.

**Cost:** Two more rounds of status queries per replacement. An interrupted one leaves the old replica drained. Status subtracts drained replicas from the tolerated faults.
