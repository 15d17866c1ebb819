# tools-6: a restore left out key files without a word

**Found by** a model tester of the operator's tools.

**Symptom.** `restore --source-cluster` did not copy `client-100.key` of a firm whose name has a space.

**Cause.** It looked only for a file with each client's name.

**Fix.** It copies each `clients/*.key` with a registered identifier and key under its own name, and names the others.

**Tests.** `restore_copies_registered_key_files_of_any_name_and_lists_the_others`.

**Cost.** None.
