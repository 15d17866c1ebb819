# operator2-6, operator2-2, leads2-6: the tools missed members of the source cluster

**Found by** model testers of the operator's tools and of earlier leads.

**Symptom.** After more than f replacements between two updates, `backup --interval` failed for ever (operator2-6). `restore` did not notice that its source still ran
if that had an earlier release (operator2-2), or if all its replicas had been replaced since the backup (leads2-6). Two clusters then diverged.

**Cause.** The connections for checkpoints learned members only from the checkpoints that they verified, although the same process had a client that followed each replacement.
`restore` counted only status responses, and asked only the members of one file.

**Fix.** Every administrator's command passes that client's membership on, so the archiver has it too. `restore` connects to the members of `--source-cluster`, of the backup and of the archive's last file.
A process that proves a member's key counts as running, also if it then refuses the wire version.

A source whose members are in none of these files cannot be found.

**Tests.** `running_command_and_restore_find_the_members_that_have_replaced_all_others` and `member_of_an_earlier_release_counts_as_running_and_another_key_does_not`.
