# What the import refuses

## Problem

Release 0.1 imported books wrongly and without an error. `"3,000,000.00"` became 30,000 dollars, a `side` column turned sales
into purchases, a file that was cut within its last number gave 5 for 50, and a missing `scenarios.csv` gave invented shocks.
A book with symbols and decimals did not import, and each run showed one error. `margin/csv/tests/books` has the inputs.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Unit of prices and amounts | (a) Decimals mean dollars, integers cents. (b) A flag. (c) The files state a currency, or else all values are integers | (c). With (a), a spreadsheet that saves `150.00` as `150` changes the value 100 times. A flag is lost between `init` and `load`. With (c), the files of 0.1 keep their values |
| Unit of shocks | Always basis points; a required unit; basis points unless the row looks like percent | The last. A required unit breaks every file of 0.1. `9.00` saved by a spreadsheet is `9`, so refusing fractions is not enough: a row that stays below 50 needs a unit. Percentages of 50 and more without a unit are still read as basis points |
| Unknown columns | Warn; refuse a list of dangerous names; accept a list of harmless ones | The last. No list of dangerous names is complete (`status`, `haircut`, `Richtung`). An empty column is accepted, and `#` before a name skips it |
| No line break at the end | Accept, as RFC 4180 does; refuse; refuse unless the last field is evidently whole | The last. Some spreadsheets write no final line break, but `5` and the start of `50` are the same bytes. A quoted field, or text as long as in the previous row, is accepted. A file that is cut between two rows shows only in the control totals, a totals row, or an export's manifest |
| `1,200` | Refuse, as 0.1 did; always thousands; decide per file | Per file, from its first number that has only one reading. Without one, commas as delimiters imply decimal points |
| Totals row | Refuse; skip; verify | Verify, which makes it a control total. `Total` can be a firm's name, so a row that does not add up is an error, never skipped |
| A misspelled `offset_group`; an empty lot price | Accept; refuse | Refuse. Found by rewriting the example's files as people type them: one changed letter raised the requirement from 22.9 to 26.4 million, and one empty cell removed 63,000 of profit |
| Many errors | The first N; the first few of each kind | Each kind, where a kind is a file, a column and a cause. One bad column would fill the first N. A name whose own row is invalid resolves silently to nothing, so one error does not cause thousands |

Repeated trade identifiers show only once a portfolio's rows are together. So an import with invalid rows still runs the merge,
without writing objects, and reports them in the same run.

## Second round: no heuristics, and no refused export

Release 0.2 still misread books. With its binary, each of these imported without an error: the price `110'165`, `-8` among
percentages, futures without a multiplier column, a repeated position, and contracts that expired in 2020. A repeated last row of
the prices panicked. An export under logic version 2 gave a requirement of 24,080 for 26,488. It also refused exports of release 0.1
with two legs under one `trade_id`, or with shocks in one direction. So one set of checks was too lax for new books and too strict for state.

| Question | Options | Chosen, and why |
|---|---|---|
| Which checks apply | One set; a flag; by `manifest.toml` | The last. An export is checked for integrity and for what the objects can hold. What a new book would be refused for is at most a warning |
| Unit of shocks | Tune the threshold of 50; require the unit | Require it, which reverses the choice above. No threshold separates 80% from 80bp. Old exports are known by their manifest, and new ones write `800bp` |
| `110'165` | Parse 32nds; refuse | Refuse, in prices only. The denominator depends on the product (32nds, 64ths, eighths). `1'110'165` and `110'165.50` have one reading |
| No multiplier | Refuse for `type = future`; always refuse; refuse unless the row cannot be a future | The last. Most files have no `type`. Stocks and the numbered format of release 0.1 keep working |
| Equal rows | Detect a doubled file; refuse equal rows | Refuse, since that covers one row too. A cluster can hold equal lots, so an export needs its exact row count instead. Format 1 has no counts, and gets a warning |
| Remaining defaults | Require floors, bands and lot prices; warn | Warn. Each is a valid choice, and none is a guess at a value in the file |
| Expiry | Store and enforce it; compare with the book's date; compare with today | Today. The service has no contract lifecycle, and most books state no date. The example lost its `expiry` column, or it would stop importing |
| A portfolio without a margin | Fail the export; skip it; leave its computed columns empty | The last. The state is valid, and only a derived value is missing |

Of 250 rewritten forms of the example's four files, none was misread. Those with the same content that are refused are
exponents such as `2.5E+07`, which a spreadsheet may have rounded, and one group's name in two Unicode forms.
