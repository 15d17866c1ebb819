# errors-1: an error told a firm about another's position in a removed instrument

**Found by** a model developer, while listing what a client can receive.

**Symptom.** Any firm that named such a portfolio got "has a position in a removed instrument", instead of "may not access".

**Cause.** Opening a portfolio checked its positions before the caller's access.

**Fix.** From revision 5 on, access is checked as soon as the owner is read.

**Test.** The last assertions of `cancellation_after_the_closing_of_a_position_leaves_none_and_a_missed_position_is_an_error`.

**Cost.** None.
