# page-3: the status page shows old data as current

**Found by** a model tester.

**Symptom.** The dashboard was paused, two replicas were killed, and it was resumed. It showed the old green headline for 3 s, and its plots omitted the pause.
A pause of all replicas for 2.6 s left no event, although 163 calls failed.

**Cause.** A pause of the dashboard fails its queries. It could not tell that from a failure of the replicas, so it always discarded two samples with
a newly unreachable replica, and kept showing the previous one. The plots took each sample for one second.

**Fix.** The dashboard detects its own pauses with a 100 ms timer, and discards samples only after one, or after its start. While it discards them,
or its data is over 3 s old, the headline and the rates are unknown. The page also says so after 2 s without a response.
Each point has its time, a gap interrupts the line, and no rate is averaged across a gap.

**Tests.** `one_failed_sample_without_a_pause_is_an_event`, `summary_is_unknown_after_an_old_or_discarded_sample`,
`history_has_the_times_and_gaps_of_the_last_two_minutes`, `slow_query_is_distinguished_from_a_pause`, and `test_page_shows_stale_data_as_unknown` in a browser.

**Cost.** A replica that once takes over 0.8 s to answer is listed as unreachable. An interruption under 1.8 s can still fall between two samples.
