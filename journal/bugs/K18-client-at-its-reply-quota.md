# K18: a client at its reply quota recovers slowly

**Found by** a load test. Fixed in part.

**Symptom.** With 120,000 open calls on a busy machine, one client stayed below 100 requests/s for up to 70 s.

**Reproduction.** `selex bench` ran `verification/faults.toml` with requests of 0.1 to 0.3 ms at 2,000/s, 80% of them on one portfolio, with embedded workers on five cores (`taskset`).
Load averages were up to 105. The builds were patched to log each client's answers and quota refusals. In each run, the three owners of the hot portfolios reached their quotas,
and all 189,132 replies passed the check.

| Build | Longest time below 100 answers/s at the quota, for each of the three | All answered after |
|---|---|---|
| Release 0.3, two runs | 4, 6, 24 s; 10, 13, 52 s | 158 s; 207 s |
| Before the fix, two runs | 6, 24, 40 s; 8, 30, 32 s | 239 s; 241 s |
| With the fix, two runs | 8, 9, 10 s; 5, 8, 13 s | 204 s; 222 s |

The last column is noisy: only the second run of 0.3 and those with the fix ran at the same time.
The simulator had not shown it: 12,000 to 120,000 writes reached the quota, but no second had under 472 answers.

**Causes.** A backlog spans several sessions, which share the quota. A trace showed thousands of requests moving to new sessions, where the quota was still full.

| Cause | Fix |
|---|---|
| A request that the program kept for 0.5 s made its whole session move, also after it was dropped | A session is exhausted only while that request exists |
| A moved request held its old number until its call ended, so the old session could not be acknowledged | It releases the number with the proof of its expiry |
| A retired session got no last request if its last number was allocated over 20 s ago, as in any long backlog | Idle time counts from the last known ordering or quota refusal |
| That last request needed a new call | A request that waits for the quota moves there, once its attempt is proven to have expired |

**Tests.** One for each cause in `crates/selex-client/src/tracker/tests/reply_quota.rs`. Each failed before the fix. The fixes were measured only together.

## Replies that cannot be acknowledged

**Cause.** Retries in random order filled the quota with replies that could not be acknowledged. Recovery then started at one request per session and round trip, and took up to 13 s to reach 100/s.

`throttled_backlog_beyond_the_reply_quota_keeps_its_rate` in `tracker/tests/backlog.rs` shows it. It runs the tracker against a model of a cluster
that queues up to 0.5 s of requests, refuses others with `Throttled`, and retains 10,000 replies. One client has 49,152 calls in three sessions.
The test uses 2,000 requests/s and an ordering delay of 0.5 s, and allows 4 s below 100 answers/s.

**Attempts in the client**, in that model only. Each cell has the longest time below 100 answers/s, and the time until 1,000 calls are left, in seconds. Columns give the rate and the ordering delay.

| Variant | 2,000/s, 0.5 s | 1,000/s, 0.5 s | 500/s, 0.5 s | 2,000/s, 0.1 s | 1,000/s, 0.1 s | 500/s, 0.1 s |
|---|---|---|---|---|---|---|
| Unchanged | 23, 95 | 32, 143 | 31, 213 | 6, 55 | 5, 86 | 5, 142 |
| A: the retry queue sends the lowest request identifier first | 12, 60 | 18, 100 | 22, 185 | 2, 42 | 3, 71 | 4, 130 |
| B: a session's oldest request bypasses the retry queue | 28, 110 | 30, 153 | 21, 201 | 5, 54 | 5, 84 | 9, 146 |
| A and B | 7, 59 | 11, 93 | 9, 165 | 3, 41 | 2, 72 | 3, 133 |
| A and B, with first retries in the queue too | 7, 60 | 8, 90 | 9, 180 | 2, 40 | 3, 68 | 3, 135 |
| C: a shed request enters the quota queue, and defers its session's later ones | 3, 29 | 3, 53 | 3, 100 | 0, 25 | 0, 49 | 0, 97 |

None was kept:

- A and B still reach the quota, because the jittered backoff reorders retries before they are queued. As written, A also prefers lower client identifiers,
  and B fails `paced_requests_resume_when_the_backlog_is_gone`.
- C never reaches the quota. But `Throttled` concerns one object, and C defers the session's calls on all other objects too. It fails
  `refusal_by_a_weak_quorum_halves_the_open_requests` and `retries_exceed_the_budgets_rate_only_if_the_cluster_accepts_them`. Its retries also leave in bursts:
  against an earlier model without a queue, which admitted 10 requests every 10 ms and ordered them after 0.5 s, it stayed below 100 answers/s for all 300 s, and the unchanged client for 45 s.

