# starts-4: ordinary titles and footers were refused

**Found by** a model tester of the import. Mostly a regression of 00bd280c, the fix of [integrators-2](integrators-2-data-above-the-header.md).

**Symptom.** The import refused the titles `RecordCount,1`, `Records: 1,204` and `HDR,20270108,000001`, and the footers `Total for 8 January 2027`, `Total errors: 0`,
`Total net USD` and `Grand Total (USD)`. No value was wrong.

**Cause.** A title's number counted as data, and a label's number as the sum, unless one of a few words was beside it. `Grand Total (USD)` has `Total` neither first nor last, so it was parsed as data.

**Fix.** `table/preamble.rs` recognizes a key in the first cell, also in camel case, a labeled number with thousands separators, and a dated header record.
`table/footer.rs` classifies each number of a label: a part of a date or time, another measure, a row count, or a sum. `net`, `gross` and `equivalent` may be beside a currency, and `Grand` may precede a label.

**Considered, not built.**
- Skipping every row of two cells under a wider header. That drops the price `ES,60.25` without an error.
- Ignoring a number after any unknown word. That accepts `Total cash: 9000` above rows that sum to 3000.
- `Grand` in `is_totals_label`. Released exports have names such as `Grand Total Fund` without a prefix, and would be refused.

**Tests.** `title_with_a_key_and_a_number_is_skipped`, `date_or_other_measure_in_a_footer_is_not_the_sum` and `qualified_totals_label_is_compared_with_the_sum`
in margin/csv/tests/skipped_rows.rs, with `data_that_resembles_a_title_is_refused` as the control.

**Cost.** Above the header of prices.csv, a short row whose instrument ends with a key and whose price is an integer, such as `FrontMonth,60`, is skipped as a title.
A name that starts with `Grand Total` needs a `'`, except in an export.

**What remains**, each with a test that is expected to fail.
- An unknown key, as in `Filiale,100`, has the form of a price and is refused: `title_with_an_unknown_key_is_skipped`.
- An unknown measure, as in `Total fees: 12.50`, is compared with the sum: `footer_with_an_unknown_measure_is_skipped`.
- If the refused file has the only currency column, a second error asks for one: `refused_title_causes_no_currency_error`. No fix was tried.

Of the tester's 417 books, 45 that imported before 00bd280c are still refused, mostly for the first two reasons. They include titles with the form of a position (`H,POS,1`),
footers with an empty sum column (`Total 2027`, `Total Desk 7`, `Total long: 15`), and an unknown word beside a currency (`Total notional: $2470`).
