# profile-1: a busy source counted as lacking the version

**Found by** a model, while reading the fetch path for the profile of release 0.5.

**Symptom.** A worker whose sources were overloaded asked all workers, and then replayed the version's request. A backup counted such sources toward the 2f + 1 replicas that deny having an object.

**Cause.** A worker answered with a miss once a requester had 64 pending loads, or too many unsent bytes.

**Fix.** It answers `FetchMessage::Busy`. A link of wire version 6 still gets the miss. [The decision](../fetches-in-an-overload.md#busy-sources-broadcasts-and-replays) has the requester's rules.

**Cost.** A faulty source that is always busy delays each round of replays by up to 1 s.

**Tests.** `worker/tests/escalation.rs`, `busy_workers_do_not_count_as_lacking_an_object` and `version_whose_only_holder_is_always_busy_is_rebuilt`.
