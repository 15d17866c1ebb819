# book-2: a cancellation reversed outdated terms after a restore omitted a table node

**Found by** a model review of the trade tables.

**Symptom.** A trade of 10 was corrected to 4. After the omission, its cancellation left a position of -6.

**Cause.** The correction's entry was in the lost node, so the lookup found the entry that it had superseded in an ancestor.

**Fix.** While a table has a mark, the lot takes precedence. A trade without a lot cannot be amended, so an outdated entry can then only give a repeat the wrong one of the statuses that change nothing, or `get_trade` the earlier terms.

**Test.** `cancellation_reverses_the_terms_of_a_correction_whose_table_node_was_omitted` (margin/service/tests).

**Cost.** None.
