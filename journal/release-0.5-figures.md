# The figures of release 0.5 on one machine

Two virtual machines with 32 AMD EPYC cores, without AVX-512 IFMA, each ran one comparison. The commits ran alternately, three times each, with a new seed for each pair.
Cells list the runs in order, and none was discarded. **Bold figures miss their target.** There were ten replicas unless stated, with disk syncs, signatures and TLS on.

**Every reply of release 0.5 was checked.** No run of any commit had a violation or an unanswered request. The checks were deferred until a repetition's last measurement had ended.
Stolen time is summed over the cores, from a cluster's creation to its end. `--set phase=[...]` replaced each workload's phases by copies of its first, with the stated rates and durations:

```sh
selex bench --workload workloads/peak.toml --report out.json --seed 510731 --shared-connections --set "phase=PHASES"
```

## `ee374196` against release 0.4

The seeds were 510731 to 510733, and both commits had shared connections. Release 0.4 is `efa2f449` with only the hot account's traffic added: `generator/traffic.rs` of `3c428af8`,
and `model.rs` and the workloads of `b9e8b0b4`. A quarter of its replies were checked, an eighth in `trading_day`, and all on the hot account.
`ee374196` lacks one later fix in the client, `35726319`, which affects repeats of refused requests.

### `peak`

It offered 1,000 and 560/s for 6 s each, 1,400, 1,500 and 1,600/s for 8 s each, and 2,000/s for 12 s. The last 10 s give the saturated rate.

| Figure | Release 0.4 | `ee374196` | Target |
|---|---|---|---|
| Stolen time, s | 5.7, 8.7, 12.1 | 14.9, 3.6, 33.3 | |
| Longest log sync, ms | | 128, 12, 48 | |
| p50 at 560/s, ms | 13.0, 13.2, 13.2 | **12.3, 12.1, 13.3** | 9 |
| p99 at 560/s, ms | 22, 75, 23 | 89, 21, 26 | |
| p99 at 1,400/s, ms | 49, 63, 47 | **194**, 45, **61** | 50 |
| p99 at 1,500/s, ms | 84, 115, 107 | **93, 81, 115** | 50 |
| p99 at 1,600/s, ms | 257, 7,681, 6,943 | **277, 273, 7,041** | 50 |
| Saturated rate, requests/s | 1,607, 1,603, 1,603 | **1,598, 1,624, 1,600** | 1,720 |
| Executions per request | 4.02, 4.01, 4.01 | 4.00, 4.00, 4.00 | |
| CPU time of an execution, ms | 4.17, 4.17, 4.15 | 4.19, 4.17, 4.19 | |

### `three_liars`

It offered 845/s for 44 s. The faults began at 5, 18 and 31 s, and lasted 8 s. Every request was accepted.

| Figure | Release 0.4 | `ee374196` | Target |
|---|---|---|---|
| Stolen time, s | 2.8, 1.6, 10.5 | 0.6, 1.0, 0.3 | |
| `wrong_result`: steady p99, ms | 54, 43, 35 | 38, 37, 43 | 50 |
| Longest wait, ms | 64, 355, 47 | 46, 51, 64 | 200 |
| `wrong_object`: steady p99, ms | 37, 39, 37 | 37, 38, 38 | 50 |
| Longest wait, ms | 46, 48, 55 | 50, 47, 50 | 200 |
| `withhold`: steady p99, ms | 37, 38, 39 | 44, 43, 40 | 50 |
| Longest wait, ms | 55, 62, 53 | 62, 139, 59 | 200 |
| Executions per request | 4.08, 4.10, 4.10 | 4.04, 4.05, 4.04 | |

### `trading_day`

It offered 7,500/s for 4 s, 15,000 and 20,000/s for 10 s each, and 32,000/s for 8 s. The last 6 s give the saturated rate. Release 0.4 reports bytes only for a whole run.

