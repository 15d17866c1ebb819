# progress-1: the reads of an evicted session had an unknown outcome

**Found by** a model tester of progress. It is a regression of [overlap-1](overlap-1-ended-sessions-fill-the-quota.md).

**Symptom.** At weight 1, 10 short-lived instances per second each sent 20 listings, while another instance was paused or cut off for 9 s.
Its reads in flight then ended as "outcome unknown" despite a timeout of 30 s: 17 of 458, 25 of 351 and 61 of 2,243. No answer was wrong.

**Cause.** Eviction takes the replies of reads and keyed writes as repeatable, but the record of an eviction listed their numbers as used.
Replicas therefore answered `SessionExpired`, after which a client repeats only a keyed request.

**Fix.** The record excludes only acknowledged numbers and those with an unrepeatable reply. Every other request gets `SessionClosed`, and its client moves it to a new session.
That answer no longer proves that a keyed request was not ordered, so the client moves one only within its key's retention, as after `SessionExpired`.
An ordered write without a key still gets `SessionExpired`, and never a new number. No encoding changes.

| Option, rejected untried | Objection |
|---|---|
| The client repeats a read after `SessionExpired` | Payloads are opaque to the Rust client, and a wrong declaration would repeat a write |
| Replicas answer by the submitted request's plan | A poll has no plan |
| A third kind of retained reply, for reads | Alternating reads and keyed writes would use up the records' 8,192 ranges |

**Tests.** `evicted_session_withholds_a_new_number_only_from_ordered_writes_without_a_key`, `no_acknowledged_or_unrepeatable_number_is_closed_and_every_other_is`
and the new case of `keyed_request_is_not_signed_anew_after_the_retention_of_its_key` failed without the fix.

On four replicas of a debug build, 18 of 492 reads with a timeout of 30 s failed before it. With it, none failed: of 484 with pauses of 9 s, of 928 with a pause of 24 s,
and of 1,736 with a cut link and restarts of replicas. No write had two effects.

**What remains.** A read still has an unknown outcome once the record is pruned, within the limits in [clients.md](../../docs/clients.md#idempotency-keys).
Repeatable requests between two writes without a key now take one of the ranges.
