# admin-2: on another machine, `status`, `scrub` and `logic set` judged replaced members

**Found by** a model tester of the operator's tools.

**Symptom.** With a `cluster.toml` from before a replacement, `status` called the healthy new replica unreachable, `scrub` failed, and `logic set` suggested `--force`.

**Cause.** They sent their queries at once, while the client adopted the new membership in the background.

**Fix.** `Client::get_cluster_status` starts again when the membership changes. If f + 1 replicas report a newer epoch, it waits for that membership. This covers `abort`, the gateway and the
dashboard too, and `scrub` calls it first. If too few known members are left to confirm the epoch, `status` names `cluster.toml`. The error of a `call` still gives only the number of connected replicas.

**Tests.** `commands_with_an_outdated_cluster_file_query_the_current_members`, `newer_epoch_of_the_only_reachable_member_is_reported`.

**Cost.** A scrub starts up to 5 s later while a replica does not answer.
