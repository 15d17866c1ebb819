# runbooks-4: commands that misreported, or could not be repeated

**Found by** a model tester of the runbooks. None lost data. The tests are in `margin/cli/tests/cluster/repetition.rs`, except where a crate is named.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a read-only cluster directory, `replace` excluded the old replica and never completed its output | It failed on the administrator's `cluster.toml`, which it writes first | That failure is a warning, which names the file to copy | `replacement_completes_its_output_if_the_cluster_file_cannot_be_replaced` |
| Concurrent `add-worker` commands succeeded, but `replica.toml` lacked some of their keys | It read and replaced the file without a lock | It locks the coordinator's directory | `concurrent_commands_add_all_their_workers` |
| A repeated `add-worker` added a second worker with the same address | It compared no addresses | It refuses the address of the embedded worker, and of an authorized one whose directory is still there | `repeated_command_adds_no_second_worker_with_the_address` |
| `archive --until-sequence N` succeeded although the file with N was missing | It compared N only with the archive's ends | It reads and verifies that file | `archive_fails_if_the_file_with_the_last_requested_record_is_missing` |
| A second `up` reported the cluster as ready, and then failed | It accepted `/readyz` of any process | The response has the header `selex-process-id`, which must name the child | `second_up_does_not_report_the_readiness_of_the_first` |
| Ctrl-C during a replay left `selex-replay-*` | The signal ended the process without destructors | SIGINT and SIGTERM remove the directory, in `restore`, `load` and `audit` | `interrupted_restore_removes_its_scratch_directory` |
| After an interrupted `keygen` or `client add --new-key-file`, no command printed the file's public key | The repeat only refused the existing file | The refusal has the `--public-key` to continue with. It does not reuse the file, because a mistaken `rekey` would then restore a stolen key | `repeated_key_generation_reports_the_public_key_of_the_existing_file` |
| `dashboard` did not start with an empty or truncated event file | Every parse error was fatal | It discards such a file, and still refuses to overwrite one with other content | `truncated_event_file_is_discarded_and_another_file_is_refused` (gateway) |
| `selex abort` needed `--force` if a replica had no worker | That replica is reachable, but never lists the request | It is excluded, and counts among the f faulty ones, as in `selex status` | `replica_without_a_worker_is_excluded_unless_it_reports_the_request` (cli) |

Two further cases were [book-6](book-6-lost-report.md) and [book-7](book-7-kill-before-the-rename.md).

**Cost.** `archive --until-sequence` reads one file twice more. A replay that SIGKILL ends still leaves its directory. `add-worker` cannot recognize a repeat without `--address`.
