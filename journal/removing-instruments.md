# Removing expired instruments, and reservations with legs

## Removal

**Problem.** An expired instrument stayed in the market data, at 80 bytes, and as a position in each portfolio that had held it. The object's 24 MiB would fill after about 300,000 listings.
Lots name an instrument by its index, and a portfolio's profit needs the final price as long as the position exists. No request can see all portfolios.

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Keep only the final price | A tenth of the growth, but still no bound |
| Never reuse an index, and list the removed ranges | A search in every lookup of a price, and a new section in three formats |
| A command that sweeps the book, and then removes | A second sweep beside the settlement's, and one more daily task |
| **Close the positions in settlements, and reuse the slot with a new generation** | Chosen. It needs no new operation and no new section |

A write that applies a settlement appends lots that close the expired positions at the final price, which changes no amount. A report does so even if its amount is 0.
After that the lots sum to 0, so their price no longer matters, and netting drops them. A cancellation or a close-out that opens such a position closes it in the same write.

The service cannot check a `confirm`. So an instrument is removed only by the eighth confirmed settlement, which at one a day also outlasts the retention of its trades.
A portfolio that missed them all gets an error, never the price of the slot's next instrument. Only a restore repairs that. A slot is reused 255 times.

In a test that lists, trades and expires one instrument for each of 40 settlements, the market data has the same size from the eighth on.

## Reservations with legs

A spread could be booked at its net margin, but reserved only leg by leg: 10.7 million instead of 67,500. The legs are now adjacent entries with one key, so no format changed.
An order counts in a scenario if its legs together lose there. That bound holds for every partial fill only in the reserved ratio, so no other trade fills the order.
Offset groups have independent scenarios, so an order's part in each group counts by itself.

`get_group_margin` concatenates portfolios' reservations. Two orders with one identifier would then have offset each other, so it varies their keys.
