# Subtotals of positions

## The problem

A trade read every lot of its portfolio twice: once for the margin, and once to find a duplicate identifier that the trade table lacks. At 1,200 trades/s
on one account, the p50 rose from 41 ms to 3.3 s within 39,000 lots of three instruments. Netting bounds the lots only at 196,608.

## Options

| Option | Verdict |
|---|---|
| Net much earlier | It would also bound the hashing, in a few lines. But a netted lot can no longer be listed, and its identifier is forgotten sooner. Rejected, since users would lose data that they have today |
| A table of positions in the summary | The summary follows the lots and moves with each write. With 20,000 instruments, each trade would copy and hash 240 KB |
| A table of positions in another object | One more chained object for each trade, and another plan for every operation |
| **A subtotal among the lots** | Chosen. A write now and then appends one record per open position. The margin reads the latest subtotal and the lots after it, and every other write still changes one or two pages |

A subtotal follows the previous one after 1,024 records plus three times its length. An imported portfolio gets its first only once it has doubled.
Otherwise the first write of each of 2 million portfolios would have nearly doubled it, since imported lots rarely share an instrument.

The search for a duplicate skips the lots that the trade table must still have. The summary stores up to 25 *retention marks*, one per hour, each a record
index with the running time until which all later lots are retained. A table that a restore has omitted in part disables that.

## Measurements

`measure_growth`, one run on a busy shared machine. Each column is the mean CPU time in µs of 15,000 further trades, hashing included. The portfolio starts with 6,250 lots.

| Instruments | Subtotals | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|---|
| 3 | no | 104 | 261 | 326 | 521 | 768 | 981 | 956 | 1,199 |
| 3 | yes | 46 | 38 | 38 | 48 | 48 | 50 | 66 | 67 |
| 20,000 | no | 162 | 319 | 471 | 629 | 883 | 1,200 | 1,542 | 1,809 |
| 20,000 | yes | 108 | 177 | 292 | 225 | 219 | 326 | 372 | 218 |

With 20,000 instruments the time follows the number of open positions, and varies by up to four times between two subtotals.

## What still grows

- Each write copies its object's list of pages and hashes their digests. That is the likely cause of the rise from 38 to 67 µs above, and netting bounds it at 768 pages. Removing it needs a tree of page
  digests, which changes every object's digest, the store and the fetch protocol. That is too much for about 1% of a request of 4 ms.
- Lots that are older than 24 hours and not yet netted are still searched for a duplicate. A filter of identifiers in each subtotal would skip nearly all of them. I would add that next.
- A cancellation, a correction and `get_positions` still read all lots.
