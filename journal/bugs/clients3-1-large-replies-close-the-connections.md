# clients3-1: a batch of large reads closes the client's connections

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** A gateway with 400 Mbit/s sends 1,000 `get_positions` with replies of 64 KiB. The replicas close its connections over 100 times, and 38% to 65% of the calls fail, as does a concurrent withdrawal. Five batches of 200 pass.

**Cause.** No window of the client counts reply bytes. A replica closes a connection at 16 MiB of unsent bytes, and the client then submits every pending request again.

**Fix.** [The reply window](../reply-window.md) keeps at most 8 MiB of such replies open, and less on a slow link. That includes relayed replies of over 1 KiB.

**Test.** `batch_of_large_reads_stays_within_the_send_queues_of_the_replicas` (sim) was the expected failure. It now also requires all reads to succeed.

**What remains.** The tracker cannot plan a request, so a read that declares no size passes the window. Behind 40 such reads at 10 Mbit/s, a write takes 5.4 s in the simulator.
`write_passes_large_reads_of_undeclared_size` is the expected failure.
