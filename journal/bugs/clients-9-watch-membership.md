# clients-9: `selex watch` could not resume after replacements and a kill

**Found by:** A model tester (clients).

**Symptom:** After three replacements and SIGKILL, the watcher's directory had only the first membership.

**Cause:** The commands stored a new membership only when they exited normally, and the administrator's never did.

**Fix:** They use `Client::open`, which stores each change.

**Test:** `running_watcher_stores_a_new_membership` in margin/cli/tests/cluster/watch.rs.

**Cost:** `backup`, `export` and `archive` have a second connection to each replica.
