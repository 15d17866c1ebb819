# leads-18: a replica that missed 2f replacements did not say so

**Found by** a model tester of the leads.

**Symptom.** It stayed `catching up`, and its `/readyz` blamed the cluster.

**Cause.** It needs f + 1 known members to announce a membership, and only f were left. Nothing reported their announcements.

**Fix.** While no block arrives and a peer announces a newer epoch, the log, `/readyz` and `selex status` say so, with the remedy. The replica still does not adopt that membership, since f peers may lie.

**Tests.** `newer_epoch_of_one_peer_is_reported_only_while_no_block_arrives`.

**Cost.** None.
