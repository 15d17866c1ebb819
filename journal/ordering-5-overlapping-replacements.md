# ordering-5: two overlapping replacements exceeded the tolerated faults

**Found by** a model tester of ordering.

**Symptom.** With one replica of seven silent, two `selex replace` commands 2.5 s apart both succeeded, and deposits were lost.

**Cause.** The second command's reports predated the first replacement. The order counted only demoted replicas, and a new member was demoted only after 2 s of silence.

**Fix.** From revision 3, the block that activates a membership demotes the new member, until f + 1 replicas endorse it after its repair.

**Test.** `new_member_counts_as_faulty_from_its_first_block_without_the_record_of_the_old_one`.
