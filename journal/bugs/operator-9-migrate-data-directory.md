# operator-9: `migrate` reported "ready" without opening any store

**Found by** a model tester of operations.

**Symptom.** With `SELEX_DATA_DIRECTORY`, it printed "ready" for a running replica.

**Cause.** It ignored the override, and took an absent directory as migrated.

**Fix.** It takes `--data-directory` and its variable, with `--replica` and `--worker` to select the process. For an absent store it prints "no data in" and the path.

**Tests.** `migrate_checks_the_data_directory_of_the_command_line`.

**Cost.** With the variable set and several processes in the cluster directory, `--replica` is required.
