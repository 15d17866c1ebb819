"""Random operations, which often meet earlier trades and orders in a few hot portfolios."""

import random
from collections import deque

from book import (
    CONTRACTS,
    LARGE_PORTFOLIO_COUNT,
    OFFSET_GROUPS,
    OWNER,
    PORTFOLIO_COUNT,
    generate_price,
    generate_shocks,
    get_portfolio_name,
)
from model import HOUSE
from risk import Json

FIRM = f"firm-{OWNER}"
HOT_PORTFOLIO_COUNT = 6
RECENT_COUNT = 20


class OperationGenerator:
    def __init__(self, generator: random.Random) -> None:
        self.generator = generator
        self.trades: deque[Json] = deque(maxlen=RECENT_COUNT)
        self.orders: deque[Json] = deque(maxlen=RECENT_COUNT)

    def generate_operation(self) -> tuple[str, Json]:
        """Returns the name of a client that has the role for the operation, and the operation."""
        generator = self.generator
        first, second, third = self._choose_portfolios()
        portfolio, pair = {"portfolio": first}, {"source": first, "destination": second}
        trade = self.generate_trade()
        del trade["operation"]
        terms = {name: trade[name] for name in ("instrument", "quantity", "price")}
        position = {name: trade[name] for name in ("instrument", "quantity")}
        sides = {"buyer": first, "seller": second, "trade_id": trade["trade_id"]}
        order_id = {"order_id": f"O-{generator.randrange(3)}"}
        duration = {"duration_ms": generator.choice([200, 3000])}
        amount = f"{generator.randint(0, 900)}.{generator.randint(1, 99):02}"
        risk_class = generator.choice(list(OFFSET_GROUPS))
        shocks = generate_shocks(generator, generator.randint(2, 16))
        group = generator.choice([{}, {"offset_group": "INDEXES", "price_band_bp": 200}])
        update = {name: trade[name] for name in ("instrument", "price")}
        anyone = generator.choice([FIRM, FIRM, HOUSE])
        choices: list[tuple[float, str, str, Json]] = [
            (8, anyone, "get_margin", portfolio),
            (0.5, anyone, "get_margin", {"portfolio": "UNKNOWN"}),
            (8, anyone, "check_order", portfolio | generator.choice([position, terms])),
            (3, anyone, "get_group_margin", {"portfolios": [first, second, third]}),
            (20, anyone, "book_trade", trade),
            (6, HOUSE, "clear_trade", sides | terms | {"quantity": abs(trade["quantity"])}),
            (8, anyone, "reserve_margin", portfolio | order_id | terms | duration),
            (2, anyone, "release_margin", portfolio | order_id),
            (6, anyone, "adjust_collateral", portfolio | {"amount": f"-{amount}"}),
            (6, HOUSE, "adjust_collateral", portfolio | {"amount": amount}),
            (10, anyone, "transfer_position", pair | position),
            (3, HOUSE, "settle_portfolio", portfolio),
            (0.5, HOUSE, "close_out", portfolio),
            (0.5, HOUSE, "port_portfolio", pair),
            (2, "prices", "update_prices", {"prices": [update], "confirm": trade["quantity"] > 0}),
            (0.3, HOUSE, "set_scenarios", {"risk_class": risk_class, "shocks_bp": shocks} | group),
            (
                0.2,
                HOUSE,
                "set_price_floor",
                {"instrument": "CLK7", "price_floor": f"0.{len(shocks)}"},
            ),
            *self._list_followers(anyone),
        ]
        [(_, client, name, parameters)] = generator.choices(choices, [it[0] for it in choices])
        operation = parameters | {"operation": name}
        if name in ("book_trade", "clear_trade"):
            self.trades.append(operation)
        elif name == "reserve_margin":
            self.orders.append(operation)
        return client, operation

    def generate_trade(self) -> Json:
        """Returns a `book_trade` with a new identifier."""
        instrument = self.generator.choice(list(CONTRACTS))
        return {
            "operation": "book_trade",
            "portfolio": self._choose_portfolios()[0],
            "trade_id": f"T-{self.generator.getrandbits(48):x}",
            "instrument": instrument,
            "quantity": self.generator.choice([-1, 1]) * self.generator.randint(1, 60),
            "price": self._generate_price(instrument),
        }

    def _choose_portfolios(self) -> list[str]:
        count = self.generator.choice([HOT_PORTFOLIO_COUNT, LARGE_PORTFOLIO_COUNT, PORTFOLIO_COUNT])
        return [get_portfolio_name(index) for index in self.generator.sample(range(count), 3)]

    def _generate_price(self, instrument: str) -> str:
        return f"{generate_price(self.generator, instrument):f}"

    def _list_followers(self, anyone: str) -> list[tuple[float, str, str, Json]]:
        """Returns choices that refer to a recent trade or order."""
        if not self.trades or not self.orders:
            return []
        trade, order = self.generator.choice(self.trades), self.generator.choice(self.orders)
        booked = {
            "portfolio": trade.get("portfolio") or trade["buyer"],
            "trade_id": trade["trade_id"],
        }
        sides = booked | ({"counterparty": trade["seller"]} if "seller" in trade else {})
        price = self.generator.choice([trade["price"], self._generate_price(trade["instrument"])])
        terms = {
            "quantity": trade["quantity"] * self.generator.choice([1, 1, 2, -1]),
            "price": price,
        }
        fill = {name: order[name] for name in ("portfolio", "order_id", "instrument")} | {
            "quantity": self.generator.choice([order["quantity"], self.generator.randint(1, 60)]),
            "price": self.generator.choice(
                [order["price"], self._generate_price(order["instrument"])]
            ),
        }
        return [
            (3, HOUSE, trade["operation"], trade | {"price": price}),
            (3, anyone, "get_trade", booked),
            (3, HOUSE, "cancel_trade", sides),
            (3, HOUSE, "correct_trade", sides | terms),
            (6, anyone, "book_trade", self.generate_trade() | fill),
            (1, anyone, "reserve_margin", order),
        ]
