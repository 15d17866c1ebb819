# First touches of memory stall requests

## Problem

With three replicas paused, `steady_p99_ms` was 52 to 145 against a target of 50. suspicion.md blamed its own rules. That guess was
wrong, or at least not the main cause. A profile in steps of 50 ms showed the worker's and the coordinator's threads inside the kernel's
clearing of a huge page, for up to 35 ms at a time, while the executors had nothing to do. In the first seconds of a fault the heap grows
by about 170 MB, because checkpoints are late and substitutes fetch whole objects. The host backs a guest's page only at its first
touch, so one huge page is 512 faults of the host. The same stalls were 2.6% of all CPU time in the first seconds of `peak`.

## Options

All figures are single runs on a host whose speed varied by 5%.

| Option | Result | Kept |
|---|---|---|
| No huge pages | Not tried. It spreads the same cost over the threads on the request path, and adds TLB misses | no |
| Allocate, touch and free a block in the background | Not built. While it is held, the other threads get only untouched memory | no |
| A thread finds the allocator's next free range with an untouched allocation, and populates it with `madvise` | Three paused: `steady_p99_ms` from 145 to 52, together with the selector of load-balancing.md. Faults on other threads from 2.6% to 0.6% of the CPU time | yes |
| Prefault at the start in blocks of 1 MiB, not 8 MiB | From 0.6% to 0.1%. Three 8 MiB blocks had left the last quarter of each of the allocator's 32 MiB chunks untouched, which a trace of fault addresses showed | yes |
| A default cache of 384 MiB, not 512 | The heap then nearly fits into what a start prefaults in 2 s. The thread's CPU time fell from 0.06 to 0.03 core in a 14 s sweep, for 7% more disk reads | yes |

The thread only moves the cost off the request path: about 6 µs per KB on this host, once. It uses at most half a core, so a heap that
grows faster than about 100 MB/s overtakes it.

The headroom does not make memory grow. In 18 minutes at 2,000 short requests/s on four replicas (8e4936f, without faults, beside other work), the largest replica's memory
varied between 335 and 515 MB from the third minute on, and ended at 417 MiB. All 2,160,302 replies were correct.
