# Profit and loss, units and trade identifiers in the margin service

Release 0.1 gave wrong margins on a real book: a price crash raised the excess, a firm could credit its own collateral, all
risk classes offset each other, and a netted trade could be booked again. Unless a number is given, the options below were
compared on paper, and only the chosen one was built.

## Profit and loss in constant pages

| Option | Pages per settlement | Why not |
|---|---|---|
| Rewrite each lot's price at settlement | all | 25 pages for a usual portfolio, 2 million times a day |
| A settlement price per instrument in the market data | 0 | Portfolios are settled one by one, at different moments |
| **One running cost basis in the summary** | 1 | |

The unrealized profit is the market value less that basis. A lot's price stays a record. A close-out moves a pointer past all
lots, so it also costs one page, works on a full portfolio, and keeps the lots' identifiers.

A favourable trade price goes to a separate pending credit. Netting it against adverse prices would let a firm erase a loss
with a second invented trade.

## Units

"An integer is in cents, a decimal in dollars" keeps old programs working on any book, but `--amount 500` and `--amount 500.00`
then differ by a factor of 100. Instead the book has one unit, and the notation of the other one is an error. Old programs meet
only books without a currency, where nothing changed.

Prices with a fixed 9 decimals overflow 64 bits at 0.1's largest price. So the market data stores the value of one contract in
millionths of the minor unit, which also takes the multiplier out of the valuation loop. A price that is not exact in that unit
is refused, not rounded.

## Prices near zero

A shock on the absolute price still gives no margin at 0. A floor that follows the highest price so far needs no parameter, but
never recovers from a lasting fall. The floor is a parameter, and defaults to half the listing price, so that a book of 0.1 keeps
its per-class losses on the day of the upgrade.

## Reservations

Reserving each order's stand-alone margin is safe but refuses the closing orders of a firm in deficit. Reserving its marginal
margin lets two opposite orders, of which one fills, spend the same excess. The exact worst case over all combinations of fills is
cheap, because in each scenario the worst combination is simply all orders that lose in it.

## Trade identifiers

Two million identifiers a day do not fit in a portfolio's 8 MiB, so they are in its 16 companions, chosen by hash. A fixed record
of 28 bytes would hold too few, so its fields are variable-length, about 15 bytes in all. One table, with six-decimal prices and a
pending credit on half the trades:

| Trades a day (times 16) | Result |
|---|---|
| 126,000 (2.0 million) | 30 days without a refusal; 921 of 1,024 pages |
| 135,000 (2.2 million) | 30 days; 979 pages |
| 150,000 (2.4 million) | first refusal on day 15, since pages never merge |
| 400,000 | first refusal after 176,373 |

Imported and old identifiers are not copied into the tables. That would need the tables in the plan of a first write, or up to 16
more objects per portfolio in an import. They stay on their lots, which netting spares for 24 hours from the first write.

## Old data in one object

A migrated cluster has one shared object, and a plan cannot name another that may not exist. So prices, floors and the marks of
old lots share 8 MiB: 24 bytes per instrument, where 0.1 had 8. That holds 349,184 instruments, and 0.1 allowed
1,000,000 (see below). The marks are fixed by the first write of the market data; before it, the current prices are the marks. So the
result does not depend on when a portfolio is converted.

## A million instruments

8 MiB leave 67 bits for each of 1,000,000 instruments. A price and a mark of up to 10^12 and a class need 86, so no format in one
object holds every book of 0.1.

| Option | Why not |
|---|---|
| More shared objects | Holds every book. But the engine has no shared object for a service that exists before its first write, and plans, export and import all assume one object |
| Refuse above 349,184 | Breaks the promise for books with ordinary prices |
| **An 8-byte word, and full width for the exceptions** | Leaves out books with more than 15,850 of 1,000,000 prices at 2^28 minor units or above; `migrate` refuses those |

The word has no floor, because an old instrument's floor is half its mark. The format is used only when format 2 does not fit, so
smaller books keep their bytes. A price update overwrites words, and encodes the object again only when an instrument becomes wide.

## Speed

The first version took 141 µs for the standard mix on a busy machine, where 0.1 took 43 to 88 µs. The lookup of a quote was not
inlined, and 64 classes times 16 scenarios in 128 bits dominated small portfolios. A class that offsets no other needs only its two
extreme shocks. Generating a portfolio as a list of decoded lots ran at 0.23 GB/s, and one pass into the records at 0.62.

Three alternating runs on a busy machine then gave 91 to 113 µs against 48 to 81 µs for 200 KB portfolios, and 6.5 to 6.8 µs against
4.2 to 4.9 µs for 1 KB ones: a lot now needs two multiplications and a quote of twice the size. The filler's estimate of a lot rose
from 4 to 8 ns to match.
