# Independent check

A model that had written none of the product checked it as a user, with the harness in `verification/`. The last run was
on commit `faec50f`: **8 fault schedules, 33,146 requests, no violation.** No run found a wrong answer or lost data.

## Promises

| Promise | Check |
|---|---|
| Results match one serial execution | Replay in sequence order in a Python model. Every field but `work_result` and error texts is compared |
| A read reflects every write accepted before it was sent | No request is ordered before one that was accepted before it was sent |
| A request takes effect once | Each sequence number belongs to exactly one recorded request |
| A result is never contradicted | A fifth of the Python and HTTP requests are repeated up to 3 s after acceptance |
| An `Idempotency-Key` survives a gateway crash | The same, while the gateway is killed and restarted |
| A result is never lost | The replay, and a final read of every portfolio's lots and collateral |
| A repeated request is eventually answered | Every request has an outcome within 30 s of the schedule's end, also with three replicas still faulty |
| A client needs f + 1 matching replies | Only indirectly: three replicas send the same wrong results |
| A replacement delays a request by at most 1 s (a target) | The longest wait |

## Method

Ten replicas on loopback hold 200 imported portfolios of 1 to 900 lots, with no simulated cost. Open-loop traffic of 200
requests/s goes through the Python package, the gateway and `selex call`. Half of it names four portfolios, and a quarter
is transfers. The model follows `docs/margin.md`; its author also read the service's execution code.

The checker rejected five changes to a real record: an amount off by one, a removed write, a shifted time, a different
reply to a repetition, and a missing lot. `test_checker.py` has seven such cases.

## Results on `faec50f`, seed 42

Four clusters ran at a time, on a shared 32-core machine with a load average of about 45, so the waits are upper bounds.

| Schedule | Faults | Requests | Longest wait |
|---|---|---|---|
| `crash_and_pause` | three killed, three paused, three cut off, in turn | 4,675 | 0.27 s |
| `lie_in_each_way` | three withhold, equivocate, serve wrong objects, give wrong results, then all at once | 4,675 | 0.17 s |
| `lose_disks` | three rolled back, then wiped; three others wiped after the repair | 3,585 | 0.32 s |
| `replace_running_replicas` | three replacements | 3,281 | 0.27 s |
| `replace_faulty_replicas` | two dead replicas and a liar are replaced | 4,089 | 0.28 s |
| `kill_all_replicas` | all ten killed twice; then the seven correct ones, among three liars | 3,952 | 4.88 s, with the outages |
| `kill_all_and_lose_disks` | all ten killed just after a replacement, and three wiped; then only seven restarted | 3,876 | 4.24 s, with the outage |
| `inject_random_faults` | up to seven crash or pause, while three lie, are wiped or are replaced | 5,013 | 3.30 s, with the outages |

The routes were Python (17,851), HTTP (14,396), `selex call` (888) and `selex replace` (11). 6,215 requests were
repeated after acceptance, and 3,215 retried after a timeout or a gateway crash. With earlier commits and other seeds,
43 runs had 178,463 requests, 65 of them replacements, and no violation.

Eight of the ten replacement runs had a longest wait of 0.19 to 0.62 s. The other two had 1.37 and 1.40 s. They ran side
by side and stalled in the same second, in one of them 0.5 s before a replacement was requested. That suggests a stall of
the machine, but is not confirmed. The harness has reported slow disk syncs since then, and the stall did not recur.

One further run aborted from a bug in the harness: it tried to delete a data directory that a replacement had not yet
created, and left all replicas down. With that fixed, the same seed and schedule passed.

A second model, which had not written the harness, reviewed that fix and found it **slightly less strict**: it accepted a
missing directory for any replica, so a wrong path would have made a wipe do nothing, silently. It now accepts one only
for a replacement. The same review found that the gateway's port was free for others between two gateway processes; the
harness now holds it.

## Findings

| Finding | Fix | Test |
|---|---|---|
| 70 runs of `selex call` evicted the sessions of a gateway and a Python client with the same key. Their next requests had an unknown outcome, which repetition never resolved, without any faulty replica | Beyond 64 sessions, up to 1,024 are kept while they were used in the last 30 s and fit the reply quota | `burst_of_new_sessions_evicts_none_until_they_are_idle` |
| A backup lacked a deposit accepted just before the command. That was documented, but an export had it | `backup` waits for the latest reported request, like `export` | `backup_of_separate_workers_is_restored_onto_a_host_list` |
| After `selex replace`, `selex up` failed for the whole cluster | It skips a replaced slot, with a warning | `replica_is_replaced_under_load` |
| Errors printed their cause twice | The cause is in the message or the source, not both | every `assert_error` of the command tests |
| On the busy machine, the pinned demo starved at idle priority: 18 demotions for 2 faults, p50 127 ms | It is not pinned. Two runs had 2 and 3 demotions, and the first a p50 of 33 ms. Other load differed between runs | none |
| The restore runbook did not say that later revocations are undone | Documented | none |

For sessions, refusing new ones at the limit would keep the promise strictly, but would stall a shell loop of `selex call`
for up to 30 s. Keeping 1,024 regardless of age would let every idle firm fill its table. So a limit remains: a client
that opens over 1,024 sessions between two uses of a live one, or over 64 beyond its reply quota, still evicts it.

These worked as documented, once each, on earlier commits: `cargo install --git ... --locked selex-cli` and `demo` from
it, `demo --keep-running`, `pip install ./python`, curl, `keygen`, `client add`, `revoke` and `rekey`, `export`, and
`archive`, `audit` and `restore` across a replacement.

## Not checked

- Power loss: SIGKILL keeps the page cache, so a missing sync would not show.
- Separate workers, several machines, message loss, clock skew, and full or damaged disks.
- Overload, large states, the netting of old lots, and runs longer than about 30 s.
- Lies other than those of the product's own fault switches, and faulty clients.
- The Rust crate called directly. All three routes use it.
