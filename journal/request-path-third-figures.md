# The third joint figures of the request path

These cover the changes from 87e3f8b4, which recorded [the second figures](request-path-second-figures.md), to b603b750.

## Method

The two commits ran alternately, three times each, on 32 virtual cores of an AMD EPYC **without AVX-512 IFMA**. Each run had `--seed 93417 --shard 0/8`. None had a violation.

```sh
benchmarks/request_path.py trading-day --rates 15000 32000 --duration-s 4                                 # 26,380 replies checked
benchmarks/request_path.py coordinator --rates 50000 --duration-s 4 --set=state.portfolio_count=100000    # 33,967
selex bench --workload workloads/peak.toml --report out.json --set state.portfolio_count=5000 --set "phase=PHASES"  # 2,969
```

`peak` had 560, 1,400 and 1,600/s for 4 s each, and 2,000/s for 5 s, without a warm-up. Its roofline is 1,875/s.

The phases are short, and the host was busy at times. **A `*` marks a run with more than 30 s of stolen time**, summed over the cores. Only one or two pairs per workload are free of that.

| `trading_day` | 87e3f8b4 | b603b750 | Target |
|---|---|---|---|
| Stolen time, s | 8.3, 2.1, 4.1 | 1.3, 2.4, 300\* | |
| Longest sync, ms | 128, 96, 192 | 192, 32, 192\* | |
| Accepted of 32,000/s | 20,029, 21,112, 22,462 | 24,189, 25,338, 10,621\* | 42,000 |
| Replica then, µs per request | 142, 133, 125 | 111, 111, 150\* | 76 |
| of which execution | 53.4, 53.5, 53.0 | 50.4, 50.4, 60.6\* | |
| verification | 29.2, 29.1, 26.3 | 23.0, 22.4, 25.2\* | |
| the `selex` threads | 25.1, 24.9, 22.9 | 16.5, 16.7, 28.7\* | |
| worker | 14.4, 13.8, 13.0 | 10.9, 11.3, 15.0\* | |
| Generator then, µs per request | 76, 73, 67 | 60, 62, 109\* | |
| Disk then, KB per request | 7.1, 6.4, 6.4 | 8.0, 7.9, 5.4\* | |
| Accepted of 15,133/s | 14,905, 15,011, 14,996 | 14,981, 15,056, 7,968\* | |
| p50 then, ms | 45, 39, 35 | 32, 28, 2,002\* | |
| p99 then, ms | 121, 71, 59 | 243, 44, 12,731\* | 50 at 30,000/s |
| Replica then, µs per request | 149, 148, 145 | 135, 134, 184\* | |
| Disk then, KB per request | 8.2, 8.3, 8.1 | 8.5, 8.3, 7.8\* | 7.8 |
| Network then, KB per request | 7.0, 7.0, 6.9 | 4.9, 4.8, 4.6\* | 4.9 |

| Four replicas with separate workers | 87e3f8b4 | b603b750 | Target |
|---|---|---|---|
| Stolen time, s | 1.9, 0.6, 43\* | 1.6, 0.1, 42\* | |
| Accepted of 50,338/s | 49,883, 49,922, 42,120\* | 50,115, 50,178, 39,768\* | |
| p50, ms | 46, 38, 88\* | 33, 29, 164\* | |
| p99, ms | 92, 77, 1,249\* | 58, 59, 1,163\* | |
| p99 send delay, ms | 5, 4, 54\* | 3, 3, 40\* | |
| Coordinator, µs per request | 66.0, 66.5, 69.9\* | 64.5, 62.8, 73.6\* | 25 |
| of which verification | 25.8, 26.0, 28.6\* | 26.4, 25.5, 29.2\* | 10 |
| client shards | 11.4, 11.2, 13.2\* | 11.3, 11.0, 16.2\* | |
| agreement | 7.3, 7.8, 6.6\* | 8.3, 8.2, 6.4\* | |
| ordering | 8.1, 8.1, 8.2\* | 6.5, 6.4, 9.4\* | |
| tracking | 5.6, 5.6, 6.1\* | 4.1, 4.0, 4.7\* | |
| Workers, µs per request | 31.5, 30.9, 32.7\* | 27.3, 26.5, 29.0\* | |
| Disk, KB per request | 3.2, 3.2, 2.9\* | 3.3, 3.3, 3.1\* | |
| Network, KB per request | 2.9, 2.8, 3.2\* | 2.1, 2.1, 2.4\* | |

| `peak` | 87e3f8b4 | b603b750 | Target |
|---|---|---|---|
| Stolen time, s | 4.1, 48\*, 712\* | 1.9, 1.1, 39\* | |
| p50 at 560/s, ms | 13, 30\*, 186\* | 13, 13, 28\* | 10 |
| p99 at 560/s, ms | 28, 174\*, 380\* | 31, 31, 59\* | |
| Accepted of 1,400/s | 1,392, 1,254\*, 766\* | 1,392, 1,394, 1,394\* | |
| p50 then, ms | 30, 359\*, 1,502\* | 28, 26, 65\* | |
| p99 then, ms | 56, 6,801\*, 9,210\* | 50, 42, 154\* | 50 |
| Executions then, per request | 3.96, 3.94\*, 4.30\* | 3.96, 3.95, 4.04\* | |
| Disk then, KB per request | 13.4, 9.2\*, 9.2\* | 13.9, 13.7, 10.4\* | |
| Network then, KB per request | 31.8, 34.3\*, 57.7\* | 29.6, 29.6, 28.8\* | |
| Accepted of 1,600/s | 1,544, 1,568\*, 605\* | 1,551, 1,552, 1,517\* | |
| p50 then, ms | 131, 165\*, 5,763\* | 128, 117, 152\* | |
| p99 then, ms | 5,700, 7,121\*, 31,282\* | 206, 204, 695\* | 50 at 1,550/s |
| Accepted of 2,000/s | 1,588, 1,607\*, 824\* | 1,604, 1,594, 1,540\* | |
| p50 then, ms | 281, 312\*, 14,114\* | 687, 665, 812\* | |
| p99 then, ms | 5,323, 5,784\*, 27,635\* | 4,177, 4,212, 5,292\* | |

