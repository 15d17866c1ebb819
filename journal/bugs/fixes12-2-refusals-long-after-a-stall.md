# fixes12-2: reads are refused long after one stall

**Found by** a model tester of [fixes10-1's fix](fixes10-1-paced-reads-never-recover.md), whose remainder it is. The bug is open, and no fix was tried. It is a regression from release 0.5, which recovers in about a second.

**Symptom.** A link of 1 Gbit/s with a round trip of 300 ms carried 200 reads/s with a timeout of 0.8 s, 30% of them of 64 KiB. After a stall of 1.5 s, 35% were refused for some seconds in three of four runs, and 4 to 8% until the end, up to 27 s later.

**Cause,** by reading. `has_filled_link` of the [reply window](../reply-window.md) is cleared only when no read is open, which a steady load never reaches. Refused calls leave the queue, so they do not make the window grow.

**Options.** Clear the flag after some round trips without a backlog, and count a refusal as demand. The window stays meanwhile: without it, one batch of large reads closed its client's connections.

**Test.** `steady_mixed_reads_recover_after_a_stall_of_the_downlink` is the expected failure. It shows the bug only for some lengths of the stall.
