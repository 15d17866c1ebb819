# operator2-5: every update of a backup failed with "File exists"

**Found by** a model tester of the operator's tools.

**Symptom.** A bucket had 16 index blocks, and its only change was a new empty object, such as the table of a declined first trade. All updates then failed.

**Cause.** The merge of the index blocks cleared their list before the first write had opened the file, and an empty list means that the file must be created.

**Fix.** The list is replaced only after the merged block is durable.

**Test.** `update_that_adds_only_an_empty_object_merges_the_index_blocks`.
