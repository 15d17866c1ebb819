# clients3-1: a batch of large reads closes the client's connections

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** A gateway with 400 Mbit/s sends 1,000 `get_positions` with replies of 64 KiB. The replicas close its connections over 100 times, and 38% to 65% of the calls fail, as does a concurrent withdrawal. Five batches of 200 pass.

**Cause.** No window of the client counts reply bytes. A replica closes a connection at 16 MiB of unsent bytes, and the client then submits every pending request again.

**Open.** A fix would count the declared reply bytes in the client's window, and let a replica drop a reply that a poll can fetch.

**Expected to fail:** `batch_of_large_reads_stays_within_the_send_queues_of_the_replicas` (sim), whose control with 200 reads passes. The simulator closes no connection, so the test shows only that the unsent bytes exceed that limit.
