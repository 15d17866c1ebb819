# integrators-2: data above the header was skipped as titles

**Found by** a model tester of the integrations.

**Symptom.** Two concatenated position files imported as 1 lot instead of 41, if the first had another delimiter, another column order, or no header and fewer columns.

**Cause.** A row above the header counted as data only with the header's delimiter, column order and field count.

**Fix.** `table/preamble.rs` reads those rows with every delimiter. It refuses another header, and a row with enough values and an unlabeled number that fits the required columns or follows another row of a table.

**Tests.** `data_above_the_header_is_refused_in_another_layout`, and `title_with_a_date_or_a_labeled_number_is_skipped` as its control.

**What remains.** A single row in another column order, such as `P1,-1,I0`, has the same form as the title `Mitglied,4711,ACME`, so a rule on the form refuses both or neither.
It is still skipped, as are rows whose only numbers are dates or follow a label. `single_reordered_row_above_the_header_is_refused` is expected to fail.
