# Titles, footers, control totals and lot prices

## Problem

Release 0.4 decided from lists of several hundred words whether a row outside the data could be skipped. Over a dozen entries of this journal patch those lists,
alternately for a misread file and for a refused ordinary one. Model testers still found these:

- `GSI-HOUSE-01,-40,ESH7` and `FrontMonth,60` above the header were dropped silently ([integrators-2](bugs/integrators-2-data-above-the-header.md)).
- The 25 of `Total 8 Jan 2027:25` was taken for minutes, and not compared with the 6 rows.
- `Summat tuhansina` was skipped without a word ([interfaces-2](bugs/interfaces-2-further-scales.md)), and a file cut between rows imported ([K8](bugs/K8-truncated-book.md)).
- A short lot whose average cost included the multiplier of 50 imported. Its owner then withdrew 100 times the collateral.

Each exception in the lists existed because a refusal left the operator no way on but to edit the file.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Which rows are skipped | More words; only rows that the operator names; a rule on the form, and `--skip-row` for the rest | The last. The second refuses plain titles. A title has no numeric cell, and each number of a totals row is the sum or the row count. A wrong refusal now costs one flag, so the rule has a single exception, the year of `January 8, 2027` |
| Units in titles | Only print the title; keep the scale words; a rule on the form | The last, until it [missed scales](#what-the-first-rule-missed). Printing alone would import `USD '000` and `in thousands` unscaled again. The rule uses the currencies that cells may have, `000`, and the form `in X`. It misses `Collateral (thousands)`, `Amounts x 1,000` in quotes and `TEUR` alone, which the lists caught, and refuses `All times in UTC` |
| What `--skip-row` counts | Records; lines | Lines, as errors do. The reader blanks them before anything is parsed, so a skipped row cannot decide the header, the currency or the decimal mark, and its stray quote cannot take later rows |
| Where the flag is suggested | Below every report; for rows without the form of data | The last. The first was built, and advised skipping a position whose owner was misspelled |
| Missing rows and scales | Require totals; verify those supplied | The last. Requiring them refuses every ordinary file |
| Implausible lot prices | The class's price band; a factor of 2; a third of the price, or a wider band | The last. A band limits one day's move (3% for rates), while lots are older, and a class may have none. A factor of 2 passes a cost with the multiplier 2 after any rise of the market. Exports are exempt, since a cluster can hold any price |

A refused title no longer ends the reading of its file, which removes the needless currency error of [starts-4](bugs/starts-4-ordinary-titles-and-footers.md).

## What the first rule missed

Both releases imported `examples/futures` under 170 titles, most of them from the tests of release 0.4. The first rule skipped 69 that release 0.4 refused, among them
`Collateral (thousands)` and `Figures in thousands unless stated`, so those books imported at a thousandth of their value. Adding `1,000`, a currency code with one further
letter and four English words still left abbreviations and other languages, such as `Units: MM` and `Belopp i tkr`. No form distinguishes those from `Positions (final)`.
So the lists of scales and currencies of release 0.4 are back, in `stated_unit.rs`, and replace the rule on the form of units. They can only refuse a row, which costs one
`--skip-row`. The lists that decided which rows and numbers to skip stay deleted.

It also skipped a complete row whose only number is invalid, such as `X,GSI,1.2E+07,USD`. A row that has the required names and fills most columns is now an error.

The tests are in `margin/csv/tests/skipped_rows.rs`, `title_units.rs` and `control_totals.rs`. They replace those that the earlier entries on titles and footers name.
