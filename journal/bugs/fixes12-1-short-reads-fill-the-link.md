# fixes12-1: large reads with a short timeout fill a slow link

**Found by** a model tester of [fixes10-2's fix](fixes10-2-small-burst-of-reads-fails.md), which lets such reads exceed the [reply window](../reply-window.md). The bug is open, and no fix was tried.

**Symptom.** A gateway had 10 Mbit/s and a round trip of 100 ms. After one tiny read, it got 50 reads/s of 64 KiB with a timeout of 0.3 s. 51 and 52 of 80 writes failed. Release 0.5 failed 61, and the window without that fix none.

**Cause,** by reading. Only an accepted reply updates `latest_reply_bytes`. Reads that time out leave it tiny, so no backlog counts as a filled link. They also free their bytes while their replies are still on the link.

**Options.** Take the size from late and partial answers too, and count a timeout during a backlog as a filled link.

**Test.** `large_reads_with_a_short_timeout_leave_the_link_to_writes` is the expected failure.
