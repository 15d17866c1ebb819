# clients5-3: a relay in another site adds a one-way delay

**Found by** a model tester of the clients, without any fault.

**Symptom.** With four sites that are 50 ms apart, and over 32 clients, a third to three quarters of the clients keep a remote entry replica. Their calls take 380 ms, against 270 to 320 ms with direct replies.

**Cause.** `list_distant` avoids only the replicas above the median round trip, which is itself remote.

**Fix.** A client asks for direct replies while its entry replica's round trip is 30 ms above the nearest replica's. Only the echo of its latest marker counts for the nearest, so a faulty replica cannot seem nearer than it is.

**Rejected.** Preferring the nearest replica gathers all clients of a site at one replica. Letting a relay decide needs its round trip to its peers, and a heartbeat's echo includes the wait for the next heartbeat.

**Test.** `relaying_adds_no_delay_between_sites` (sim). Before, the mean latency was 206 ms against 143 ms with direct replies. It replaces the expected failure `client_prefers_the_replica_of_its_own_site`, which asserted the rejected option. In the tester's script, the medians are 280 to 323 ms with 46 clients, and 281 to 330 ms with 12.

**Cost.** Those clients get f + 1 reply messages per request, as in release 0.5. A client that is equally far from all sites still gets relayed replies, which cross between the sites once more.
