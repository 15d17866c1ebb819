# reports2-13: a killed gateway left its upload in TMPDIR

**Found by** a model tester who followed other projects' bug reports.

**Symptom.** A file of up to 2 GiB remained for good.

**Cause.** Only a destructor removed it.

**Fix.** `TemporaryFile` has no name, and is opened through `/proc/self/fd`. All temporary copies of datasets use it.

**Tests.** `upload_has_no_named_temporary_file`, `temporary_file_is_readable_and_has_no_directory_entry`.

**Cost.** Uploads through the gateway need `/proc`.
