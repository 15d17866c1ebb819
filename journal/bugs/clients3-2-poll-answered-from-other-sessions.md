# clients3-2: a read-only key's poll was answered from its client's sessions

**Found by** two model testers of the clients, with one paused replica.

**Symptom.** After 256 evictions of the firm's sessions and a failed entry replica, a read with a read-only key ended at once with an unknown outcome.

**Cause.** A poll names no key. A replica that lacked the request looked it up in the firm's sessions, which a read-only key does not use, and answered `SessionExpired`.

**Fix.** If the client has a read-only key, such a poll gets `UnknownRequest`. The client then submits the request, which names its key.

**Test.** `sessions_do_not_end_the_polled_request_of_a_read_only_key`.

**Cost.** One more round trip before such a client learns that a session has expired.
