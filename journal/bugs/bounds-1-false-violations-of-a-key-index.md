# bounds-1: the checker failed a correct cluster

**Found by** a model tester of the [bound on keys](K28-keys-in-another-firms-table.md).

**Symptom.** With no standbys, one replica down and 2,000 keyed writes a second to one portfolio, `selex check` reported over 900 wrong digests, all of key indexes. No reply was wrong.

**Cause.** A reply goes to the key index when the object's table has a child, or when its root is over 2 MiB. The checker knew only the first case.

**Fix.** It compares an index only while it can also predict every table that the index's requests wrote.

**Test.** `index_with_the_replies_of_a_full_root_without_children_passes`.
