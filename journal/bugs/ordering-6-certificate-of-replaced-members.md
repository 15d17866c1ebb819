# ordering-6: new members rejected the only stable checkpoint

**Found by** a model tester of ordering.

**Symptom.** After `replace` and at once `replace --force`, the two new replicas stayed at height 0, and ordering never resumed.

**Cause.** State sync trusted a certificate only if f + 1 present members had voted in it. A certificate has just 2f + 1 votes, and both replaced keys were among them.

**Fix.** A present member that offers the same root on its authenticated link counts like one that voted. A replica also trusts a root that it has built itself, so the remaining members reach the same checkpoint.

**Test.** `offers_of_present_members_stand_in_for_the_votes_of_replaced_ones` (protocol).

**Cost.** None.
