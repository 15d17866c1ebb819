# markers-1: a repeated `selex replace --force` reported success although nothing was replaced

**Found by** a model tester of recent fixes, as a remainder of [admin-5](admin-5-replacement-by-the-current-member.md).

**Symptom.** With an outdated `cluster.toml`, the slot's current key in the host list, and a cluster that did not answer the first attempt, the repeat said that the old key counted for nothing.

**Cause.** A status without an epoch counted as confirming the file's members, so the key was checked against those.

**Fix.** The command asks until `--timeout` for the epoch of f + 1 replicas, and otherwise fails before it creates its output.

**Test.** `forced_replacement_creates_no_output_before_it_knows_the_current_members`.