Not tried: C with a separate queue in which shed requests defer only other shed requests. One hot object would still delay the retries for another, since the refusal names no object.

**Fix**, in the replicas:

| Change | Test, which failed without it |
|---|---|
| From revision 3 on, a reserve of a quarter of the quota takes a reply only if as many bytes remain for each earlier number of its session. Later requests cannot fill it, whatever the order of the retries | The model's test above, and `later_requests_cannot_fill_the_reserve_of_the_reply_quota` |
| Once a block refuses a request for the quota, each replica also refuses the later requests of that session in its backlog. Blocks had refused them only at the rate of their executions, while the oldest request waited behind them | `oldest_request_does_not_wait_behind_a_backlog_that_the_reply_quota_refuses`: 866 ms before, under 100 ms now |

Such a refusal is never final, so the second change cannot affect an outcome. The two were measured only together, in the reproduction above:

| Build | Load average | Longest time below 100 answers/s after second 90, for each of the three | End |
|---|---|---|---|
| Before | 90 to 170 | 32, 33, 63 s | 41,102 still open 300 s after the traffic |
| Before, at the same time as the next | 160 to 245 | 37, 44, 112 s | 41,401 still open |
| With the fix | 160 to 245 | 25, 31, 45 s | 35,627 still open |
| With the fix, and a log of quota refusals | 80 to 150 | 7, 10, 17 s; from its first quota refusal on 3, 4, 4 s | All answered at 231 s, and checked |
| The same | 80 to 155 | 9, 17, 17 s; from its first quota refusal on 7, 10, 13 s, at 31 to 98 answers/s | All answered at 320 s, and checked |
| Before, at the same time | 80 to 155 | 9, 19, 22 s | All answered at 315 s, and checked |

So real processes show somewhat shorter slow periods, but no clear gain in the total time. In both logged runs, the periods of 17 s came before any quota refusal.
With four replicas, no liar and one pause of 25 s, three pairs of runs showed no difference: no client was below 100 answers/s for over 1 s.

**Cost.** A client can retain a quarter more. The pool indexes the requests of backlogged clients by their identifiers.

