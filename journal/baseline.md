# Baseline

Commit `6c55f9d`, tagged `baseline`: the first with the main job, the README and closed-loop load balancing. The first commit
that ran end to end, `c4a0ee0`, needed 4.16 executions per request and accepted 1,195/s, so it did not qualify. The measured
binary was built from `5e11a02`, which differs from the baseline only in documents.

| Figure | Measured |
|---|---|
| Saturated rate, 2 runs by the method of [release 0.1](release-0.1-one-machine.md) | 1,564 (1,491 to 1,637) requests/s |
| Executions per request in those runs, half of whose traffic is overload | 4.12 (4.10 to 4.14) |
| p99 at load 0.6 | 46 (46 to 46) ms |
| One earlier run on a quieter host | 1,741/s saturated, 4.005 executions per request, 15.2% cross-object, p99 38 ms at load 0.72 |
| `--execution full`, one run | 637/s saturated |

The 30 s fault workloads and `.ci/run` were run on later commits, not on this one.
