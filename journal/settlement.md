# Settling the book at one position in the order

## Problem

`selex settle` sent `settle_portfolio` to each portfolio, at the prices and positions of that request's moment. In a trial, a run beside
a price feed used four price versions and had a nonzero sum. After an interruption, 1,024 of 2,000 amounts were in neither output, because
the requests in flight took effect and their repeats answered 0. One portfolio whose requirement overflowed suppressed the totals.

## Options

They were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Each request names a price version, and fails at any other | The feed must stop. One update leaves a settlement that can never be completed |
| Store the prices, and settle each portfolio at its own request | A trade between a settled and an unsettled portfolio counts on one side only |
| Store the prices, fix each amount at the portfolio's next write, and pay it at the request | The sum is right, but porting and cancellations need rules for an amount that is fixed and unpaid |
| Store the prices, and pay before any later request sees the portfolio | Chosen. It equals settling all portfolios in one request, so no other operation has a special case |

| Where to store the prices | Result |
|---|---|
| A second shared object | Every portfolio write would read it, which changes the plans of released payloads |
| A full copy in the market data | 1,000,000 instruments take 8.0 of its 8.4 MB, so such a book could not be settled |
| A copy of each price at its first change | Chosen. It costs nothing outside a settlement. With 1,000,000 instruments, 23,776 prices can change before updates are refused. The [larger shared object](largest-market.md) later raised that to at least 72,352 |

## Details

- Identifiers are consecutive numbers. With free names, the service would have to retain all of them to tell a repeat from a new settlement.
- The command finishes a settlement only after printing everything, so a run without `--id` after an interruption prints all amounts.
- A dry run may not store prices. It reads the portfolios of one checkpoint and runs the service's own code, which transfers as many bytes as the portfolios have.
- A class's number of scenarios is not stored, so `set_scenarios` counts up to the last nonzero shock of a group. Requiring 16 shocks in every group would have been simpler,
  but would refuse programs that give two classes two shocks each.
- The default price floor stays, as does "no band" for a class that has none. Both are documented, and neither removes a value that someone set.
