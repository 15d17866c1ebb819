# retirement-3: a backup of 0.3 MB takes six minutes over a round trip of 2 s

**Found by** a model tester of recent fixes.

**Symptom.** Under load, it took 0.9, 19, 46 and 352 s at round trips of 0, 0.6, 1.4 and 2 s, and was correct. At 2 s, `scrub` failed on its timeout of 5 s.

**Cause,** by reading. The window admits as many downloads as succeeded in the last 2 s, so at that round trip it stays at four.

**Fix.** The window counts the successes of 2 s plus three times the fastest download, so it grows at any round trip. Its limit is 4,096 objects or an estimated 256 MiB, and was 64 objects.

**Test.** `backup_fills_a_link_with_a_round_trip_of_two_seconds`. `scrub` is unchanged, and stays under [commands-11](commands-11-status-over-a-slow-link.md).

The window now uses the shared `RoundTripEstimator`, and counts the successes of 2 s plus two round trips.
