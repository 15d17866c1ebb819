# order2-1: an overload of slow links stops all results for seconds

**Found by** a model review of ordering, in the simulator. It has not been tried on real processes.

**Symptom.** With links of 1 Mbit/s and 1,000 calls per second, 4,444 calls in a row failed. With 400 per second, no block was ordered for over 2 s at a time.

**Cause.** The least [byte window](liars-2-byte-window-with-slow-logs.md): 64 KiB for each of three peers take 1.5 s on such a link, so blocks are nearly too old for a vote when they arrive.

**Attempt.** A limit that restarts at 8 KiB raised the accepted calls of 20 s from 1,761 to 2,170 at 400 per second, and from 1,106 to 2,425 at 1,000. Whole seconds still passed without one. It would also
slow the growth that liars-2 already lacks, so it was discarded.

**Fix.** A quorum's responses to the clock requests acknowledge all earlier frames, and wait for no log write. A round trip of 0.5 s over the base round trip halves the least limit, down to 8 KiB.
Each other one restores 256 bytes. With six seeds, at most 1,918 to 2,190 calls failed in a row instead of 4,717 to 14,347, and about 3,500 were accepted instead of 964 to 1,729. The status showed no outage.

**Test.** `results_continue_while_links_of_1_mbit_are_overloaded`.

**Cost.** A pause also looks like a queue, so a burst in the minute after it starts with smaller blocks. Each leader learns of its own link separately.

**Order and false acknowledgements.** This follows from the source, and was not tested. All agreement frames share one FIFO lane of the transport and one mailbox queue per peer.
Both drop only their oldest frames, so a response proves that earlier frames are no longer queued, but not that they arrived. The acknowledged time is the 2f-th latest of 3f peers' times.
If the correct peers answer, f faulty ones therefore cannot move it outside their range. They can make it follow the f-th fastest correct link, or the slowest.
