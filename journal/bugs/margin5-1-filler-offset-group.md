# margin5-1: a filler in `offset_group` joined all ungrouped classes

**Found by** a model tester of margins.

**Symptom.** With `NA`, `0` or `none` for no group, `examples/futures` needed 21,282,010.00 instead of 22,945,362.50, without a message.

**Cause.** Only seven exact spellings were placeholders, and only a group of one class was refused.

**Fix.** This column refuses 0, and the existing placeholders in any case and punctuation. No list can have every filler, and a file whose classes are all in groups is valid. A filler leaves no cell empty, so such a file gets a warning with each group's classes.

**Test.** `filler_is_not_an_offset_group`.

**Cost.** A group named `0` or `NA` needs a leading `'`. A filler such as `keine` only gets the warning. Exports are exempt.