| Figure | Release 0.4 | `ee374196` | Target |
|---|---|---|---|
| Stolen time, s | 1.8, 0.4, 11.8 | 22.5, 0.9, 9.3 | |
| Longest log sync, ms | | 128, 48, 64 | |
| p50 at 15,000/s, ms | 30, 28, 36 | 34, 26, 30 | |
| p99 at 15,000/s, ms | 54, 51, 66 | **253**, 39, 49 | 50 at 30,000/s |
| p99 at 20,000/s, ms | 101, 119, 113 | **133, 72, 77** | 50 at 30,000/s |
| Saturated rate, requests/s | 21,786, 22,546, 22,263 | **26,376, 27,809, 24,717** | 42,000 |
| p99 send delay then, ms | 15, 10, 22 | 17, 37, 107 | |
| Replica then, µs per request | | 108, 105, 115 | |
| Disk, KB per request: whole run | 17.2, 17.2, 16.9 | **9.9, 9.5, 9.5** | 7.8 |
| At 15,000/s | | **8.8, 9.0, 8.9** | 7.8 |
| Network, KB per request: whole run | 10.1, 10.1, 10.4 | **5.2, 5.2, 5.3** | 4.9 |
| At 15,000/s | | **5.1, 5.1, 5.1** | 4.9 |

### A hot account

`hot_account` ran for 10 s without a warm-up, at 1,200/s, or 300/s for release 0.4. `hot_account_declined` offered 500/s for 10 s, of which the last 8 s count.

| Figure | Release 0.4 | `ee374196` | Target |
|---|---|---|---|
| `hot_account`: stolen time, s | 0.1, 0.0, 0.0 | 2.9, 0.1, 1.5 | |
| Accepted per second | 215, 222, 222 | 1,210, 1,214, 1,206 | 1,200 |
| p50, ms | 1,745, 1,627, 1,747 | 30, 28, 30 | |
| p99, ms | 3,913, 3,307, 3,360 | 42, 48, **56** | 50 |
| p99 of the first second, ms | | 40, 60, 69 | |
| Half declined: accepted per second | 216, 218, 220 | 314, 311, 321 | release 0.4's |

## `35726319` against the [baseline](baseline.md)

The seeds were 510741 to 510743. `peak` had shared connections, and offered 1,000/s for 5 s, 1,400/s for 7 s and 2,000/s for 12 s. A quarter of the baseline's replies were checked.
Full replication had 5,000 portfolios, and was offered 800/s for 12 s. The last 10 s give both saturated rates.

| `peak` | `6c55f9d` | `35726319` | Target |
|---|---|---|---|
| Stolen time, s | 12.3, 0.6, 1.2 | 4.9, 2.0, 3.0 | |
| p50 at 1,400/s, ms | 62, 51, 25 | 42, 28, 28 | |
| p99 at 1,400/s, ms | 116, 195, 43 | **87**, 46, **51** | 50 |
| Saturated rate, requests/s | 1,528, 1,558, 1,553 | **1,579, 1,590, 1,595** | 1,720 |
| Executions per request | 4.08, 4.08, 4.11 | 4.01, 4.00, 4.00 | |
| Full replication, requests/s | | 663, 665, 666 | |
| Gain over it | | **2.38, 2.39, 2.39** | 2.45 |

### Further workloads

Only `35726319` ran these. Clients had their own connections.

```sh
selex bench --workload workloads/short_timeouts.toml --report out.json --set state.portfolio_count=5000 \
    --set "phase=PHASES"  # load 0.5 for 3 s, then 1.15, 3 and 10 for 5 s each; 1,974 clients connected
selex bench --workload workloads/hot_account.toml --report out.json --workers 2 --execution-threads 8 --no-pin \
    --set cost.sleep=true --set state.portfolio_count=200 --set phase.rate=5300 --set phase.duration_s=8
benchmarks/request_path.py coordinator --rates 50000 --duration-s 6 --set=state.portfolio_count=100000
benchmarks/request_path.py one-client --rates 45000 62000 --duration-s 6
benchmarks/gateway.py
```

