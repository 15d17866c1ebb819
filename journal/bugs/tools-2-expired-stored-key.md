# tools-2: a gateway confirmed an unsent deposit from an expired key of release 0.1

**Found by:** A model tester (tools).

**Symptom:** During an outage, a new deposit with a key past its retention got the old reply.

**Cause:** Without the cluster's time, every stored record had the age 0.

**Fix:** The call waits for the cluster's time, and gets 504 at its timeout.

**Test:** `key_that_the_old_gateway_stored_has_no_second_effect` in margin/cli/tests/migration/release_0_1.rs.

**Cost:** A stored response is not available during an outage.
