# tools-11: a key that was in flight at the upgrade from 0.1 got 200, and later 504

**Found by:** A model tester (tools).

**Symptom:** A repeat became unknown once the old request's session was evicted.

**Cause:** The gateway asked that session at every repeat.

**Fix:** It resolves such requests at its start, and stores each outcome in the state directory.

**Test:** `learned_outcome_survives_a_restart` in crates/selex-gateway/src/stored_keys.rs.

**Cost:** One `.outcome` file per such request. The outcome stays unknown if the session is evicted before the gateway first starts.
