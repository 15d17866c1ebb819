# fixes12-1: large reads with a short timeout filled a slow link

**Found by** a model tester of [fixes10-2's fix](fixes10-2-small-burst-of-reads-fails.md), which lets such reads exceed the [reply window](../reply-window.md).

**Symptom.** A gateway had 10 Mbit/s and a round trip of 100 ms. After one tiny read, it got 50 reads/s of 64 KiB with a timeout of 0.3 s. 51 and 52 of 80 writes failed. Release 0.5 failed 61, and the window without that fix none.

**Cause.** The window learned about the link only from the calls that it had sent and that succeeded, as in fixes10-1 and [fixes12-2](fixes12-2-refusals-long-after-a-stall.md).
Reads that timed out left the latest reply's size tiny, so no backlog counted as a filled link. They also freed their bytes while their replies were still on the link.

**Fix.** Any large reply that arrives during a backlog marks the link as filled, even a late or a partial one. A read that ends without a reply keeps its bytes until all but f replicas have echoed a later marker,
or nothing has progressed for 3 s. While a filled link has replies beyond the window, late echoes do not raise the round trip.

**Tests.** `large_reads_with_a_short_timeout_leave_the_link_to_writes` was the expected failure, and now checks ten more seconds. `periodic_bursts_of_short_reads_spare_a_slow_link_and_recover_with_it` is new.
In two runs of the tester's script with a debug build, no write failed. The slowest took 1.6 and 1.9 s, and under 1 s after the first 4 s.

**Cost.** On such a link, most of these reads are refused at once instead of timing out. A faulty replica can mark the link as filled, but only while over f echoes are late.

**What remains.** The reads before the first backlog all leave, as in release 0.5: until a reply arrives, they look like the burst of fixes10-2 on a fast link.
In the simulator, 100 at once, or a load of 200 per second, queue about 10 s of replies at 10 Mbit/s. `first_burst_of_large_reads_with_a_short_timeout_leaves_the_link_to_writes` is the expected failure.
