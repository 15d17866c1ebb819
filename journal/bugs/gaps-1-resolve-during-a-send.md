# gaps-1: `resolve_request` reported Expired, and a concurrent send applied the request

**Found by:** A model tester (gaps).

**Symptom:** After the eviction of a deposit's session, `join!(send_request, resolve_request)` gave a reply and "had no effect, and never will".

**Cause:** Each call reported what it knew of the attempts so far. The send then signed one in a new session. The same happened after `NumberReused`, and to a
request that was not signed yet: a resolve or a short send reported it as unsent while a longer send still waited for the cluster's time.

**Fix:** A request counts its sends. `Expired`, `Unauthorized` and `NumberReused` become `Uncertainty::ConcurrentCall` for a resolve that any send overlapped, and for a send that
overlapped one with a later end. Waiting for the other call would give a definite outcome, but needs a timer, and Python polls a call outside Tokio.

**Tests:** `request_that_a_concurrent_call_moves_is_not_resolved_as_final` and `unsent_request_expires_only_once_no_other_call_can_send_it`.

**Cost:** Such a call has an unknown outcome even if the other one expires too. A later resolve gives the definite one.
