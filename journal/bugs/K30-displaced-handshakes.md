# K30: over 256 handshakes locked slower dialers out

**Found by:** A model tester (known).

**Symptom:** While one host opened up to 1,500 idle connections per second to two replicas, a client with a round trip of 0.6 s never
connected to them.

**Cause:** Each further handshake aborted the oldest, so none survived 256 arrivals.

**Fix:** It aborts the median one of the hosts with the most. Other hosts are unaffected, and the older half always finishes.

**Test:** `flood_of_handshakes_displaces_neither_the_oldest_nor_one_of_another_host` in crates/selex-transport/tests/links.rs.

**Cost:** A new handshake of the flooding host survives 128 arrivals instead of 256.
