# clients6-1: an output replaced a key file

**Found by** a model tester of the clients.

**Symptom.** `proof fetch --output cluster/clients/A.key` succeeded, and the private key was lost.

**Cause.** Only the commands that create a key refused an existing file.

**Fix.** Proofs, converted arrays and a benchmark's report or part refuse a path whose contents parse as a key, whatever its name.

**Test.** `output_does_not_replace_a_key_file`.
