# margin5-5: a side column was ignored

**Found by** a model tester of margins.

**Symptom.** With `Long/Short Description`, or `# side` as the first name, every short position became long.

**Cause.** `long` and `short` are each a neutral qualifier. A `#` that marks the header as a comment was taken for the mark of an ignored column.

**Fix.** A name with all words of an absent column's alias is not descriptive. A first name that is an absent column's after its `#` is refused, in every file.

**Test.** `side_column_is_not_taken_for_a_description`.

**Cost.** To ignore such a first column, rename it, as to `#unused_side`.
