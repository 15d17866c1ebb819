# fixes13-2: bursts of short reads are refused for 2 to 3 s after a stall or a pause

**Found by** a model tester of [fixes12-1's fix](fixes12-1-short-reads-fill-the-link.md), which caused it. It is a regression from release 0.5, and open.

**Symptom.** A fast link carried batches of 60 large reads whose timeout left no time to wait. In the two seconds after a stall, 116 and 44 of 120 were refused. Release 0.5 and the build before that fix refused none.

After a pause of the gateway for 0.7 s, three batches got 2, 8 and 32 of 60. With batches of 170, the window stayed at 128 reads.

**Cause.** The replies behind a stall look like a filled link. The [reply window](../reply-window.md) then starts at its minimum, and grows only with the few reads that it admits.

**Why the fix stays.** These refusals are immediate, have no effect and end by themselves. Without it, such reads made most writes on a slow link time out, and some were refused for over 20 s after a stall.

**Test.** `bursts_of_short_reads_succeed_as_soon_as_a_stall_has_ended` (sim) is the expected failure.
