# limits-2, holders-3 and K71: slow requests counted as blocked, and replays stalled all buckets

**Found by** a model tester of the system's limits (limits-2), the [release's figures](../release-0.5-figures.md#single-runs) (holders-3) and [a run of five minutes](../operations-on-real-processes.md) (K71).

**Symptom.** Some buckets had no holder. After a CPU spike, and again after a holder's return, all buckets got almost nothing for 11 to 140 s, with up to 37,000 replays and workers of 3.5 GB.
At 15,000 requests/s, no call was accepted for 25 s after the return. In another run, the blocked requests grew by 30 per second until all were blocked.

| Cause | Fix | Test |
|---|---|---|
| Any request without an outcome after 2 s counted as blocked, and left the admission window | It is blocked only if this replica is rebuilding one of its inputs, and that needs a bucket without a holder | `slow_requests_stay_in_the_window_while_a_bucket_has_no_holder`, and `stranded_version_that_was_not_predicted_does_not_block_further_objects` for the new rule |
| A cut that skipped a request released its inputs, such as a version of the market between two cuts | The cut writes those inputs | `inputs_of_requests_that_wait_for_a_holder_are_not_rebuilt` |
| A skipped request's outputs were never written ahead, so after the return nothing was released | The next cut writes them, and releases stop before them until then | `outputs_are_released_after_the_return_of_a_holder_while_checkpoints_lag` |
| A fetch that took 300 ms started a replay, also of a version that was on disk and whose inputs were released | Such a version is rebuilt at once only if all sources lack it, and 3 s later if some are silent. A worker that joins learns what is released | `released_version_is_urgently_unavailable_only_once_all_sources_have_answered` |
| Each round of a rebuild doubles its requests. It passed the market's version on disk, needed an earlier one that was not, and so went back through the whole outage | It stops at the last released cut | `rebuild_of_a_released_version_does_not_go_back_through_the_outage`: 460 replays without the fix |
| Admission compared a declared plan, which names a table's deepest possible node, with the nodes that blocked requests write. So it admitted every key of a blocked node, whose request blocked its portfolio and further nodes | It checks the node's whole path | `keys_of_a_blocked_index_node_block_no_further_objects` |

The fourth and fifth causes showed in the log of replays only after the first three were fixed: 5,400 and 10,200 replays remained in two runs, and 450 and 800 after them.

The target is no second below half of the rate after the return. The tester's script passed with release 0.5 on this machine, so these runs have four times its busy processes. Its three cores were shared with other work.

| 1,500 requests/s | Below half after the spike | After the return | Replays | Largest worker | Load average |
|---|---|---|---|---|---|
| Release 0.5 | 36 s | 9 s | 17,014 | 1,765 MB | 66 to 92 |
| Development build, while a compiler ran. It had only 730 to 1,180/s before the spike | 13 s | 3 s | 795 | 878 MB | 49 to 107 |

**Not repeated:** the five minutes at 15,000 requests/s, which need 32 otherwise idle cores. So `test_other_buckets_are_served_during_and_after_a_long_outage` stays an expected failure, and it is unknown whether building 300 checkpoints at once also stalls.

**Cost.** During an outage, the disks get a few more versions. A request whose input is stranded is found only once this replica executes it. A released version whose sources are all silent is rebuilt 3 s later.
