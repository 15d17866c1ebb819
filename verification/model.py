"""A serial model of the margin service, from docs/margin.md. It does not net old lots."""

import csv
import random
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# So many that a checkpoint merges only some of its delta tables into their base tables.
PORTFOLIO_COUNT = 3000
LARGE_PORTFOLIO_COUNT = 200
INSTRUMENT_COUNT = 8
RISK_CLASS_COUNT = 3
SCENARIO_COUNT = 16
OWNER = 100


def get_max_initial_lot_count(portfolio: int) -> int:
    return 900 if portfolio < LARGE_PORTFOLIO_COUNT else 20


class Portfolio:
    def __init__(self) -> None:
        self.collateral = 0
        self.lots: list[Json] = []
        self.positions = [0] * INSTRUMENT_COUNT

    def append_lot(self, instrument: int, quantity: int, price: int, trade_id: int | None) -> None:
        self.lots.append(
            {"instrument": instrument, "quantity": quantity, "price": price, "trade_id": trade_id}
        )
        self.positions[instrument] += quantity


class Model:
    """Starts from a random state with barely covered portfolios, some of several pages."""

    def __init__(self, seed: int) -> None:
        generator = random.Random(seed)
        self.prices = [generator.randint(900, 1100) for _ in range(INSTRUMENT_COUNT)]
        self.price_version = 0
        self.shocks = [
            [generator.randint(-1500, 1500) for _ in range(SCENARIO_COUNT)]
            for _ in range(RISK_CLASS_COUNT)
        ]
        self.portfolios = {index: Portfolio() for index in range(PORTFOLIO_COUNT)}
        for index, portfolio in self.portfolios.items():
            for _ in range(generator.randint(1, get_max_initial_lot_count(index))):
                instrument = generator.randrange(INSTRUMENT_COUNT)
                portfolio.append_lot(instrument, generator.choice([-9, -2, 3, 10]), 1000, None)
            portfolio.collateral = self._compute_margin([portfolio])["requirement"] + 10_000

    def write_import(self, directory: Path) -> None:
        """Writes the state as the input of `selex init --import`."""
        portfolios = self.portfolios.items()
        shock_columns = ",".join(f"shock_{index + 1}" for index in range(SCENARIO_COUNT))
        tables: dict[tuple[str, str], Iterable[Iterable[object]]] = {
            ("portfolios", "portfolio,owner,collateral"): (
                (index, OWNER, portfolio.collateral) for index, portfolio in portfolios
            ),
            ("positions", "portfolio,instrument,quantity,price,trade_id"): (
                (index, *lot.values()) for index, portfolio in portfolios for lot in portfolio.lots
            ),
            ("prices", "instrument,price,risk_class"): (
                (index, price, index % RISK_CLASS_COUNT) for index, price in enumerate(self.prices)
            ),
            ("scenarios", f"risk_class,{shock_columns}"): (
                (index, *shocks) for index, shocks in enumerate(self.shocks)
            ),
        }
        directory.mkdir()
        for (name, header), rows in tables.items():
            with open(directory / f"{name}.csv", "w", newline="") as file:
                csv.writer(file).writerows([header.split(","), *rows])

    def execute_operation(self, operation: Json) -> Json:
        """Returns the reply without `sequence`, `operation` and `work_result`."""
        parameters = dict(operation)
        execute = getattr(self, f"_{parameters.pop('operation')}")
        if "portfolio" in parameters:
            parameters["portfolio"] = self.portfolios.get(parameters["portfolio"])
            if parameters["portfolio"] is None:
                return {"code": "rejected"}
        return {**execute(**parameters), "price_version": self.price_version}

    def _compute_margin(
        self, group: Sequence[Portfolio], instrument: int = 0, quantity: int = 0, deposit: int = 0
    ) -> Json:
        positions = [sum(each) for each in zip(*(p.positions for p in group), strict=True)]
        positions[instrument] += quantity
        worst_gain = min(
            sum(
                position * self.prices[index] * self.shocks[index % RISK_CLASS_COUNT][scenario]
                for index, position in enumerate(positions)
            )
            for scenario in range(SCENARIO_COUNT)
        )
        requirement = max(0, -(worst_gain // 10_000))
        collateral = sum(portfolio.collateral for portfolio in group) + deposit
        excess = collateral - requirement
        return {"requirement": requirement, "collateral": collateral, "excess": excess}

    def _get_margin(self, portfolio: Portfolio) -> Json:
        return {"margin": self._compute_margin([portfolio])}

    def _get_group_margin(self, portfolios: list[int]) -> Json:
        return {"margin": self._compute_margin([self.portfolios[index] for index in portfolios])}

    def _check_order(self, portfolio: Portfolio, instrument: int, quantity: int) -> Json:
        margin = self._compute_margin([portfolio], instrument, quantity)
        return {"margin": margin, "would_pass": margin["excess"] >= 0}

    def _get_positions(self, portfolio: Portfolio, offset: int, limit: int) -> Json:
        return {
            "owner": OWNER,
            "collateral": portfolio.collateral,
            "lot_count": len(portfolio.lots),
            "lots": portfolio.lots[offset : offset + limit],
        }

    def _update_prices(self, prices: list[Json]) -> Json:
        for update in prices:
            self.prices[update["instrument"]] = update["price"]
        self.price_version += 1
        return {}

    def _adjust_collateral(self, portfolio: Portfolio, amount: int) -> Json:
        margin = self._compute_margin([portfolio], deposit=amount)
        if amount < 0 and margin["excess"] < 0:
            return {"status": "insufficient_margin", "margin": margin}
        portfolio.collateral += amount
        return {"status": "applied", "margin": margin}

    def _book_trade(
        self, portfolio: Portfolio, trade_id: int, instrument: int, quantity: int, price: int
    ) -> Json:
        if any(lot["trade_id"] == trade_id for lot in portfolio.lots):
            return {"status": "duplicate_trade", **self._get_margin(portfolio)}
        margin = self._compute_margin([portfolio], instrument, quantity)
        if margin["excess"] < 0:
            return {"status": "insufficient_margin", "margin": margin}
        portfolio.append_lot(instrument, quantity, price, trade_id)
        return {"status": "applied", "margin": margin}

    def _transfer_position(
        self, source: int, destination: int, instrument: int, quantity: int
    ) -> Json:
        sender, receiver = self.portfolios[source], self.portfolios[destination]
        position = sender.positions[instrument]
        moved = quantity if position * quantity > 0 and abs(position) >= abs(quantity) else 0
        margins = {
            "source_margin": self._compute_margin([sender], instrument, -moved),
            "destination_margin": self._compute_margin([receiver], instrument, moved),
        }
        if not moved:
            return {"status": "insufficient_position", **margins}
        if any(margin["excess"] < 0 for margin in margins.values()):
            return {"status": "insufficient_margin", **margins}
        sender.append_lot(instrument, -moved, self.prices[instrument], None)
        receiver.append_lot(instrument, moved, self.prices[instrument], None)
        return {"status": "applied", **margins}
