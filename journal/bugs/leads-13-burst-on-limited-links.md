# leads-13: a burst stopped ordering on limited links

**Found by** a model tester of earlier leads.

**Symptom.** On links of 5 Mbit/s, a burst of 4.5 MB stopped all ordering for one to two minutes, and the links carried 230 MB.

**Cause.** A proposer filled blocks of 4 MiB whatever the links carried. They arrived too old for a vote, and each next leader sent the same bytes
behind them.

**Fix.** The bytes that are proposed and not final have a limit, `ByteWindow`. It is the sum of the final blocks' sizes, which decay with a time
constant of 1 s, and at least 64 KiB. Halving a limit after failed terms would come too late, since the first block already fills the links. A first
version let a size decay from its finalization instead of its proposal, and grew without a bound on a saturated link.

**Test.** `proposed_bytes_follow_the_speed_of_the_links`. In the tester's case the longest gap is now 4 s, and the links carry 36 MB.

**Cost.** A burst of 4.5 MB on an idle cluster takes up to seven ordering delays instead of one. A cluster whose blocks need over 0.6 s to become
final orders only about 64 KiB in that time.
