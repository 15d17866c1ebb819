# K22, clients-11: the eviction of a session lost the outcome of a write

**Found by:** A model tester (known, and clients).

**Symptom:** An applied deposit without a key stayed unknown after 32 s and 70 short-lived readers. With 100 readers whose replies filled
the quota, 13 s sufficed.

**Cause:** Eviction took the least recently used session, whatever it held.

**Fix:** Each retained reply records whether its request is repeatable: a read, or one with an idempotency key. A session with another reply
is kept for an hour, unless the client has 1,024 sessions, or needs its quota and such idle sessions hold over a quarter of it. An active
one is evicted only beyond 1,024 sessions or twice the quota. Memory is bounded, so some limit must remain. Acknowledging on close was
rejected: it costs an ordered request per process, and a killed process sends none.

**Test:** `idle_session_keeps_the_reply_to_its_write_across_newer_sessions_and_a_restart` and
`replies_that_other_processes_leave_do_not_evict_a_recent_write` in crates/selex-sim/tests/scenarios/sessions.rs.

**Cost:** One bit per reply in checkpoints of revision 3. A client that writes from many short-lived processes has up to 1,024 sessions for
an hour instead of 30 s, and each of its requests scans them.
