# The first joint figures of the request path's changes

The speed changes after release 0.4 had not been measured together, and `peak` had not been checked for a regression.

## Method

The baseline is 85603220: release 0.4 with [separate connections](separate-connections.md). The candidate is 6b214e79, which precedes the inlining across crates of d5a89aa8.
They ran alternately, three times each, on 32 virtual cores of an AMD EPYC. Each run was these four commands:

```sh
selex bench --workload workloads/NAME.toml --report out/r.json --seed 50917 --shard 0/8 --set "phase=PHASES" FLAGS
```

`PHASES` are copies of the workload's first phase. The second and third rows are the setups of `benchmarks/request_path.py`.

| `NAME` | Phases, as rate or load × seconds; the first is a warm-up | `FLAGS` | Connected clients |
|---|---|---|---|
| `peak` | 1,000 × 6, 560 × 5, 1,400 × 10, 2,000 × 2, 2,000 × 8 | | 1,974 |
| `many_firms` | 15,000 × 3, 30,000 × 4, 50,000 × 4 | `--replicas 4 --workers 1 --coordinator-threads 8 --no-pin` | 3,018 |
| `trading_day` | 7,500 × 3, 15,000 × 6, 28,000 × 5 | `--shared-connections` | 1 |
| `short_timeouts` | 0.5 × 3, 0.5 × 3, 1.15 × 4, 3 × 4, 10 × 3, 0.5 × 3 | `--set state.portfolio_count=5000` | 1,974 |

An eighth of the replies were checked. None of the 22 reports has a violation or an unanswered request. **Two `peak` runs have no report and no finished check**, because
the measuring script's timeout of 90 s was too short: the baseline's first was stopped at the end of its traffic, and the candidate's third during its check. The other four took 75 to 85 s.

**The host was not quiet.** The virtual cores waited 23, 123 and 167 s for it in the baseline's runs, and 13, 643 and 69 s in the candidate's.
Each cell lists the runs in order. An asterisk marks a run with more than 60 s of stolen time.

## `peak`

| | Baseline | Candidate |
|---|---|---|
| p50 at 560/s, ms | none, 14.0, 15.1 | 13.3, 68.6\*, none |
| p99 at 560/s, ms | none, 92, 132 | 25, 333\*, none |
| p50 at 1,400/s, ms | none, 32.7, 30.6 | 31.0, 2,399\*, none |
| p99 at 1,400/s, ms | none, 380, 173 | 50, 20,196\*, none |
| p99 send delay then, ms | none, 95, 43 | 4, 637\*, none |
| Accepted per second in the last 8 s | none, 1,559, 1,567 | 1,551, 1,167\*, none |
| Disk at 1,400/s, KB per request | none, 29.5, 29.1 | 13.6, 10.2\*, none |
| Stolen time, s | none, 1.8, 5.6 | 10.4, 364, none |

The candidate's one usable run shows no regression: its saturated rate is within about 1% of the baseline's, and its p99 is lower. One run does not establish that.
In its second run, over a third of the CPU time was stolen, and it accepted only 892 of 1,387 requests/s. The baseline's `peak` met no such host, so a regression under scarce CPU time is not excluded.
Both are below the 1,642/s that shared connections and a longer run gave at dd64523, and below the target of 1,690/s.

### Repeated on a quiet host

The candidate was 72cb5f60, with seed 61203 and the phases 1,000 × 6, 560 × 5, 1,400 × 8, 2,000 × 2 and 2,000 × 6. Each run had 2.5 to 6.5 s of stolen time, 4,221 checked replies and no violation.

| | Baseline | Candidate |
|---|---|---|
| p50 at 560/s, ms | 13.5, 15.2, 15.3 | 12.8, 12.8, 13.0 |
| p99 at 560/s, ms | 25, 72, 66 | 35, 58, 25 |
| p99 at 1,400/s, ms | 68, 117, 132 | 102, 68, 63 |
| Accepted per second in the last 6 s | 1,508, 1,514, 1,506 | 1,566, 1,582, 1,522 |

