# The margin service's layout and simulated cost

## Few pages per write

Every changed 8 KiB page is rehashed, stored and perhaps fetched by f + 1 replicas. The options were compared by
counting pages; only the chosen ones were built.

| Portfolio layout | Pages per trade |
|---|---|
| Header with a ring of trade identifiers, and lots updated in place | 2, or 3 with a useful ring |
| **Append-only lots that carry their `trade_id`, with the summary last** | 1, or 2 when the page is full |

The cost is that portfolios grow, so one is netted at 196,608 lots. That is above the generator's 4 MiB cap on purpose:
with a limit of 4 MiB, the first trade would shrink each of a workload's largest portfolios.

A 16-value risk array per instrument would make 1.4 MB of market data, and an update of 100 prices would change about 80
pages on every worker. Shocks per risk class, relative to the price, need 8 bytes per instrument: 20 pages in all. They
also need one multiplication per lot instead of 16. The standard mix on 200 KB portfolios that are not in the CPU cache
costs 38 to 79 µs per request, depending on the machine's other load; I had guessed 16 µs.

## Cost

The target is a hash of the payload, so `plan` knows it. With the operation alone as the payload, every `get_margin` of
a popular portfolio would have one cost, so payloads end with a nonce.

Nanoseconds of thread CPU time per iteration, over 500 samples per thread:

| Kernel | 1 thread: median, mean | 32 threads: median, mean |
|---|---|---|
| **xor-shift and multiply** | 3.88, 3.92 | 3.84, 3.89 |
| multiplications only | 4.05, 4.08 | 4.00, 4.04 |
| division | 7.16, 7.19 | 7.07, 7.10 |

All three are bound by latency and equally stable, so I kept the one that mixes best.

| Calibration, and estimate of the real work | 4 ms target | 0.1 ms target |
|---|---|---|
| Median of samples; 1.2 µs + 2 ns per lot (one run) | +3.8% | +4.3% |
| **Mean without the slowest 2%; 2.8 µs + 4 ns per lot** (five runs) | +1.3% (-1.5 to +4.0) | +1.8% (-1.6 to +3.3) |

Both changes were made together. By the table above, the median accounts for about 1%. Single runs still miss 2%; the
virtual machine's speed appears to drift between the calibration and the run.

The generator makes and hashes 200 KB portfolios at 0.71 to 1.14 GB/s per core, depending on other load, and 1 KB ones at
0.23 to 0.30 GB/s, where the fixed 3 to 4 µs per portfolio dominates.

## The market data is cold

In a cluster, valuing lots took about 130 µs per request, four times its estimate, and 80% of that was the lookup of the instrument.
In a microbenchmark with cold market data, a lot took 17 to 25 ns; gathering a page's instruments first took 13 to 15 ns; and reading the
market data in order beforehand took 9 to 10 ns, as with warm data. With that prefetch, valuation fell from 2.8% to 1.1% of a replica's CPU
time. The filler and its estimate are unchanged, so the measured cost is now closer to its target, and full replication gains equally.
