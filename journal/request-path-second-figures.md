# The second joint figures of the request path

The changes from 72cb5f60 to 8a5f01b3 had been measured only in parts, some of them beside a slow signature library.

## Method

The two commits ran alternately, three times each, on 32 virtual cores of an AMD EPYC **without AVX-512 IFMA**. Each run had `--seed 77031 --shard 0/8`, so an eighth of the replies were checked. None had a violation.

```sh
benchmarks/request_path.py coordinator --rates 50000 --duration-s 4
benchmarks/request_path.py trading-day --rates 15000 32000 --duration-s 4
selex bench --workload workloads/short_timeouts.toml --set state.portfolio_count=5000 --set "phase=PHASES"  # loads 0.5, 1.15, 3 and 10 for 3 s each
```

The phases are short. The virtual cores waited 17, 9 and 12 s for the host in the earlier commit's runs, and 3, 4 and 2 s in the later one's, which favours the later one.

| | 72cb5f60 | 8a5f01b3 | Target |
|---|---|---|---|
| Four replicas, accepted of 50,000/s | 44,186, 45,713, 44,696 | 49,595, 49,186, 49,550 | |
| p99 then, ms | 630, 380, 485 | 78, 86, 96 | |
| p99 send delay then, ms | 575, 340, 440 | 4, 4, 4 | |
| Coordinator then, µs per request | 77, 74, 76 | 67, 67, 67 | 25 |
| of which verification | 23.2, 23.5, 23.8 | 26.0, 26.4, 25.7 | 10 |
| client shards | 13.5, 13.4, 13.5 | 11.1, 11.2, 11.4 | |
| ordering | 11.8, 12.1, 12.3 | 8.2, 8.3, 8.3 | |
| tracking | 7.3, 6.8, 7.0 | 5.7, 5.7, 5.9 | |
| `trading_day`, accepted of 32,000/s | 22,780, 24,452, 21,315 | 22,750, 21,058, 21,577 | 42,000 |
| Its p99 at 15,000/s, ms | 98, 144, 114 | 61, 63, 84 | 50 at 30,000/s |
| Its disk bytes then, KB per request | 8.1, 7.9, 8.0 | 8.2, 8.2, 8.1 | 7.8 |
| Its network bytes then, KB per request | 7.7, 7.7, 7.8 | 6.8, 7.0, 7.1 | 4.9 |
| Timeouts of 100 ms, accepted per second at load 1.15 | 1,297, 1,323, 1,306 | 1,477, 1,480, 1,482 | about 1,330 |
| at load 3 | 1,156, 1,206, 1,210 | 1,447, 1,470, 1,463 | the same |
| at load 10 | 321, 375, 388 | 812, 1,095, 1,301 | the same |

The target for short timeouts is 85% of `peak`'s [1,566/s](request-path-first-figures.md), which was not measured again. The accepted calls include replies that the generator read after their timeout:
the later commit's p99 is 78 ms at load 1.15, 83 to 106 ms at 3, and 179 to 235 ms at 10.

## Conclusions

- The gain at 50,000/s is mostly the generator's, whose send delay was most of the earlier p99.
- **`trading_day`'s saturated rate has not risen, and its median is 5% lower.** The ranges overlap. The runs of [appended entries](appended-entries.md) were also lower in every pair, so suspect that change first.
- Verification got slower. It now includes the decoding of forwarded batches and the lookup of their objects. On this processor it exceeds the coordinator's whole budget by itself.
- The ordering and tracking threads each still take over 5 µs per request, so 200,000 requests/s are out of reach. No machines were borrowed to show that.

## Next

1. Profile the saturated `trading_day` as a whole, on the machine that measures it: a replica takes 120 to 130 µs per request, and the target allows 76.
2. Tune signature checks for AVX2: larger batches, cached keys, and one term per key.
3. Shard or rebuild the two serial threads. Local changes gained 30% and 18%.
