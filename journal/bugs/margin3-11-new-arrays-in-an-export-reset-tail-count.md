# margin3-11: new arrays in an export returned `tail_count` to the default

**Found by** a model tester of the import and of uploads.

**Symptom.** The same arrays needed less margin, without a message.

**Cause.** Only the replaced `risk_arrays.bin` had the count.

**Fix.** The manifest has `risk_arrays_tail`, and the import applies the rule of an upload. `risk_arrays.csv` replaces the converted file without an edit of the manifest.

**Test.** `arrays_that_replace_those_of_an_export_keep_the_tail_count`.

**Cost.** New arrays in an export of logic version 3 without that field need `--tail-count`, unless the default is 1.
