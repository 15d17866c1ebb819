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
| Development build; checkpoints continued, since no request waited | 2 s | 3 s | 100 | 792 MB | up to 108 |
| Development build, the unchanged control without a spike | 7 s | 15 s | not noted | not noted | 183 |
| Release build | 0 s | 0 s | 88 | 1,042 MB | 61 to 123 |
| Release build, the unchanged script | 2 s | 0 s | 892 | 1,009 MB | 61 to 123 |
| Release build, its control | 0 s | 0 s | 275 | 974 MB | 61 to 117 |

`workers.py outage --workload trading_day --portfolio-count 100000 --rate 3000 --duration-s 345 --seed 580751` ran the five minutes with keyed price updates and `stored_request_bytes` of 20 GB, in a release build at load averages of 87 to 166.
It had 23 buckets without a holder and 77 replays, against 37,331 in K71 at half the rate. 910,843 replies were checked without a violation. Checkpoints caught up 11 s after the return.
The script prints every fifth second, and the least of those after the return had 1,945 of 3,000. No second was empty. 14% of the calls failed: the rate fell as low as 147/s in the first three minutes, while the load average was highest.

The five minutes at 15,000 requests/s [passed later](../limits-on-idle-cores.md#five-minutes-without-a-holder).

**Cost.** During an outage, the disks get a few more versions. A request whose input is stranded is found only once this replica executes it. A released version whose sources are all silent is rebuilt 3 s later.
