# reports-7: a pending name lookup blocked the exit

**Found by:** A model tester (reports).

**Symptom:** `selex call --timeout 3` and Python's `close()` took the 20 s of one replica's lookup.

**Cause:** Dropping a runtime waits for its blocking tasks.

**Fix:** Lookups run on detached threads.

**Test:** `pending_lookup_does_not_delay_the_exit` in margin/cli/tests/cluster/host_names.rs.

**Cost:** None.