## Short timeouts and risk arrays

Only b603b750 ran these, three times each, on a second machine of the same kind. No run had a violation or an unanswered request.

```sh
selex bench --workload workloads/short_timeouts.toml --report out.json --seed 93417 --shard 0/8 \
    --set state.portfolio_count=5000 --set "phase=PHASES"  # loads 0.5, 1.15, 3 and 10 for 3 s each
```

The runs had 0.9, 1.0 and 0.4 s of stolen time, and 2,052, 1,906 and 2,076 checked replies.

| Load | Offered per second | Accepted per second | p50, ms | p99, ms | Executions per accepted request | Median, of `peak`'s 1,594/s |
|---|---|---|---|---|---|---|
| 0.5 | 914 | 911, 911, 910 | 17, 17, 17 | 56, 49, 60 | 3.80, 3.79, 3.80 | |
| 1.15 | 2,168 | 1,320, 1,467, 1,494 | 69, 57, 56 | 91, 80, 80 | 4.03, 3.97, 3.96 | 92% |
| 3 | 5,679 | 1,261, 1,384, 1,412 | 74, 71, 69 | 97, 93, 89 | 4.32, 4.15, 4.13 | 87% |
| 10 | 18,770 | 802, 1,144, 759 | 75, 77, 76 | 99, 99, 100 | 6.63, 4.88, 6.77 | 50% |

The target is 85%. The longest wait of an accepted call was 100 ms, so all were in time. The second figures included late replies, and are not comparable.
The p99 send delay at load 10 was 27, 21 and 31 ms.

```sh
selex bench --workload workloads/risk_arrays.toml --report out.json --shared-connections --seed 93418 \
    --set state.portfolio_count=8000 --set phase.duration_s=8 --execution selective --set phase.load=1.75   # or full, with 0.7
```

The modes ran alternately, with seeds 93418 to 93420, and every reply was checked.

| Mode | Accepted per second | Executions per request | Mean execution, ms | Stolen time, s | Checked replies |
|---|---|---|---|---|---|
| full | 597, 610, 580 | 9.70, 9.62, 9.59 | 4.14, 4.25, 4.16 | 2.0, 5.1, 2.8 | 10,649, 10,483, 10,537 |
| selective | 1,404, 1,359, 1,451 | 4.00, 4.01, 4.01 | 4.06, 4.17, 4.10 | 4.6, 1.2, 1.2 | 26,330, 26,274, 26,331 |

The medians differ by **2.35**, against a target of 2.3 and [2.28 before](risk-arrays.md). The pairs differ by 2.35, 2.23 and 2.50, so one misses the target.

## A hot account

```sh
selex bench --workload workloads/hot_account.toml --report out.json --seed 93417 --set phase.duration_s=10
```

| b603b750, 1,215/s offered | Accepted per second | p50, ms | p99, ms (target 50) | Executions per request | Stolen time, s | Checked replies |
|---|---|---|---|---|---|---|
| With `--shard 0/8`, second machine | 1,210, 1,210, 1,210 | 29, 29, 29 | 47, 44, 43 | 4.00 | 0.4, 0.4, 0.2 | 20 each |
| Every reply checked, third machine | 1,209, 1,200, 1,204 | 45, 38, 31 | 82, 89, 63 | 4.00 | 25, 20, 8.4 | 12,166 each |

**`--shard 0/8` checked only 20 of about 12,000 replies**, presumably because the hot portfolio is in another shard. So the runs were repeated with a complete check, on a machine whose host was busier. None of the six had a violation.

## Conclusions

- `trading_day`'s saturated rate rose by 20% in both undisturbed pairs, to 60% of its target at best. Its network bytes meet the target. Its disk bytes do not, and rose at saturation.
- Its p99 at 15,000/s was 243 ms in one undisturbed run. That run had a sync of 192 ms, but its phase was not recorded.
- The coordinator gained only 2 to 6%. Ordering and tracking gained 20% and 28%, verification nothing, and agreement got slower: at 8.2 µs it now takes more than either.
- `peak`'s saturated rate is unchanged. Its p99 at 1,600/s fell from seconds to about 205 ms, and its p50 at 2,000/s doubled. The earlier commit has only one undisturbed run.
- Short timeouts meet their target in the median at loads 1.15 and 3, but not in the first run (83% and 79%), and miss it at load 10 in every run.
- The hot account sustains 1,200/s. Its p99 met the target in the three undisturbed runs, and missed it in the three with 8 to 25 s of stolen time.
