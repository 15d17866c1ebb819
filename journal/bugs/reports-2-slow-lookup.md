# reports-2: no connection succeeded with name lookups of 2 s

**Found by:** A model tester (reports).

**Symptom:** Neither clients nor replicas ever connected.

**Cause:** One timeout of 1.5 s covered the lookup and the connection.

**Fix:** The lookup has only the resolver's own timeouts.

**Test:** `slow_lookups_only_delay_a_call` in margin/cli/tests/cluster/host_names.rs.

**Cost:** None.
