# clients5-3: a relay in another site adds a one-way delay

**Found by** a model tester of the clients, without any fault.

**Symptom.** With four sites that are 50 ms apart, and over 32 clients, a third to three quarters of the clients keep a remote entry replica. Their calls take 380 ms, against 270 to 320 ms with direct replies.

**Cause.** `list_distant` avoids only the replicas above the median round trip, which is itself remote.

**Open.** Not attempted. Preferring the nearest replica lets a faulty one attract every client with early echoes, and gathers the clients of a site at one replica. Direct replies from a remote relay's executors would restore the packets that relaying saves.

**Expected to fail:** `client_prefers_the_replica_of_its_own_site` (sim).
