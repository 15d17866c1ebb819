# arrays-1: an upload reset tail_count

**Found by** a model tester of release 0.5.

**Symptom.** After an upload without `tail_count`, the requirement of `examples/options` fell from 211,179.00 to 205,876.50.

**Cause.** The conversion wrote the default into the header, so an upload could not tell it from a named value.

**Fix.** A byte of the header's padding marks a named default. An upload without a named count reads the active header, keeps its count, and reports what is in force.

**Test.** `upload_keeps_the_tail_count_unless_it_names_one`, and `test_doubtful_arrays_need_confirmation_and_keep_the_tail_count` in Python.

**Cost.** A version that keeps a count has another digest than its file, and takes a temporary copy. Clients of release 0.5 still reset it.
