# clients-12: 200 rejected shared writes exhausted the key quota

**Found by** a model tester of the clients.

**Symptom.** From the 192nd keyed `list_instrument` with a wrong risk class on, the caller got HTTP 429 instead of the error.

**Cause.** Every worker kept the keys of shared writes in memory, so a table without a success took only 4 KiB of failures.

**Fix.** From revision 3 those keys are in the client's [key index](K1-key-reused-for-another-object.md), which is not shared, under the one quota of all its keys.

**Test.** `rejections_are_all_retained_and_only_in_the_index_of_their_client`.
