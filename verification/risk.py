"""The margin calculation of docs/margin.md, for a book in US dollars.

Prices are decimals. A value is an exact integer, of which a dollar has `VALUES_PER_DOLLAR`.
"""

import itertools
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from decimal import Decimal
from typing import Any

Json = dict[str, Any]
# Each has an instrument and a quantity.
Positions = Iterable[tuple[str, int]]

# A millionth of a cent, times a basis point, times the concentration charge.
VALUES_PER_DOLLAR = 10**13
VALUES_PER_CENT = VALUES_PER_DOLLAR // 100
BASIS_POINTS = 10_000
SCENARIO_COUNT = 16


def round_down(value: int) -> int:
    return value - value % VALUES_PER_CENT


def round_up(value: int) -> int:
    return -round_down(-value)


def format_amount(value: int) -> str:
    return f"{Decimal(value // VALUES_PER_CENT).scaleb(-2):f}"


def format_price(price: Decimal) -> str:
    """Returns at least the currency's two decimals."""
    whole, _, fraction = f"{price:f}".partition(".")
    return f"{whole}.{fraction.rstrip('0').ljust(2, '0')}"


@dataclass
class RiskClass:
    shocks_bp: list[int]
    offset_group: str | None
    price_band_bp: int | None


@dataclass
class Instrument:
    price: Decimal
    multiplier: int
    price_floor: Decimal
    risk_class: str

    def compute_value(self, price: Decimal | None = None) -> int:
        """Returns what one contract is worth at `price`, or else at the market price."""
        return int((self.price if price is None else price) * self.multiplier * VALUES_PER_DOLLAR)

    def compute_base(self) -> int:
        return self.compute_value(max(abs(self.price), self.price_floor))


@dataclass(frozen=True)
class Order:
    instrument: str
    quantity: int
    price: Decimal
    is_from_house: bool
    expiry: int = field(compare=False)
    running_expiry: int = field(compare=False)
    remaining_quantity: int = field(compare=False)


@dataclass
class Balance:
    """All that a portfolio's margin depends on. Its profit is its positions' value less `cost`."""

    positions: Counter[str] = field(default_factory=Counter)
    collateral: int = 0
    cost: int = 0
    pending_credit: int = 0
    orders: dict[str, Order] = field(default_factory=dict)

    def copy(self) -> "Balance":
        return replace(self, positions=self.positions.copy(), orders=dict(self.orders))


@dataclass(frozen=True)
class Valuation:
    """A margin before rounding."""

    collateral: int
    profit: int
    requirement: int
    reserved: int
    pending_credit: int

    def compute_exact_excess(self) -> int:
        return self.collateral + self.profit - self.requirement - self.reserved

    def compute_excess(self) -> int:
        equity = self.collateral + round_down(self.profit)
        return equity - round_up(self.requirement + self.reserved)

    def compute_withdrawable(self) -> int:
        return max(0, self.compute_excess() - max(0, round_down(self.profit)))

    def to_json(self) -> Json:
        amounts = {
            "requirement": round_up(self.requirement),
            "collateral": self.collateral,
            "excess": self.compute_excess(),
            "unrealized_profit": self.profit,
            "equity": self.collateral + self.profit,
            "reserved": round_up(self.requirement + self.reserved) - round_up(self.requirement),
            "withdrawable": self.compute_withdrawable(),
            "pending_credit": self.pending_credit,
        }
        return {name: format_amount(value) for name, value in amounts.items()}


@dataclass(frozen=True)
class RiskArrays:
    number: int
    tail_count: int
    # In cents per long contract.
    profits: dict[str, list[int]]

    def __deepcopy__(self, memo: object) -> "RiskArrays":
        return self

    def compute_tail_loss(self, positions: Positions, orders: Positions) -> int:
        """An order counts in the scenarios in which it loses."""
        rows = [[q * it for it in self.profits[name]] for name, q in positions if q]
        rows += [[min(0, q * it) for it in self.profits[name]] for name, q in orders]
        worst = sorted(map(sum, zip(*rows, strict=True)))[: self.tail_count]
        return max(0, -(sum(worst) * VALUES_PER_CENT // self.tail_count))


@dataclass
class Market:
    instruments: dict[str, Instrument]
    risk_classes: dict[str, RiskClass]
    logic_version: int = 1
    arrays: RiskArrays | None = None
    expired: set[str] = field(default_factory=set)

    def get_used_arrays(self) -> RiskArrays | None:
        return self.arrays if self.logic_version >= 3 else None

    def _select_positions(self, positions: Positions, has_array: bool) -> Positions:
        names = arrays.profits if (arrays := self.get_used_arrays()) else {}
        live = (it for it in positions if it[0] not in self.expired)
        return [it for it in live if (it[0] in names) == has_array]

    def compute_requirement(self, positions: Positions) -> int:
        return self._compute_class_loss(positions) + self._compute_tail_loss(positions, [])

    def _compute_tail_loss(self, positions: Positions, orders: Positions) -> int:
        selected = (self._select_positions(it, has_array=True) for it in (positions, orders))
        return arrays.compute_tail_loss(*selected) if (arrays := self.get_used_arrays()) else 0

    def _compute_class_loss(self, positions: Positions) -> int:
        losses: dict[tuple[str, str], list[int]] = {}
        for name, quantity in self._select_positions(positions, has_array=False):
            instrument = self.instruments[name]
            risk_class = self.risk_classes[instrument.risk_class]
            group = risk_class.offset_group
            key = ("group", group) if group else ("class", instrument.risk_class)
            exposure = quantity * instrument.compute_base() // BASIS_POINTS
            group_losses = losses.setdefault(key, [0] * SCENARIO_COUNT)
            for scenario, shock in enumerate(risk_class.shocks_bp):
                group_losses[scenario] -= exposure * shock
        worst = [max(0, *group_losses) for group_losses in losses.values()]
        return sum(worst) + (max(worst, default=0) // 10 if self.logic_version >= 2 else 0)

    def compute_profit(self, balance: Balance) -> int:
        values = (
            self.instruments[name].compute_value() * q for name, q in balance.positions.items()
        )
        return sum(values) - balance.cost

    def compute_gain(self, instrument: str, quantity: int, price: Decimal) -> int:
        """Returns by how much a trade is better than one at the market price."""
        listed = self.instruments[instrument]
        return quantity * (listed.compute_value() - listed.compute_value(price))

    def value_balance(self, balance: Balance) -> Valuation:
        """Tries every combination of whole fills. No partial fill needs more than all of them."""
        orders = [order for order in balance.orders.values() if order.remaining_quantity]
        orders = [order for order in orders if order.instrument not in self.expired]
        fills = [(order.instrument, order.remaining_quantity) for order in orders]
        requirements = [
            self._compute_class_loss([*balance.positions.items(), *combination])
            for count in range(len(fills) + 1)
            for combination in itertools.combinations(fills, count)
        ]
        gains = (self.compute_gain(it.instrument, it.remaining_quantity, it.price) for it in orders)
        reserved = max(requirements) - requirements[0] + sum(max(0, -gain) for gain in gains)
        tail_loss = self._compute_tail_loss(balance.positions.items(), [])
        if fills:
            reserved += self._compute_tail_loss(balance.positions.items(), fills) - tail_loss
        requirement, profit = requirements[0] + tail_loss, self.compute_profit(balance)
        return Valuation(balance.collateral, profit, requirement, reserved, balance.pending_credit)
