"""Random operations, which often meet earlier trades and orders in a few hot portfolios."""

import random
from collections import deque

from book import (
    CONTRACTS,
    FIRM,
    HOUSE,
    IMPORTED_TRADE_ID,
    LARGE_PORTFOLIO_COUNT,
    OFFSET_GROUPS,
    OPTIONS,
    OTHER_FIRM,
    OTHER_PORTFOLIO,
    PORTFOLIO_COUNT,
    RESTRICTED_FIRM,
    RESTRICTED_PORTFOLIO,
    generate_price,
    generate_shocks,
    get_portfolio_name,
)
from risk import Json

HOT_PORTFOLIO_COUNT = 6
RECENT_COUNT = 20
# The probability per operation that a trade of any age is added to the recent trades.
OLD_TRADE_SHARE = 0.15
TRADE_OPERATIONS = ("book_trade", "clear_trade")

# The weight, the client, the operation's name and its parameters.
Choice = tuple[float, str, str, Json]


class OperationGenerator:
    def __init__(self, generator: random.Random, hot_share: float = 0) -> None:
        """`hot_share` is the extra share of operations whose first portfolio has index 0."""
        self.generator = generator
        self.hot_share = hot_share
        self.all_trades: list[Json] = []
        self.trades: deque[Json] = deque(maxlen=RECENT_COUNT)
        self.orders: deque[Json] = deque(maxlen=RECENT_COUNT)
        self.opened_count = 0
        self.settlement_id = 1
        self.has_risk_arrays = False
        self.leg_orders: deque[Json] = deque(maxlen=RECENT_COUNT)
        self.leg_trades: deque[Json] = deque(maxlen=RECENT_COUNT)

    def observe_reply(self, reply: Json) -> None:
        self.settlement_id = max(self.settlement_id, reply.get("settlement_id", 0))
        self.has_risk_arrays |= "risk_array_version" in reply

    def generate_operation(self) -> tuple[str, Json]:
        """Returns the name of a client that has the role for the operation, and the operation."""
        generator = self.generator
        if self.all_trades and generator.random() < OLD_TRADE_SHARE:
            self.trades.append(generator.choice(self.all_trades))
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
        shocks = generate_shocks(generator, generator.choice([16, generator.randint(2, 16)]))
        group = self._choose_option("offset_group", "INDEXES", "INDEXES", "OTHER")
        group |= self._choose_option("price_band_bp", 0, 200, 900)
        update = {name: trade[name] for name in ("instrument", "price")}
        second_update = update | {"price": self._generate_price(trade["instrument"])}
        confirm = self._choose_option("confirm", True)
        unopened = {"portfolio": f"NEW-{self.opened_count}"}
        restricted = {"portfolio": RESTRICTED_PORTFOLIO}
        listing = {"limit": 10_000} | self._choose_option("owner", FIRM, OTHER_FIRM)
        anyone = generator.choice([FIRM, FIRM, HOUSE])
        choices: list[Choice] = [
            (8, anyone, "get_margin", portfolio),
            (0.5, anyone, "get_margin", {"portfolio": "UNKNOWN"}),
            (8, anyone, "check_order", portfolio | generator.choice([position, terms])),
            (3, anyone, "get_group_margin", {"portfolios": [first, second, third]}),
            (20, anyone, "book_trade", trade),
            (2, anyone, "book_trade", trade | {"confirm": True}),
            (0.5, OTHER_FIRM, "book_trade", trade | {"portfolio": OTHER_PORTFOLIO}),
            (0.5, OTHER_FIRM, "check_order", terms | {"portfolio": OTHER_PORTFOLIO}),
            (1, RESTRICTED_FIRM, "book_trade", trade | restricted),
            (0.5, RESTRICTED_FIRM, "check_order", terms | restricted),
            (4, RESTRICTED_FIRM, "reserve_margin", restricted | order_id | terms | duration),
            (0.3, RESTRICTED_FIRM, "adjust_collateral", restricted | {"amount": f"-{amount}"}),
            (0.5, FIRM, "open_portfolio", unopened),
            (0.1, OTHER_FIRM, "open_portfolio", unopened),
            (0.3, generator.choice([anyone, OTHER_FIRM]), "list_portfolios", listing),
            (1.5, HOUSE, "adjust_collateral", unopened | {"amount": amount}),
            (0.3, FIRM, "adjust_collateral", portfolio | {"amount": amount}),
            (
                16,
                HOUSE,
                "clear_trade",
                sides | terms | confirm | {"quantity": abs(trade["quantity"])},
            ),
            (8, anyone, "reserve_margin", portfolio | order_id | terms | duration),
            (2, anyone, "release_margin", portfolio | order_id),
            (6, anyone, "adjust_collateral", portfolio | {"amount": f"-{amount}"}),
            (6, HOUSE, "adjust_collateral", portfolio | {"amount": amount}),
            (10, anyone, "transfer_position", pair | position),
            (3, HOUSE, "settle_portfolio", portfolio),
            (0.5, HOUSE, "close_out", portfolio | {"destination": second}),
            (0.5, HOUSE, "port_portfolio", pair),
            (2, "prices", "update_prices", {"prices": [update], "confirm": trade["quantity"] > 0}),
            (0.2, "prices", "update_prices", {"prices": [update, second_update], "confirm": True}),
            (0.6, HOUSE, "set_scenarios", {"risk_class": risk_class, "shocks_bp": shocks} | group),
            (
                0.2,
                HOUSE,
                "set_price_floor",
                {"instrument": "CLK7", "price_floor": f"0.{len(shocks)}"},
            ),
            *self._list_settlement_choices(portfolio),
            *self._list_trade_choices(anyone),
            *self._list_order_choices(anyone),
            *(self._list_leg_choices(anyone, sides, terms) if self.has_risk_arrays else []),
        ]
        [(_, client, name, parameters)] = generator.choices(choices, [it[0] for it in choices])
        operation = parameters | {"operation": name}
        if name in TRADE_OPERATIONS:
            self.trades.append(operation)
            self.all_trades.append(operation)
        elif name in ("book_legs", "clear_legs"):
            self.leg_trades.append(operation)
        elif name == "reserve_legs":
            self.leg_orders.append(operation)
        elif name == "reserve_margin":
            self.orders.append(operation)
        elif name == "open_portfolio":
            self.opened_count += generator.choice([0, 1, 1])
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
        indexes = self.generator.sample(range(count), 3)
        if self.generator.random() < self.hot_share:
            indexes = [0, *self.generator.sample(range(1, count), 2)]
        return [get_portfolio_name(index) for index in indexes]

    def _generate_price(self, instrument: str) -> str:
        """An option has the prices of its underlying."""
        return f"{generate_price(self.generator, instrument.partition('-')[0]):f}"

    def _generate_leg(self, instrument: str) -> Json:
        quantity = self.generator.choice([-1, 1]) * self.generator.randint(1, 40)
        price = self._generate_price(instrument)
        return {"instrument": instrument, "quantity": quantity, "price": price}

    def _list_leg_choices(self, anyone: str, sides: Json, terms: Json) -> list[Choice]:
        """Returns choices with several legs, options, expiry or a deficit."""
        generator, option = self.generator, self.generator.choice(OPTIONS)
        names = generator.sample([*CONTRACTS, option], generator.randint(1, 4))
        legs, portfolio = list(map(self._generate_leg, names)), {"portfolio": sides["buyer"]}
        confirm, allowance = self._choose_option("confirm", True), {"allow_deficit": True}
        trade = {"trade_id": f"L{sides['trade_id']}", "legs": legs}
        unpriced = [{key: it[key] for key in ("instrument", "quantity")} for it in legs]
        listing: Json = {"instrument": option, "type": "call", "currency": "USD", "price": "60.25"}
        listing |= {"multiplier": 5, "price_floor": "30", "risk_class": "EQUITY"}
        listing["expiry"] = "2020-01-17" if option == OPTIONS[-1] else "2100-01-15"
        order = {"order_id": f"O-{generator.randrange(3)}", "legs": legs, "duration_ms": 3000}
        expiring = generator.choice(["ZFH7", *OPTIONS[:2]])
        final_price = {"instrument": expiring, "price": generator.choice(["61.25", "107.25"])}
        choices: list[Choice] = [
            (6, anyone, "check_trades", portfolio | {"trades": generator.choice([legs, unpriced])}),
            (8, anyone, "book_legs", portfolio | trade),
            (12, HOUSE, "clear_legs", sides | trade | confirm),
            (2, HOUSE, "clear_legs", sides | trade | allowance),
            (2, HOUSE, "clear_trade", sides | terms | allowance | {"quantity": 90}),
            (5, HOUSE, "list_instrument", listing),
            (8, anyone, "reserve_legs", portfolio | order),
            *self._list_leg_order_choices(anyone, sides | trade),
            (1, HOUSE, "expire_instruments", {"prices": [final_price], "confirm": bool(confirm)}),
        ]
        if not self.leg_trades:
            return choices
        old = generator.choice(self.leg_trades)
        booked = {"portfolio": old.get("portfolio") or old["buyer"], "trade_id": old["trade_id"]}
        amended = booked | ({"counterparty": old["seller"]} if "seller" in old else {})
        new_legs = [
            generator.choice([it, self._generate_leg(it["instrument"])]) for it in old["legs"]
        ]
        return [
            *choices,
            (4, HOUSE, old["operation"], old | {"legs": new_legs}),
            (3, anyone, "get_trade", booked),
            (3, HOUSE, "cancel_trade", amended),
            (6, HOUSE, "correct_legs", amended | {"legs": new_legs} | confirm),
        ]

    def _list_leg_order_choices(self, anyone: str, trade: Json) -> list[Choice]:
        """Returns choices that repeat, release or fill a recent order with legs."""
        if not self.leg_orders:
            return []
        order = self.generator.choice(self.leg_orders)
        reservation = {name: order[name] for name in ("portfolio", "order_id")}
        # Half of each leg has the order's ratio only if all quantities are even.
        factor = self.generator.choice([0.5, 1, 1, 2])
        legs = [it | {"quantity": int(it["quantity"] * factor) or 1} for it in order["legs"]]
        fill = {"trade_id": trade["trade_id"], "legs": legs}
        seller = trade["buyer"] if trade["seller"] == order["portfolio"] else trade["seller"]
        sides = {"buyer": order["portfolio"], "seller": seller, "buyer_order_id": order["order_id"]}
        return [
            (2, anyone, "reserve_legs", order),
            (1, anyone, "release_margin", reservation),
            (5, anyone, "book_legs", reservation | fill),
            (4, HOUSE, "clear_legs", sides | fill),
        ]

    def _choose_option(self, name: str, *values: object) -> Json:
        """Returns no parameter, or `name` with one of `values`."""
        return self.generator.choice([{}, *({name: value} for value in values)])

    def _list_settlement_choices(self, portfolio: Json) -> list[Choice]:
        latest = self.settlement_id
        identifier = {"settlement_id": latest + self.generator.choice([-1, 1, *[0] * 10])}
        start = {"settlement_id": self.generator.choice([latest, latest + 1, latest + 1])}
        return [
            (0.6, HOUSE, "start_settlement", start),
            (6, HOUSE, "report_settlement", portfolio | identifier),
            (0.4, HOUSE, "finish_settlement", identifier),
        ]

    def _list_trade_choices(self, anyone: str) -> list[Choice]:
        """Returns choices that refer to a recent or an imported trade."""
        if not self.trades:
            return []
        generator = self.generator
        trade = generator.choice(self.trades)
        portfolio = trade.get("portfolio") or trade["buyer"]
        booked = {"portfolio": portfolio, "trade_id": trade["trade_id"]}
        price = generator.choice([trade["price"], self._generate_price(trade["instrument"])])
        terms = {"quantity": trade["quantity"] * generator.choice([1, 1, 2, -1]), "price": price}
        terms |= self._choose_option("confirm", True)

        # The same identifier and opposite terms, in a portfolio that is not the counterparty.
        first, second, *_ = (name for name in self._choose_portfolios() if name != portfolio)
        unrelated = {name: trade[name] for name in ("trade_id", "instrument", "price")}
        opposite = unrelated | {"portfolio": first, "quantity": -trade["quantity"]}
        cleared = unrelated | {"buyer": first, "seller": second, "quantity": abs(trade["quantity"])}
        namesakes = (it for it in self.trades if it["trade_id"] == trade["trade_id"])
        names = [it.get("seller") or it["portfolio"] for it in namesakes]
        counterparties = [name for name in names if name != portfolio] * 4
        sides = booked | self._choose_option("counterparty", *counterparties)

        index = generator.randrange(LARGE_PORTFOLIO_COUNT)
        imported: Json = {"portfolio": get_portfolio_name(index), "trade_id": IMPORTED_TRADE_ID}
        neighbors = (get_portfolio_name(index ^ mask) for mask in (1, 1, 2))
        imported |= self._choose_option("counterparty", *neighbors)
        return [
            (3, HOUSE, trade["operation"], trade | {"price": price}),
            (3, HOUSE, "book_trade", opposite),
            (2, HOUSE, "clear_trade", cleared),
            (3, anyone, "get_trade", booked),
            (5, HOUSE, "cancel_trade", sides),
            (8, HOUSE, "correct_trade", sides | terms),
            (1, HOUSE, "cancel_trade", imported),
            (1, HOUSE, "correct_trade", imported | terms | {"price": "60.25"}),
        ]

    def _list_order_choices(self, anyone: str) -> list[Choice]:
        """Returns choices that refer to a recent order."""
        if not self.orders:
            return []
        generator = self.generator
        order, trade = generator.choice(self.orders), self.generate_trade()
        reservation = {name: order[name] for name in ("portfolio", "order_id")}
        fill = {
            "trade_id": trade["trade_id"],
            "instrument": order["instrument"],
            "quantity": generator.choice([order["quantity"], trade["quantity"]]),
            "price": generator.choice([order["price"], self._generate_price(order["instrument"])]),
        }
        if order["portfolio"] == RESTRICTED_PORTFOLIO:
            anyone = generator.choice([RESTRICTED_FIRM, anyone])
        side, other_side = ("buyer", "seller") if fill["quantity"] > 0 else ("seller", "buyer")
        sides = {
            side: order["portfolio"],
            other_side: next(it for it in self._choose_portfolios() if it != order["portfolio"]),
            f"{side}_order_id": order["order_id"],
        }
        return [
            (6, anyone, "book_trade", reservation | fill),
            (3, HOUSE, "clear_trade", sides | fill | {"quantity": abs(fill["quantity"])}),
            (3, anyone, "reserve_margin", order),
            (2, anyone, "release_margin", reservation),
        ]
