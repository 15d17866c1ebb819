# byzantine-1: claims that differ by recipient stopped checkpoints

**Found by** a model tester of faulty replicas.

**Symptom.** One replica omitted, from its vote to each peer, the buckets that this peer maintains. No checkpoint became stable again, and then admission closed.

**Cause.** Each replica decided on substitution from its own copy of the votes. A maintainer lacked holders only where it could not help, and the possible substitutes saw enough.

**Fix.** While a checkpoint is overdue, each replica sends its peers the buckets that lack holders in its view (`PeerMessage::MissingHolders`). A substitute acts on any
replica's list, until it sees 2f + 1 holders, of which f + 1 tell everyone the same. Substituting in all buckets of an overdue checkpoint would need no message, but
would give slow disks more to write. Relaying votes would need certificates with several votes of one voter.

**Test.** `claims_that_differ_by_recipient_do_not_stop_checkpoints`, with one liar of four and up to three of ten. The random runs have that behavior too.

**Cost.** Under this fault a checkpoint needs at least two substitution delays. A false list can make substitutes write up to f further copies, but only of a checkpoint
that is already overdue for them.
