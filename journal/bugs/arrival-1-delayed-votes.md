# arrival-1: a faulty leader can delay a request's effect by seconds

**Found by** a model tester of ordering, with a patched leader. It is a regression of judging a block's age [by its arrival](ordering-7-slow-log.md).

**Symptom.** The leader sent the rest of its term's blocks at once, and delayed each vote by less than a view timeout. With links of 20 to 80 ms, the read after a deposit with a
timeout of 1 s ended after 4 s, and showed the deposit. That was one run, without a control.

**Cause.** A block's age stops at its arrival for the whole term, so the bound is about 16 view timeouts. The blocks' contents and order are fixed by then, so no later request passes the delayed one.

**Fix.** At most the view timeout less 2 s of the wait for the leader's vote is excused. With a view timeout of up to 2 s, the age thus counts until that vote, as it did before the regression. Only slow
votes of a quorum raise the timeout further, and a block may then be as old as the timeout. A correct leader's vote needs two log writes, and the timeout is six.

**A failed attempt** excused the wait up to the ordering delay. A leader with the only slow log of a quorum then got one block per term ordered instead of over eight. The likely cause is that such a
replica logs both of its votes in one write, so its peers measure a short round.

**Test.** `leader_cannot_age_its_blocks_by_delaying_each_vote`. With a vote every 150 ms on fast links, all 16 blocks became final, the last 2.25 s old. Now three do, the last 0.3 s old.
The tester's patched leader was not rerun on real processes.

**Cost.** None was measured. In the simulator, with eight kinds of slow logs (fixed at 0.8 to 3 s, random up to 1 to 4 s, and with links of 400 ms) and six seeds, 787 of 9,600 calls missed a timeout of eight
writes, against 804 before.

**The same kind.** With f = 2, a second faulty replica can withhold the last vote for blocks that correct replicas have voted for in time. Those views count as slow, so the leader is replaced after
three of them: `term_ends_if_two_faulty_replicas_delay_each_certificate`. That delay is older than the regression, and no rule on a block's age prevents it ([K12](K12-backdated-block.md)).
