# tools-12: 64 idle connections blocked a replica's `/livez` for 5 s

**Found by:** A model tester (tools).

**Symptom:** A probe waited until the idle connections had timed out.

**Cause:** The monitoring server stopped accepting at its limit.

**Fix:** A further connection evicts the oldest that has sent no request.

**Test:** `idle_connections_do_not_delay_a_probe` in crates/selex-replica/src/monitoring/mod.rs.

**Cost:** None.
