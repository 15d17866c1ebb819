# commands-9: `selex replace` admitted a former member's key

**Found by** a model tester of the operator's tools.

**Symptom.** A host list named a key that an earlier replacement had removed, and that key became a member again, although it may have been replaced because it was stolen. The manual only warned of it.

**Cause.** The replicated state had only the current and the next members.

**Fix.** From revision 3, the block that activates a membership adds the old key to `ControlState::retired_keys`. A replacement with such a key is rejected for every slot, also with `--force`.
A list in the cluster directory would not do: another administrator's machine lacks it.

**Cost.** The manifest of state version 5 grows by 4 bytes, and by 32 per replacement.

**Tests.** `key_of_a_former_member_is_refused_for_every_slot`, the end of `replacement_by_the_current_member_fails_each_time`, and `replacement_of_a_released_revision_keeps_its_outcome`.

**Keys that earlier releases retired.** Those stored no list. The genesis members appear in no command, and each replica releases its history at its own time, so replicas
cannot agree on one. They do agree on how many keys are missing: the epoch minus the length of the list. While that is not zero, revision 4 refuses every replacement
except `ReplaceReplicaWithNewKey`. `selex replace` sends it for a key that it has generated, or with `--confirm-new-key`. Demanding the old keys instead would not help: no replica could
verify them, and an operator who has lost them could replace no replica. The test is `key_that_an_earlier_release_retired_is_refused`.

**What remains.** An operator can confirm an old key wrongly.
A restored cluster is a new one, and starts with an empty list. Workers' keys are not part of the membership, so the list has only coordinators' keys.
