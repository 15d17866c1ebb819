# ordering-5: two overlapping replacements exceeded the tolerated faults

**Found by** a model tester of ordering.

**Symptom.** With one replica of seven silent, two `selex replace` commands 2.5 s apart both succeeded, and deposits were lost.

**Cause.** The second command's reports predated the first replacement. The order counted only demoted replicas, and a new member was demoted only after 2 s of silence.

**Fix.** From revision 3, the block that activates a membership demotes the new member, until f + 1 replicas endorse it after its repair.
That alone would miss a replica that is repairing but not demoted. So the command also carries the epoch whose members it checked, and the order refuses any other.

**Tests.** `replacement_that_was_checked_in_an_earlier_epoch_is_refused`, `new_member_counts_as_faulty_from_its_first_block_without_the_record_of_the_old_one`.