So `peak` is no slower on a quiet host. A shortage of CPU time was not tried again.

## The coordinator (`many_firms`)

| | Baseline | Candidate |
|---|---|---|
| Coordinator at 30,000/s, µs per request | 106, 106, 101 | 97, 87\*, 96 |
| p99 then, ms | 46, 51, 70 | 44, 136\*, 47 |
| Accepted per second at 50,000/s | 42,324, 43,063, 39,488 | 46,622, 30,534\*, 47,319 |
| Coordinator then, µs per request | 80, 79, 79 | 73, 82\*, 68 |
| Generator then, µs per request | 142, 140, 140 | 95, 111\*, 95 |
| p99 then, ms | 742, 624, 1,080 | 294, 2,565\*, 300 |
| p99 send delay then, ms | 707, 554, 912 | 234, 2,501\*, 151 |
| Stolen time, s | 5.5, 8.4, 21.4 | 2.1, 116, 2.3 |

The send delay is half or more of the p99 at 50,000/s, so these rates may be the generator's limit, and their gain may be the client's.

## `trading_day`

| | Baseline | Candidate |
|---|---|---|
| Accepted per second at 28,000/s | 20,685, 19,178, 15,178\* | 22,935, 15,214\*, 21,564 |
| p50 at 15,000/s, ms | 37, 56, 214\* | 36, 186\*, 38 |
| p99 then, ms | 396, 318, 437\* | 180, 291\*, 181 |
| Disk then, KB per request | 12.5, 12.3, 11.9\* | 8.8, 8.2\*, 8.7 |
| Network then, KB per request | 9.4, 9.1, 9.2\* | 8.1, 7.5\*, 8.1 |
| Executions per request then | 4.30, 4.28, 4.38\* | 4.39, 4.28\*, 4.40 |
| Longest log sync, ms | 256, 384, 128\* | 192, 192\*, 128 |
| Stolen time, s | 4.7, 20.4, 127 | 0.2, 125, 0.3 |

Disk bytes fall by 29%, and network bytes by 12%. No gain in the saturated rate is shown: the baseline had more stolen time, and reached 21,800 to 23,300/s on a quiet host earlier.
The p99 misses its target of 50 ms in every run, each of which had a log sync of at least 128 ms.

## `short_timeouts`

| Accepted per second at load (offered) | Baseline | Candidate |
|---|---|---|
| 0.5 (919) | 694, 34\*, 355 | 922, 923, 922 |
| 1.15 (2,126) | 487, 20\*, 54 | 1,374, 1,309, 1,340 |
| 3 (5,660) | 66, 16\*, 41 | 1,252, 1,058, 1,148 |
| 10 (18,723) | 47, 10\*, 34 | 426, 455, 372 |
| 0.5 afterwards (939) | 38, 11\*, 18 | 888, 634, 714 |
| Failed calls | 88,471, 95,143\*, 92,222 | 75,681, 77,424, 76,927 |
| `check.late_count` with `--shard 0/8` | 369, 112\*, 127 | 1,457, 1,199, 1,208 |
| p99 send delay at the first 0.5, ms | 38, 58\*, 56 | 2, 4, 2 |
| The same at 10 | 50, 51\*, 65 | 39, 42, 44 |
| Stolen time, s | 0.7, 69, 0.5 | 0.1, 1.7, 0.3 |

Against `peak`'s 1,551/s, the candidate's medians are 86% at load 1.15, 74% at 3 and 27% at 10, so [the target of 85%](short-timeouts.md) is missed at 3 and 10.
In two runs it had not fully recovered during the 3 s after the overload. The baseline's generator was late even at load 0.5, so its collapse is not that of the replicas alone.

## Next

1. Repeat `peak` under a fixed CPU shortage for both commits.
2. Repeat `short_timeouts` with more generator cores, to tell the generator's limit at load 10 from the replicas'. Find out why so many failed calls take effect.
3. Find the cause of the long log syncs in `trading_day`.
