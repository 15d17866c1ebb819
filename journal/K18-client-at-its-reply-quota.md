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

**Open.** Retries in random order fill the quota with replies that cannot be acknowledged. Recovery then starts at one request per session and round trip, and took up to 13 s to reach 100/s.
Not tried: retries in the order of their numbers before the quota is reached, and a priority in the retry queue for a session's oldest request.