| Workload | Figure | Runs | Target |
|---|---|---|---|
| `short_timeouts` | Stolen time, s | 15.5, 3.9, 3.9 | |
| | Accepted in time per second, at load 1.15 | 1,297, 1,433, 1,447 | |
| | At load 3 | 1,360, 1,447, 1,440 | |
| | At load 10 | 1,301, 1,430, 1,435 | |
| | The same, of that repetition's saturated `peak`: load 1.15 | **82%**, 90%, 91% | 85% |
| | Load 3 | 86%, 91%, 90% | 85% |
| | Load 10 | **82%**, 90%, 90% | 85% |
| Hot account with sleeping executions | Stolen time, s | 12.3, 0.9, 2.3 | |
| | Accepted of 5,300/s | **4,517, 4,724, 4,838** | 5,000 |
| | In the second second | 5,175, 5,276, 5,220 | |
| | In the eighth | 3,933, 3,830, 4,108 | |
| Four replicas, 3,018 connected clients | Stolen time, s | 19.5, 0.6, 2.6 | |
| | Accepted of 50,000/s | 49,562, 49,928, 50,044 | |
| | p99, ms | 135, 61, 65 | |
| | Coordinator, µs per request | **63, 65, 66** | 25 |
| Four replicas, one `Client` | Stolen time, s | 8.9, 0.5, 4.1 | |
| | p99 at 45,000/s, ms | 104, 89, 82 | |
| | Accepted of 62,000/s | **43,940, 46,416, 46,305** | 60,000 |
| Four replicas, one gateway | Calls per second | 41,475, 44,150, 42,625 | 30,000 |
| | p99 of a batch of 200, ms | 118, 107, 112 | |

### Single runs

```sh
benchmarks/workers.py outage --workload trading_day --portfolio-count 500000 --rate 15000 --duration-s 350 \
    --seed 510751 --settings stored_request_bytes=20000000000
benchmarks/interference.py catch-up --lag-s 25 --seed 510752
```

In the outage, 78 buckets of four replicas had no holder for 300 s. Calls had a timeout of 2 s.

| Figure | Measured |
|---|---|
| Calls: sent; accepted and checked; failed | 5,334,033; 3,739,329; 1,594,704 |
| p50; p99; longest wait of the accepted calls, ms | 25; 231; 1,996 |
| Accepted per second during the outage, in every fifth second | 9,351 to 13,906 |
| A coordinator's memory: at the start; after 300 s; after catching up, GB | 0.5; 10.3; 8.9 |
| Stored requests after 300 s | 3,473,517, or 45% of the backlog's limit |
| From one holder's restart until every bucket has a holder; until checkpoints have caught up, s | 1.8; 45 |

**While the holder caught up, the whole cluster accepted nothing for about 30 s.** Every fifth second was printed, and those from 6 to 31 s after the restart had no acceptance. The cause is not known, and the script does not fail on it.

On an idle cluster, the archiver read a backlog of 100,592 records at 318,000/s, and a watcher at 118,000/s. Each took less than a second, so these rates are rough.

## Conclusions

- `trading_day`'s saturated rate is 11 to 23% above release 0.4's, with 55 to 57% of its disk bytes and 51 to 52% of its network bytes. It misses all four targets.
- One account takes 1,200/s instead of 220/s, with a p99 within 50 ms in two of three runs. With separate workers it exceeds 5,000/s only in the first seconds.
- `peak`'s saturated rate is level with release 0.4's, and 2 to 3% above the baseline's. Its p99 at 1,400/s was within 50 ms in only two of six runs.
  It was worse than release 0.4's in two pairs and better in one. Each time the run with more stolen time was the worse, so a regression is neither shown nor excluded.
- **Under `withhold`, the steady p99 was 1 to 7 ms above release 0.4's in all three pairs**, despite less stolen time, and the longest wait was longer too. Both meet their targets.
- Short timeouts meet their target at all three loads in two runs. The run with the most stolen time misses it at two loads.
- The gateway meets its target. One `Client` and the coordinator's CPU time miss theirs.
- `peak` and `trading_day` were not measured with separate connections.
