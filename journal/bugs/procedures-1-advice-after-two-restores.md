# procedures-1: after two restores, a feed's error advised undoing valid changes

**Found by** a model tester of the runbooks.

**Symptom.** After restores to requests 1365 and 1691, a feed that resumed at the number 1696 was told to undo the changes after 1365.

**Cause.** Numbers are ambiguous from the earliest restore on, and the message also used that restore for its advice. A bare number does not show which restore followed it.

**Fix.** The message refers to the position that the restore after the caller's number printed.

**Test.** `restored_cluster_refuses_a_position_of_its_source`.
