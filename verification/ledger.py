"""Checks that the book balances, without the model's rules for any operation.

The model and the service could agree on a rule that creates money. So the totals of the model's
portfolios, which the replies confirm, may change only by what a request brings from outside.
"""

from collections import Counter
from collections.abc import Iterable
from decimal import Decimal

from book import Lot
from model import Model, list_portfolio_names
from risk import VALUES_PER_DOLLAR, Json

# The key of the book's value, beside the net position of each instrument.
VALUE = "value"


class Ledger:
    def __init__(self, model: Model) -> None:
        self.model = model
        # The uncancelled lots of `book_trade` and `book_legs`, by portfolio and trade identifier.
        self.external_lots: dict[tuple[str, str], list[Lot]] = {}
        self.violations: list[str] = []

    def execute_operation(self, operation: Json, client: str, time: int) -> Json:
        """Returns the model's reply, and appends any imbalance to `violations`."""
        names = list_portfolio_names(operation)
        if operation["operation"] == "start_settlement":
            names = list(self.model.portfolios)
        expected = self._compute_totals(names)
        reply = self.model.execute_operation(operation, client, time)
        if reply.get("status") == "applied":
            expected[VALUE] += int(Decimal(operation.get("amount", 0)) * VALUES_PER_DOLLAR)
            for name in names:
                self._update_external_lot(name, operation, expected)
        if (actual := self._compute_totals(names)) != expected:
            self.violations.append(f"imbalance: {operation} leaves {actual}, expected {expected}")
        return reply

    def _compute_totals(self, names: Iterable[str]) -> Counter[str]:
        totals: Counter[str] = Counter()
        for portfolio in filter(None, map(self.model.portfolios.get, names)):
            balance = portfolio.balance
            profit = self.model.market.compute_profit(balance)
            totals[VALUE] += balance.collateral + profit + balance.pending_credit
            totals.update(balance.positions)
        return totals

    def _update_external_lot(self, portfolio: str, operation: Json, totals: Counter[str]) -> None:
        key, name = (portfolio, operation.get("trade_id", "")), operation["operation"]
        old_lots = self.external_lots.pop(key, [])
        for lot in old_lots:
            totals.subtract(self._compute_lot_totals(lot))
        if name.startswith("book_") or (old_lots and name != "cancel_trade"):
            sign = 1 if portfolio == operation["portfolio"] else -1
            self.external_lots[key] = lots = [
                Lot(
                    leg.get("instrument") or old_lots[0].instrument,
                    sign * leg["quantity"],
                    Decimal(leg["price"]),
                )
                for leg in operation.get("legs", [operation])
            ]
            for lot in lots:
                totals.update(self._compute_lot_totals(lot))

    def _compute_lot_totals(self, lot: Lot) -> dict[str, int]:
        gain = self.model.market.compute_gain(lot.instrument, lot.quantity, lot.price)
        return {lot.instrument: lot.quantity, VALUE: gain}
