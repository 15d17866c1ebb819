# fixes10-2: a small burst of reads with a short timeout failed on an idle cluster

**Found by** a model tester of the day's fixes to the client and the gateway. No release had it.

**Symptom.** Of 50 `get_positions` with tiny replies, a round trip of 300 ms and a timeout of 0.6 s, 29 got 504.

**Cause.** The initial [reply window](../reply-window.md) holds 21 such reads, and the others had no time for a second round trip.

**Fix.** At its [sending deadline](fixes10-1-paced-reads-never-recover.md), a call exceeds the window unless replies have filled the link. The limit of 8 MiB still applies, scaled by the latest reply's size.
Only scaling the window by that size would leave out the first burst, and large replies on a fast link.

**Test.** `burst_of_reads_succeeds_with_time_for_one_round_trip` (sim). With a debug build on a machine loaded to about three times its cores, the tester's script passed eight of nine runs. In the other, two of six bursts had only 18 successes, for an unknown reason.

**Cost.** A burst of large reads with a short timeout can fill a slow link, as in release 0.5. A burst with a long timeout still takes up to four further round trips.
