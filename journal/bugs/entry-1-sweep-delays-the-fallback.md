# entry-1: a sweep delays the fallback from a dead entry replica

**Found by** `sweep_and_live_requests_finish_while_an_executor_is_paused`, which had a p99 of about 460 ms in 5 of 8 seeds. In those, the paused replica was the client's entry replica.

**Cause.** A request with a low priority waits in the pool by design. Its fallback to a second entry replica therefore never helped, which the client took for a slow cluster.
It raised the fallback delay of all its requests, and left the paused replica only after 380 ms.

**Fix.** Such a request does not affect that delay, and falls back only after 1 s or together with a live request. All 8 seeds pass.
