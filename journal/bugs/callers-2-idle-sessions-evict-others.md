# callers-2: idle sessions made recent and active ones evictable for an hour

**Found by:** A model tester (callers).

**Symptom:** After 70 `selex call` processes had each sent a write without a key, over 200 of a firm's 18,000 reads lost their sessions, without a
fault. Its second most recently used session was evicted too.

**Cause:** The fix of K22 keeps such sessions for an hour. They counted toward the 64 sessions below which none is evicted.

**Fix:** Idle sessions that are kept for an unrepeatable reply no longer count toward those 64.

**Test:** `idle_sessions_with_unrepeatable_replies_displace_no_other_session` in crates/selex-protocol/src/coordinator/state/session/eviction.rs.
`burst_of_new_sessions_evicts_none_until_they_are_idle` had asserted the wrong count, and now expects 64 sessions beside its one writer.

**Cost:** Up to 64 more sessions per client, within the same limit of 1,024.
