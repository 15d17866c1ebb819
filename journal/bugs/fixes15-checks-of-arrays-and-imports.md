# fixes15-1 to fixes15-7: gaps in the checks of uploads and imports

**Found by** a model tester of the fixes of margin5-1 to margin5-12. Only fixes15-5 and the last row are new with those fixes.

| Identifier | Symptom | Cause | Fix and test |
|---|---|---|---|
| fixes15-1 | A file that was replaced during its upload became active unchecked, and a requirement fell from 205,876.50 to 206.00 | The checks and the transfer each read the path | The transfer needs the checked digest. `file_that_is_replaced_during_its_upload_is_not_activated_unchecked` |
| fixes15-2 | With five real offset groups, the warning did not name a filler's group | A report has five warnings of a kind | One warning has all groups. `warning_names_every_offset_group` |
| fixes15-6 | A first column `# Long/Short Description` was ignored, so shorts became longs | Only a column's exact name counted after the `#` | After `# `, the words of an alias count too. `side_column_is_not_taken_for_a_description` |
| fixes15-7 | Two futures without their multiplier passed silently beside two correct ones | A minority got no finding | It gets a warning, as unusual options do. `futures_without_the_multiplier_get_a_warning_among_as_many_with_it` |
| | A multiplier of `1e-3` was refused as ambiguous | Only its three decimals were tested | Only a cell with a point is ambiguous. The first fix exempted every cell with an `e`, and so let `1.000 EUR` pass (fixes16-2, found by the next model tester). `multiplier_whose_point_may_mark_thousands_is_refused` |

These stay as they are.

| Identifier | Symptom | Reason |
|---|---|---|
| fixes15-3 | Arrays with cut columns pass in an export of 0.5, and a confirmed upload with a named `tail_count` does not warn of them | That export has no count of scenarios, like a first import. That upload must work without the active file, to replace a lost one. It is listed with the wrong arrays that pass |
| fixes15-6 | A first column such as `# Side Indicator` is still ignored | A name that starts with `#` is the documented way to ignore a column |
| fixes15-4 | Of two concurrent uploads of one file, one can be rejected | Its error says that another upload has replaced or activated the version, and a repeat succeeds |
| fixes15-5 | Correct futures whose worst scenario is under their class's shock divided by the multiplier's square root need confirmation | The same bytes are a file without its multiplier. A class with shocks near the scenarios avoids it |
