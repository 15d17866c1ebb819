# Checking risk arrays before they are in force

**Problem.** Arrays with the wrong unit, sign, name or `tail_count` were activated silently (margin2-3, reports2-7, arrays-1, arrays-3). The checks need the market data and the active
header. They must hold for the command line, HTTP and Python, also while replicas of release 0.5 run.

| Option | Result |
|---|---|
| Check in the ordered activation | The coordinator has no objects, and it would need revision 5. Not built |
| Give `check_dataset` the market data on each worker | Workers would judge different versions, and those of 0.5 none. It could refuse a missing `tail_count`, but not keep it. Not built |
| One `get_instrument` for each array | It cannot find an option that has no array, and orders up to millions of requests. Not built |
| A new operation that lists the instruments | It needs revision 5, and many pages of 64 KiB. Not built |
| **The uploading client reads the market data from a stable checkpoint** | Chosen. It works with replicas of 0.5. One upload of `examples/options` to four local replicas took 1.3 s in a debug build, and 0.65 s with release 0.5 |

Its costs: clients of 0.5 and `Client::upload_dataset` skip the checks, and the Python package now builds `selex-operations` with all its dependencies.

Two cases must not wait for a checkpoint. The active file repairs a lost version, which stops checkpoints, so it is not compared again. A confirmed file takes a checkpoint of any age,
since only the unit can refuse it, and that never changes.

## What is refused

Only facts refuse a file, and `confirm` overrides all but the unit and the name, since arrays may precede a price.

- A long option loses at most its price. A pricing model's price may be above the market's, so a third more passes if the largest gain is at least the largest loss. A reversed array usually has the larger loss.
- An array without a gain or without a loss gives one side no margin.
- The market data names no underlying, so the instruments with one multiplier stand for a product. A wrong unit or sign affects a whole product, which shows where one row is plausible.
- An option is leveraged, so it can lose a twentieth of its price, and a linear instrument moves by a tenth of its class's shock. This was first a warning, for linear instruments only, and options without their multiplier passed (margin3-1).
  A tighter bound for each row would refuse options deep in the money. So multipliers from 4 are detected by product: no row is too large for one unit.
- An option gains more than it loses (margin3-10). As a rule for each row, that would refuse decaying options, and calls under skewed scenarios. So it holds for a product's sums, and with a wide margin for each large row.
- `confirm` overrides all checks, so a correct daily file must not need it. Every option chain has worthless options, whose rows of zeros are therefore only a warning.
- Bounds for each row refused 44 of 60 correct Black-Scholes chains (5 products; SPAN, historical and crash scenarios; with and without futures and puts). Volatility can offset the move of a long-dated call. So an unusual row is only a
  warning if under a quarter of its product's options are unusual. Now 6 of the 60 are refused, all with a crash scenario and no future that shows its skew. All 180 copies without the multiplier, in a unit of 100 or with the reversed sign are refused.
- Not built: a comparison with the active arrays. It would detect a missing multiplier of 2 in an upload, but downloads up to 2 GiB, and the active version may be the wrong one.
- A dataset under another name is refused only if it has risk arrays. Others get a warning, so that the engine's datasets stay usable in this program.

## Wrong files that no check can tell from right ones

A check has the arrays, and each instrument's price, multiplier, class and whether it is an option. It has no scenarios, strike, right or underlying. In each row, a wrong file for one book has the same bytes as the right file for another with the same market data.
So a rule that refuses the one refuses the other, and the checks were left as they are.

| Bug | The wrong file | The same bytes are right for |
|---|---|---|
| margin3-10 | A future that loses 1,500,000 or gains 2,400,000, with the sign reversed | The mirrored scenarios: a fall of 8% and a rise of 5% |
| margin3-10 | A call deep in the money, with the sign reversed | A put deep in the money with the same price, under the same scenarios |
| margin3-1 | A linear instrument, or an option deep in the money, without its multiplier of 2 | Scenarios of half the size. Arrays need not have the shocks of the class |
| margin3-1 | Any option without its multiplier of 2: worth 28,000, it loses 8,500 and gains 25,600 | An option with the same price that is less leveraged, as with a later expiry |
| fixes5-4 | An option far out of the money without its multiplier, which loses under half of one unit's price | An option that is further out, whose market price is the smallest increment |
| Only a warning | A few rows of a chain that lose little, or more than they gain | Long-dated or decaying options. Bounds for each row refused 44 of 60 correct chains, and a daily `--confirm` would disable all checks |

By definition, only two facts hold for every array: a long option loses at most its value, and the unit is the book's. Both are checked. More would need the scenarios and the contracts' terms, which is a new input format.

**`Client::upload_dataset`** is the engine's call for any service, and cannot depend on the margin crates. Only the replicas could stop it, and its requests are those of a client of 0.5, which must keep working.
A worker's `check_dataset` has neither the market data nor the caller's confirmation. Rust programs call `selex_margin_upload::upload_dataset`.
