# reports2-10, reports2-11: outputs replaced devices, and belonged to root

**Found by** a model tester who followed other projects' bug reports.

**Symptom.** `convert-arrays --output` and `proof fetch --output` replaced a device or a FIFO by a regular file. What root wrote was unreadable for the directory's owner, as were its exports, backups and restored clusters.

**Cause.** Each command had its own way to write a file.

**Fix.** All use `PendingFile`; see [the design](../writing-files.md).

**Tests.** `fifo_and_standard_output_receive_exactly_the_bytes_of_an_output`, `all_that_root_writes_belongs_to_the_owner_of_the_directory`, and the unit tests in `writing.rs`.

**Cost.** Outputs are synced. A benchmark that fails leaves no partial history.
