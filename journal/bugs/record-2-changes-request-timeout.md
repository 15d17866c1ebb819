# record-2: `GET /v1/changes` ignored `Request-Timeout`

**Found by:** A model tester (record).

**Symptom:** An idle poll with a timeout of 2 s took the gateway's 15 s.

**Cause:** The route read no headers.

**Fix:** It reads the header as a call does.

**Test:** `request_timeout_shortens_a_poll_for_changes` in margin/cli/tests/cluster/gateway.rs.

**Cost:** None.
