# quota-1: a firm's keys made voters abstain from correct leaders' blocks

**Found by** a model that compared the proposer's rules with the voters'.

**Symptom.** An ordinary firm sent 90 keyed reads with chosen keys to one table of its key index after another, and repeated some. Views of correct leaders timed out.

**Cause.** A proposer declared a node full by its own stable checkpoint, and a voter demands half of that size in its own. A node of 64 KiB can fill between two checkpoints,
and each replica saves a checkpoint at its own time.

**Fix.** A proposer also applies the voters' rule, to a stable checkpoint that all running peers have announced. It waits for them at most 2 s plus the quorum's ordering delay.
Waiting for a quorum without a limit would let a liar keep tables from growing while one replica is down.

**Tests.** `proposer_declares_a_node_full_only_once_the_voters_have_its_checkpoint`, and those in `common_checkpoint.rs`.

With four real replicas, two of which took 200 ms longer to sync a checkpoint, 33, 37 and 40 views timed out in 40 s before the fix, and 2 in each run after it.
Arbitrary keys gave 1 before it, on a busy machine.

**Cost.** While a peer lags or lies, a node that fills at once gets its children up to two such waits later, and a coordinator keeps up to two earlier snapshots.

## Voters that save a checkpoint later than the wait

They still abstained. A voter now also accepts a node that a certified outcome after its stable checkpoint shows as full, which needs no disk write.
Admission had those sizes for [quota-2](quota-2-source-fills-a-shared-table.md), and now gets them for key indexes too. The proposer's rule is unchanged, and a faulty one still cannot declare a small node full.

**Test.** `voters_accept_a_full_node_that_their_stable_checkpoint_lacks`. With a sync that took 4 s longer on two of four real replicas, 26 and 35 views timed out in 40 s before this change, and 2 in each run after it.

**Cost.** One map entry per full node of a key index that has grown since the stable checkpoint. While there is one, admission looks up the node of each write of an object's table. That was not measured.

**Limit.** A voter that has neither the checkpoint nor the outcomes, as just after a restart, abstains until it has caught up.
