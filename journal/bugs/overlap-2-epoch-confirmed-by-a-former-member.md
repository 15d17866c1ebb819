# overlap-2: a former member confirmed an outdated epoch for `selex replace --force`

**Found by** a model tester of recent fixes, as a remainder of [markers-1](markers-1-forced-replacement-without-a-status.md).

**Symptom.** Two replicas of four were paused, and the replaced machine ran again. A repeated command with the slot's current key reported a replacement, although nothing had changed.

**Cause.** The epoch is the value that f + 1 answers reach. With only two answers, the former member's decided it.

**Fix.** If any answer has a later epoch, the command needs 2f + 1 answers before it creates its output. Of f + 1 answers, one is that of a correct member.

**Test.** `former_member_confirms_no_epoch_against_a_current_one` tests the rule alone. The tester's script and its control pass.
