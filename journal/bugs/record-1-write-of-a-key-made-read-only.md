# record-1: a write that took effect is reported as expired after its key became read-only

**Found by** a model tester who read the code of several keys, and shown in the simulation. No release had the bug.

**Symptom.** A write was ordered, and its reply was lost. An administrator removed its key and added it again with `--read-only`. The client submitted the
request again after its deadline, as it does after a reconnection or in `resolve_request`. All replicas answered `Expired`, which promises that the request had no effect.

**Cause.** A read-only key has no sessions, so replicas looked up none of its requests in the client's sessions.

**Fix.** They skip the lookup only for a request that the read-only key may send. Any other is treated like that of a removed key, which keeps its outcome.
The replicated state does not change, since the order skips the request in both cases.

**Test.** `write_keeps_its_outcome_after_its_key_is_made_read_only` fails without the fix.
