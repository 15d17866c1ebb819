# reports-4: a brief thread limit ended links for good

**Found by:** A model tester (reports).

**Symptom:** The gateway answered 503 until its restart, while `/livez` was 200.

**Cause:** Tokio's blocking pool panics if it cannot create a thread, which ended the link's task.

**Fix:** A lookup creates its own thread. If that fails, the attempt fails and is repeated.

**Test:** `links_recover_from_a_thread_limit` in margin/cli/tests/cluster/host_names.rs.

**Cost:** One thread creation per lookup.
