# margin3-2: a removal and an upload returned `tail_count` to the default

**Found by** a model tester of the import and of uploads.

**Symptom.** The same arrays needed 1,312,582.50 instead of 1,424,869.00.

**Cause.** The count is in the header of the active version, which a removal deletes.

**Fix.** If no arrays are active and the checkpoint lists a former version, the upload must name its count. A default of 1 passes, since no count gives more margin.

**Test.** `upload_keeps_the_tail_count_unless_it_names_one`.

**Cost.** The state does not name the dataset of a former version, so a first upload must also name the count after another dataset was replaced or removed.
