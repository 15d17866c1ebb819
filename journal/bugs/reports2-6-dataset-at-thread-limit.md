# reports2-6: a brief thread limit left a replica repairing

**Found by:** A model tester (reports2).

**Symptom:** No thread could be created during an upload. A task panicked, and the replica never stored the version.

**Cause:** Tokio's `spawn_blocking` panics if no thread starts and its pool is empty, as it is after 10 idle seconds. The same held for the gateway's key reloads, uploads and proofs,
the status page's events, backups, archives and the coordinator's writes.

**Fix:** `build_runtime` starts a thread of the pool, and lets none expire. Tokio then queues an operation for which no thread starts. Every runtime of a replica, a long-running
command and the Python client is built with it. The Rust client runs in its caller's runtime, so there such a panic ends only one attempt to store a membership.
A thread per operation was rejected: it would not cover `tokio::fs`, and an exit would not wait for a closure that removes a temporary file.

**Test:** `replicas_store_their_first_dataset_without_a_new_thread` in margin/cli/tests/cluster/thread_limit.rs.

**Cost:** One idle thread per runtime, and a pool keeps its largest size.
