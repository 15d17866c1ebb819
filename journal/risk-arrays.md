# Risk arrays, options, expiry and legs

## The problem

Tried with an ordinary book, the margin service refused options, never expired a contract, and declined a calendar spread that needs 67,500 at its first leg, which
needs 10.7 million. Its benchmark's 4 ms were filler.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| How does an instrument find its array? | By name, through a hash index in the dataset | By the market's index: users do not see it, and an upload could not precede a listing. Binary search has 16 dependent cache misses, beside an array of 10 KB (not measured) |
| What is uploaded? | A binary file from `convert-arrays`, which uses the import's reader | CSV: workers share one immutable slice, so each would need a parsed second copy |
| A linear position without an array | Its class's shocks, added without offset | 0 understates. An error would stop a book for one new future |
| An option without an array | An error for the margin. Closing it works, since positions are netted first | A shock of its own price does not bound a short option's loss |
| Which plans name the dataset? | All of revision 4 that name a portfolio | A setting: settings are fixed, so a running cluster could not change to version 3. The price is one more access per request |
| Expiry | A final price and a flag in the market data. The lots stay, hidden | Removing lots needs a request per portfolio, and the book would not balance in between |
| Reservations | Each order counts in the scenarios in which it loses | The exact maximum over fills is exponential for a mean of scenarios. The bound is never lower |
| Legs | One identifier. The table's value is the legs' records, and each lot has the leg count | An identifier per leg: a plan's 32 accesses allow 6 legs, and a cancellation would leave half a spread. The count detects a trade that netting has split |

## The kernel

Profits are `i32`. Quantities up to 2^22 are summed in 64 bits, 512 positions at a time, and the batches in 128 bits. Nothing can overflow, so the one loop, compiled for
AVX-512, AVX2 and the baseline, has one result. It reads 8 arrays per pass. At first LLVM widened the 8 quantities together, and used three multiplications for
half of them. `black_box` on each quantity is meant to prevent that; its gain was not measured by itself.

## Figures

An otherwise idle 32-core AMD EPYC virtual machine, three runs each, with 50,000 instruments, 2,500 scenarios and `portfolio_bytes_mean = 120000`, which is 37 MB of arrays.

| `measure_arrays` | `get_margin` | Plain read of as many bytes |
|---|---|---|
| 1 thread | 2.7 to 3.0 ms, 12.4 to 13.7 GB/s | 12.7 to 13.5 GB/s |
| 30 threads | 12.3 to 14.1 ms, 79 to 91 GB/s | 232 to 288 GB/s, which is invalid: the threads read the same ranges, and shared them in the cache. The example is corrected, but was not run there again |

So one thread runs at the speed of a plain read, lookups and selection included.

`selex bench --workload workloads/risk_arrays.toml --set seed=46 --set state.portfolio_count=4000 --set state.portfolio_bytes_mean=120000 --set phase.duration_s=10`, with ten
pinned replicas, in overload, alternately, and without a violation:

| Mode | Accepted per second | Executions per request | Mean execution |
|---|---|---|---|
| `--execution full`, load 0.52 | 192, 198, 176 | 9.7 to 9.8 | 12.0 to 12.2 ms |
| selective, load 1.3 | 447, 469, 476 | 4.03 to 4.04 | 11.7 to 12.2 ms |

The medians differ by a factor of **2.45**, and the worst pair by 2.26.

**The wrong guess** was 10 GB/s for each core, from one thread. Thirty threads get a third of that, so those requests cost 12 ms, and had declared 4. The declared cost
now assumes 3.6 GB/s, and the workload's portfolios are a third as large. That size has not been measured on the idle machine. In one run on a busy one, `get_margin`
took 1.4 ms on one thread, and 5.2 ms on 30. That is 74 GB/s, beside 122 GB/s for the corrected plain read.

### The smaller portfolios

Commit `7fabe8c` on an otherwise idle 32-core AMD EPYC virtual machine, alternately, with seeds 4611 to 4613, every reply checked and no violation:

```sh
selex bench --workload workloads/risk_arrays.toml --report out.json --shared-connections --seed 4611 \
    --set state.portfolio_count=8000 --set phase.duration_s=8 --execution selective --set phase.load=1.75   # or full, with 0.7
```

| Mode | Accepted per second | Executions per request | Mean execution |
|---|---|---|---|
| full | 547, 581, 567 | 9.80 to 9.86 | 4.1 to 4.4 ms |
| selective | 1,239, 1,377, 1,295 | 4.03 to 4.06 | 4.0 to 4.3 ms |

The medians differ by **2.28**, which misses the target of 2.3, and the pairs by 2.27, 2.37 and 2.28. The executions alone would give 2.43. Both modes were offered about 2.4 times
what they accepted, so the selective one also refused more requests per second on the same cores. That may be the difference; it was not profiled.

`measure_arrays` failed on that machine, because the generator had gained objects that are no portfolios. So the comparison with the memory bandwidth is again from a shared machine,
with a load of about 90 on 32 cores. In three runs on 30 threads, `get_margin` read 38, 42 and 36 GB/s of arrays, and the plain read 66, 59 and 52 GB/s: 57 to 71%. Repeat it on an idle machine.

The tests now run every kernel that the processor has against sums in 128 bits. Before, they ran only the fastest.

Converting 50,000 arrays of 2,500 scenarios (835 MB of CSV) took 1.4 s on a busy 32-core machine.

## Next

1. A busy portfolio sums all its arrays for each trade. Caching its 2,500 sums per version of the portfolio and the dataset would make a trade cost one array. The cache
   must stay out of the object, or `predict_writes` would need the calculation.
2. A plan could declare each portfolio's own cost if the selector scaled it by the object's size class.
