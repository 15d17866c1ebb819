# Transport

**Problem.** Ten replicas exchange about 30 small messages each per block, and all work but execution has 0.25 core.
Only the chosen design was built; the alternatives below were rejected by reasoning, not measured.

| Decision | Alternative | Why |
|---|---|---|
| Receive in the caller's task | A reader task and a channel | No wake-up per message, and TCP gives backpressure |
| A 64 KiB read buffer under rustls | rustls's own 4 KiB reads | A 200 KB object would take 50 system calls |
| Heartbeats, counted in timer ticks | TCP keepalive | The kernel of a stopped process still acknowledges |
| Bulk frames in 64 KiB fragments | A second connection | Votes pass, with half the sockets |
| One connection per pair | One per direction | Acknowledgements travel with data |
| A full handshake table aborts the oldest | It stops accepting | Stalled dialers cannot lock others out |

**Measured** once with `examples/measure_cpu.rs`, as the CPU time of both ends together on a shared virtual machine:

| Frames | CPU per frame |
|---|---|
| 200 B, one per write | 12.9 µs |
| 200 B, ten per write | 1.5 µs |
| 200 KB | 145 µs, or 1.38 GB/s |

The write is the cost, not the frame, so `Deferred` and batching matter more than copies. In one profile of a replica's
protocol thread (an overloaded machine, 3 blocks/s), `writev` took 4.6%, and no function of the transport, rustls or
AES-GCM took over 0.5%. So rustls's unbuffered interface, which saves copies, was not tried.
