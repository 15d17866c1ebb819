# A benchmark with separately connected firms

## Problem

The load generator sent all 3,000 firms through one connection per replica, which proved the administrator's key. Writes were batched across firms,
and a coordinator with an embedded worker served that connection on another thread than real clients. A profile with separate clients showed 21 µs more per request at each coordinator.

## Decision

Each client has its own anonymous `Client`, on one of up to eight event loops. `--shared-connections` keeps the old layout.

- **Source addresses.** Release 0.4 allows 1,024 connections per host, so on loopback each 250 clients dial from their own address. Raising the limit instead would have changed the baseline.
- **Open files.** 3,018 clients and ten replicas need 30,180 sockets. Under a hard limit of 20,000, 1,974 clients connect and the others share theirs. The report says so. `--generator` divides the clients between processes.
- **Pacing.** Clients connect 1.7 ms apart, so that their 5 s refreshes do not coincide.
- **Skew by firm** draws a firm, and then one of its portfolios. Replacing only the owner of an already drawn portfolio would have been simpler, but by calculation it lowers the busiest portfolio's share of `trading_day` from 1.5% to 0.07%.
  `trading_day` and `rig` stay as they are, so that their figures remain comparable. `many_firms` is new.

## Baseline

To recreate release 0.4 with this generator:

```sh
git switch -c baseline-0.4 efa2f449
git cherry-pick f3d53714 cb7ae272 97d8dc07
cargo build --release -p selex
benchmarks/request_path.py coordinator --rates 30000 45000 --duration-s 4 --seed 101
benchmarks/request_path.py trading-day --rates 13000 26000 --duration-s 5 --seed 102
```

Three alternating runs each, on 32 otherwise idle virtual cores of an AMD EPYC. All replies were checked. 97d8dc07 already has the client shards.

| | Baseline | 97d8dc07 |
|---|---|---|
| Coordinator at 30,000/s, µs per request | 108, 105, 106 | 91, 94, 93 |
| The same at 45,000/s offered | 79, 82, 78 | 73, 73, 73 |
| Accepted then, per second | 43,900, 40,900, 44,200 | 43,800, 44,300, 44,300 |
| p99 then, ms | 100, 413, 147 | 188, 107, 98 |
| Generator then, µs per request | 135, 143, 137 | 138, 136, 137 |
| `trading_day` at 26,000/s offered: accepted per second | 23,000, 21,800, 23,300 | 20,800, 23,700, 21,000 |
| At 13,000/s: p99, ms | 242, 68, 44 | 201, 46, 306 |
| Disk, KB per request | 12.8, 12.5, 13.0 | 12.5, 12.9, 13.0 |
| Network, KB per request | 9.0, 9.0, 9.2 | 9.0, 9.2, 9.4 |
| Longest log sync of the run, ms | 256, 48, 48 | 256, 32, 256 |
| Stolen time of the run, s | 0.3, 12.1, 0.3 | 7.8, 0.5, 1.6 |

The three runs with a p99 over 200 ms are exactly those with a log sync in the 256 ms bucket. At 45,000/s the generator's send delay was a large part of the p99.
The phases are short, and no capacity search ran, so the table has no rate at a p99 of 50 ms. Disk bytes are below the 15.7 KB of a ten-minute run.

## The generator's own cost

These are three alternating runs of 5 s each at 0e9d5ac0, with the generator on two cores and anonymous connections. The variant has one shared client per core, which also numbers and signs its own requests.

| `many_firms` with 50,000 portfolios | One client | Variant |
|---|---|---|
| Four replicas, 45,000/s: µs per request | 38, 36, 33 | 33, 37, 37 |
| p99 send delay, ms | 23, 25, 12 | 10, 13, 5 |
| Ten replicas, 25,000/s: µs per request | 58, 57, 57 | 62, 61, 61 |
| p99 send delay, ms | 19, 14, 9 | 4.6, 4.8, 4.0 |

The guess that moving requests between threads costs much was wrong, so the variant was not kept. Its profile is flat: signing takes about a sixth, and the client's event loop 58%.
Two cores offer 45,000/s to four replicas. At 57 µs they can offer at most about 35,000/s to ten, and the one event loop may end earlier.

`peak` with 6,000 portfolios for 10 s took 0.7 generator cores with 1,974 connected clients, and 0.3 with shared connections. The p99 send delay stayed below 5 ms.
Its p50 was the same, but its p99 was 123, 82 and 105 ms, against 49, 49 and 85 ms. The cause is not known.

## Next

1. Find the cause of that p99 with the report's `seconds`. In so short a run, about one request in five is its client's first.
2. Measure the generator again once a client sends each request to one replica. If its event loop is then the limit, take the variant, which balances the cores, and give the baseline two connections too.
