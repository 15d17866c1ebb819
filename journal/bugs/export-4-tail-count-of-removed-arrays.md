# export-4: a removal, an export and an import returned `tail_count` to the default

**Found by** a model tester of the import and of uploads, as a lead.

**Symptom.** The source refused an upload that named no count, and its imported copy accepted it with the default.

**Cause.** That [refusal](margin3-2-removal-resets-tail-count.md) rests on the list of former versions, which an export lacks. No replica knows the count itself.

**Fix.** The manifest lists it as an omission, so the import needs `--discard tail-count`.

**Test.** `upload_keeps_the_tail_count_unless_it_names_one`.

**Cost.** The state does not name the dataset of a former version, so the flag is also needed after another dataset was replaced, if no arrays are active.
