# leads-11: the first request of a session became unknown after an outage of its link

**Found by:** A model tester (leads).

**Symptom:** A deposit with a timeout of 120 s ended as unknown after 38 s, while 71 other processes used its key.

**Cause:** Their evictions raised the floor past its session, which had never opened and so had no record of an eviction.

**Fix:** Replicas track from which session on their records are complete. A later session without a record never opened, so they answer
`SessionClosed`, and the client moves the request. They keep the last 256 records whatever their age.

**Test:** `session_that_evictions_have_passed_before_it_opened_is_proven_to_have_no_effect` in crates/selex-sim/tests/scenarios/sessions.rs.

**Cost:** Up to 6 KB per client. The records are in no checkpoint, so the outcome stays unknown if most replicas have restarted since the
evictions.

**Expected to fail:** `unopened_session_is_proven_to_have_no_effect_after_a_power_loss`.
