# fixes12-2: reads were refused long after one stall

**Found by** a model tester of [fixes10-1's fix](fixes10-1-paced-reads-never-recover.md), whose remainder it is. No release had it.

**Symptom.** A link of 1 Gbit/s with a round trip of 300 ms carried 200 reads/s with a timeout of 0.8 s, 30% of them of 64 KiB. After a stall of 1.5 s, 35% were refused for some seconds in three of four runs, and 4 to 8% until the end, up to 27 s later.

**Cause.** The [reply window](../reply-window.md) counted the link as filled until no read was open, which a steady load never reaches. Refused calls left the queue, so they did not make the window grow, and it grew by only a quarter per latency.

**Fix.** The link counts as filled only while the window limits calls: until none has left the queue for 1 s. In that time, each accepted reply without a backlog grows the window, and a prompt one does so at the initial rate.

| Option, not built | Objection |
|---|---|
| Only a present backlog refuses calls | Each time that it ends, up to 8 MiB fill a slow link again |
| The flag ends some time after the last backlog | The same, once per that time |
| No window | One batch of large reads closes its client's connections |

**Test.** `steady_mixed_reads_recover_after_a_stall_of_the_downlink` was the expected failure. In six other simulated loads, failures ended within about 2 s of the link's queue draining.
In four runs of the tester's script, with a debug build on a machine loaded to five to seven times its cores, 2 to 11% were refused from 4 to 8 s. Two runs then had no failure for 12 s or more.
All four had failures later, while latencies rose towards the timeout. So did release 0.5 in two further runs, each beside one with the fix and one without it.
Of 5,400 reads, these succeeded: 3,494 and 5,019 in 0.5, 3,005 and 4,706 with the fix, and 3,486 and 4,938 without it. Those runs show no gain.
On less busy cores, three runs with the fix alternated with three without it. With it, 81, 95 and 8 reads were refused from 4 to 8 s, and one in total afterwards. Without it, 5, 413 and 11 were, and 312 afterwards, all in the second run.
So a stall that the former window did not take for a filled link now costs more refusals.

**Cost.** The window regrows from its minimum, which takes about three latencies on a fast link, and longer while the cluster is slow. Release 0.5 needs none.