**Open.** The original run still fails on an overloaded machine. Each replica then got 0.22 cores, and the cluster answered about 400 requests/s, where the limit needs 480.
That run logged no quota refusals, so their share in its slow periods is unknown.
`throttled_backlog_keeps_its_rate_while_ordering_takes_2_s` is the expected failure for the slow recovery at the quota: the model stays below 100 answers/s for 9 s. [Two other causes](#slow-periods-within-the-quota) give periods as long as that run's.

**One cause of the model's slow recovery.** The tracker signs the next queued requests as soon as one is answered, while the caller still holds that one's number. They do not acknowledge it, so neither is exempt,
and at a full quota they need a second round trip. When the model released the number before the answer, its 9 s became 7 s, and the whole run 73 s instead of 81 s. The rest is the doubling from a few requests,
once per round trip of 2 s. The client is unchanged, since this alone does not reach the test's limit of 4 s.

## Slow periods within the quota

The reproduction ran again, with a client that logged its queues, retries and refusals each second. With 0.21 cores per replica, one client stayed below 100 answers/s for 79 s,
nearly all of it before its first quota refusal. Two causes were found. Both are open, each with an expected failure.

| Cause | Evidence | Test |
|---|---|---|
| All clients of one tracker share a FIFO queue of retries and polls | It held 150,000 to 200,000 entries, in long runs of one client, and drained at about 4,000 per second or less. For 40 s, a client had nearly all its 32,590 retries queued, and sent almost none | `retry_does_not_wait_for_the_backlog_of_another_client` |
| The pool charges a client for attempts that expire. They take its earliest tags with them, so other clients' new requests precede its remaining ones | Clients sent 900 retries per second, of which about a quarter were not refused, and got under 2 answers. In the test, one of ten clients gets 2 of 1,000 requests ordered. Without expiries the test passes. The pools of real processes were not traced | `client_keeps_its_share_while_its_oldest_requests_expire` |

**Attempts.** D gives each client its own queue of repeats, and serves those round-robin. It passes the first test. With E, an expired attempt passes its tag to the newest request of its lane, and is not charged.
The runs of each pair ran at the same time on the same cores, at load averages of 90 to 230. No checked reply was wrong.

| Pair | Build | Cores per replica | Longest time below 100 answers/s after second 100, for each of the three | Below 20 | Open 300 s after the traffic |
|---|---|---|---|---|---|
| 1 | Unchanged | 0.12 | 52, 53, 111 s | 43, 46, 84 s | 102,999 |
| 1 | D | 0.12 | 117, 121, 129 s | 93, 102, 109 s | 102,891 |
| 2 | Unchanged | 0.15 | 68, 69, 71 s | 51, 53, 66 s | 99,743 |
| 2 | D | 0.16 | 64, 102, 130 s | 43, 79, 102 s | 83,193 |
| 3 | Unchanged | 0.16 | 30, 36, 75 s | 28, 33, 64 s | 81,088 |
| 3 | D and E | 0.16 | 47, 99, 136 s | 25, 28, 35 s | 72,111 |

Neither was kept, since the slow periods became longer. The other clients had about 50,000 open calls, and the cluster answered only 250 to 350 per second. D serves those first: they finished by
second 260 to 350, when the unchanged client still had over 10,000 of them. E seems to shorten the periods with almost no answer, but has one run, and changes the order in every overload.

Not tried: admitting fewer attempts that will expire. The estimate of the cluster's speed has a floor of 1/16, which may be too high for such replicas.

## The reply credit

The slow recovery at the quota is fixed by a [reply credit](../reply-credit.md), and `throttled_backlog_keeps_its_rate_while_ordering_takes_2_s` now passes. The two causes within the quota remain.

Each client's repeats now have [their own window](../one-client.md), and `retry_does_not_wait_for_the_backlog_of_another_client` passes. The reproduction on starved replicas was not repeated.

## In the simulator

On release 0.5, one run of the reproduction at 0.17 cores per replica still had the three owners below 20 answers/s for 30 to 45 s, and below 100/s for 122 to 180 s. No answer was wrong.

The simulator has no model of a coordinator's CPU time. Pauses model the wait for a core: one of four replicas runs at a time, with the real agreement. A limit on the client's link stands in for the cost of messages.
One client sent 80% of 2,000 calls/s to one object, and 30 or 300 clients sent the rest. Three effects appeared:

| Effect | Evidence | State |
|---|---|---|
| While 300 clients have a backlog, the owner gets only an equal share | With the link limited to about 310 calls/s, the owner and the other clients each got 4 to 6 answers per 5 s. Once the others had finished, the owner got 326/s | As designed: clients are served by weight. It probably explains the real runs' periods with almost no answer, but those were not traced |
| The window of repeats stayed at 4 | [Silence probes](../silence-probes.md#retries-of-many-short-backlogs) | Fixed |
| A chain is divided into segments of 10 ms, although each move to other executors waits for their turn on the core | With slices of 200 ms, 3,000 ordered writes were certified at 50 per turn, which is one segment. 1,500 answers took 36 s, and 8,198 of 20,000 calls were open after 60 s. With segments disabled, 1,500 answers took at most 5.8 s, and none was open | Open. A fix would make a segment as long as a measured move |

**Tests.** `long_backlog_drains_steadily_while_one_replica_runs_at_a_time` is the expected failure for the third effect. About four of six seeds show it, and an unrelated change alters each schedule, so it tries six.
In its control, `long_backlog_drains_steadily_once_all_replicas_run`, the pauses end with the traffic. Whether real processes have that effect was not checked.

A first test required half of an equal share for the owner in every 5 s. It was dropped, since the pauses caused no such dip in most seeds, and its control had one too.

## The reply credit with other seeds

`throttled_backlog_keeps_its_rate_while_ordering_takes_2_s` failed with 4 of seeds 1 to 40, with 5 or 6 s below 100 answers/s. The set-up is right, so this is open, and
`throttled_backlog_keeps_its_rate_with_any_seed_while_ordering_takes_2_s` is the expected failure.

Seed 28 was traced. The model's retained replies rose for 12 s, by about as many as it answered, until they filled the quota: the jitter orders the retries, so each session's oldest requests stayed open.
The quota then stayed exceeded for about 20 s, with 3,000 to 5,600 refusals in most seconds, and the credit fell from 14,216 to 722. Each step of an acknowledgement takes a round of over 2 s.
No fix was tried. Retrying a session's throttled requests in the order of their numbers might keep the quota from filling.
