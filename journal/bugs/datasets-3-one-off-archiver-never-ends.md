# datasets-3: `archive --until-sequence` never ended if it needed a deleted dataset

**Found by** a model tester of the archives, as a lead.

**Symptom.** The command ran until it was killed, with a warning after each timeout.

**Cause.** It repeated the download like a continuous archiver.

**Fix.** A run with `--until-sequence` fails once a download has made no progress for `--timeout`.

**Test.** `archive_that_needs_a_deleted_dataset_fails_and_is_not_attached`.

**Cost.** Such a run also fails if the workers are down for that long. A repeat resumes the download.
