# margin5-2: an offset group had classes with different numbers of scenarios

**Found by** a model tester of margins.

**Symptom.** A class of `-8%,8%,0,...` offset one of 16 steps, so two short positions needed 4,296,150.00 instead of 6,701,050.00.

**Cause.** The import lacked the rule of `set_scenarios`.

**Fix.** Trailing zeros without a unit are padding, and a class that is shorter than its group without them is refused. Zeros with a unit are scenarios, like the explicit ones of `set_scenarios`. They get a warning, since a spreadsheet or a column's name can give padding a unit.

**Test.** `classes_of_an_offset_group_have_the_same_number_of_scenarios`.

**Cost.** A last scenario without a change must be `0%` in a group. Exports are exempt.
