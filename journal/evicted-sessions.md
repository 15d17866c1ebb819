# A new request in an evicted session

**Problem.** A client reuses a session that was idle for under 20 s. If other processes with its key open 1,024 sessions in that time,
its next request got `SessionExpired`, and a gateway answered 504. A plain retry is unsafe, since a request that was ordered
and then lost its session gets the same answer.

| Option | Result |
|---|---|
| Retry only requests with an idempotency key | Not built. It leaves all other calls |
| A shorter idle time | Not built. It only narrows the window, and a quiet client would keep 64 sessions in every checkpoint |
| Poll an idle session before using it | Not built. It adds a round trip, and a race remains |
| **Replicas remember each evicted session's first unused number** | Chosen |

Evictions are deterministic, so f + 1 answers of `SessionClosed` prove that the request never wrote anything, and the client
numbers it again in a new session. The record affects only answers. It is therefore not in checkpoints, and no format changes.
A replica that has restarted, or has discarded the record, answers `SessionExpired` as before.
