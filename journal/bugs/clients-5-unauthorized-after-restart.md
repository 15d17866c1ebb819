# clients-5: a feed reported a valid key as unauthorized after a restart

**Found by:** A model tester (clients).

**Symptom:** All replicas restarted just after `client add`, and `selex watch` exited as unauthorized.

**Cause:** A restarted replica checked queries against its checkpoint's registry before it had applied the later blocks.

**Fix:** Until it is ready, a replica responds with `NotReady` in place of `Unauthorized` or `ChangesDiscarded`, also to an administrator.

**Test:** `restarted_replica_does_not_refuse_a_key_that_it_has_yet_to_register_again` in crates/selex-sim/tests/scenarios/administration.rs.

**Cost:** A new wire message. During an outage, a wrong key gets a timeout instead of a refusal.
