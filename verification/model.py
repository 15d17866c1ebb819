"""A serial model of the margin service, written from docs/margin.md and not from its source.

It leaves out what a short run cannot reach: netting, the end of retention, and the limits.
"""

from dataclasses import dataclass, replace
from decimal import Decimal

from book import OWNER, Lot, Portfolio, Trade, generate_book
from risk import (
    BASIS_POINTS,
    SCENARIO_COUNT,
    VALUES_PER_DOLLAR,
    Balance,
    Json,
    Order,
    RiskClass,
    format_amount,
    format_price,
    round_down,
)

HOUSE = "clearing-house-1"
PORTFOLIO_PARAMETERS = ("portfolio", "source", "destination", "buyer", "seller", "counterparty")


class RejectedError(Exception):
    """The request gets an error in place of a reply."""


@dataclass
class Booking:
    """One portfolio's side of a trade, before it is committed."""

    portfolio: Portfolio
    lot: Lot
    balance: Balance
    status: str


class Model:
    def __init__(self, seed: int) -> None:
        self.market, self.portfolios = generate_book(seed)
        self.price_version = 0
        self.time = 0
        self.is_house = False

    def execute_operation(self, operation: Json, client: str, time: int) -> Json:
        """Returns the reply without `sequence`, `time`, `operation` and `work_result`."""
        self.time, self.is_house = time, client == HOUSE
        parameters = dict(operation)
        execute = getattr(self, f"_{parameters.pop('operation')}")
        try:
            for name, value in parameters.items():
                if name in PORTFOLIO_PARAMETERS:
                    parameters[name] = self._open_portfolio(value)
                elif name in ("price", "price_floor", "amount"):
                    parameters[name] = Decimal(value)
            body: Json = execute(**parameters)
        except RejectedError:
            return {"code": "rejected"}
        versions = {"price_version": self.price_version, "logic_version": self.market.logic_version}
        return body | versions

    def _open_portfolio(self, name: str) -> Portfolio:
        if name not in self.portfolios:
            raise RejectedError
        balance = self.portfolios[name].balance
        balance.orders = {key: it for key, it in balance.orders.items() if it.expiry > self.time}
        return self.portfolios[name]

    def _format_margin(self, balance: Balance) -> Json:
        return self.market.value_balance(balance).to_json()

    def _create_reply(self, status: str, **balances: Balance) -> Json:
        return {"status": status} | {name: self._format_margin(it) for name, it in balances.items()}

    # Reads

    def _get_margin(self, portfolio: Portfolio) -> Json:
        margin = self._format_margin(portfolio.balance)
        return {"portfolio": portfolio.name, "owner": OWNER, "margin": margin}

    def _get_group_margin(self, portfolios: list[str]) -> Json:
        total = Balance()
        for name in portfolios:
            balance = self._open_portfolio(name).balance
            total.positions.update(balance.positions)
            total.collateral += balance.collateral
            total.cost += balance.cost
            total.pending_credit += balance.pending_credit
            total.orders |= {f"{name} {key}": order for key, order in balance.orders.items()}
        return {"margin": self._format_margin(total)}

    def _get_positions(self, portfolio: Portfolio, offset: int, limit: int) -> Json:
        lots = portfolio.lots[offset : offset + limit]
        return {
            "owner": OWNER,
            "collateral": format_amount(portfolio.balance.collateral),
            "lot_count": len(portfolio.lots),
            "lots": [vars(lot) | {"price": format_price(lot.price)} for lot in lots],
        }

    def _get_trade(self, portfolio: Portfolio, trade_id: str) -> Json:
        if not (trade := portfolio.trades.get(trade_id)):
            return {"trade": None}
        terms = {"instrument": trade.lot.instrument, "quantity": trade.lot.quantity}
        price = format_price(trade.lot.price)
        return {"trade": terms | {"price": price, "is_cancelled": trade.is_cancelled}}

    def _check_order(
        self, portfolio: Portfolio, instrument: str, quantity: int, price: Decimal | None = None
    ) -> Json:
        booking = self._prepare_booking(portfolio, self._create_lot(instrument, quantity, price))
        reason = {} if booking.status == "applied" else {"reason": booking.status}
        return {"would_pass": not reason, "margin": self._format_margin(booking.balance)} | reason

    # Trades

    def _create_lot(self, instrument: str, quantity: int, price: Decimal | None = None) -> Lot:
        market_price = self.market.instruments[instrument].price
        return Lot(instrument, quantity, market_price if price is None else price)

    def _add_lot(self, balance: Balance, lot: Lot) -> None:
        credit = self._compute_credit(lot)
        value = self.market.instruments[lot.instrument].compute_value(lot.price)
        balance.positions[lot.instrument] += lot.quantity
        balance.cost += lot.quantity * value + credit
        balance.pending_credit += credit

    def _compute_credit(self, lot: Lot) -> int:
        return max(0, self.market.compute_gain(lot.instrument, lot.quantity, lot.price))

    def _prepare_booking(
        self, portfolio: Portfolio, lot: Lot, order_id: str | None = None
    ) -> Booking:
        balance, position = portfolio.balance.copy(), portfolio.balance.positions[lot.instrument]
        self._add_lot(balance, lot)
        is_reserved = order_id is not None and _fill_order(balance, order_id, lot)
        before, after = map(self.market.value_balance, (portfolio.balance, balance))
        is_passed = (
            is_reserved
            or after.compute_excess() >= 0
            or after.compute_exact_excess() > before.compute_exact_excess()
            or (self.is_house and _is_part_of(-lot.quantity, position))
        )
        return Booking(portfolio, lot, balance, "applied" if is_passed else "insufficient_margin")

    def _commit_bookings(self, bookings: dict[str, Booking]) -> Json:
        """Each key names the side's margin in the reply."""
        sides = bookings.values()
        repeats = {_classify_repeat(it.portfolio, it.lot) for it in sides}
        if repeats != {None}:
            status = str(repeats.pop()) if len(repeats) == 1 else "conflict"
            return self._create_reply(
                status, **{name: it.portfolio.balance for name, it in bookings.items()}
            )
        is_passed = all(it.status == "applied" for it in sides)
        for booking in sides if is_passed else ():
            booking.portfolio.balance = booking.balance
            self._record_lot(booking.portfolio, booking.lot, is_cleared=len(sides) > 1)
        status = "applied" if is_passed else "insufficient_margin"
        return self._create_reply(status, **{name: it.balance for name, it in bookings.items()})

    def _record_lot(self, portfolio: Portfolio, lot: Lot, is_cleared: bool) -> None:
        portfolio.lots.append(lot)
        if lot.trade_id:
            portfolio.trades[lot.trade_id] = Trade(lot, is_cleared, self._compute_credit(lot))

    def _book_trade(
        self,
        portfolio: Portfolio,
        trade_id: str,
        instrument: str,
        quantity: int,
        price: Decimal,
        order_id: str | None = None,
    ) -> Json:
        lot = Lot(instrument, quantity, price, trade_id)
        return self._commit_bookings({"margin": self._prepare_booking(portfolio, lot, order_id)})

    def _clear_trade(
        self,
        buyer: Portfolio,
        seller: Portfolio,
        trade_id: str,
        instrument: str,
        quantity: int,
        price: Decimal,
    ) -> Json:
        sides = {"buyer_margin": (buyer, quantity), "seller_margin": (seller, -quantity)}
        return self._commit_bookings(
            {
                name: self._prepare_booking(portfolio, Lot(instrument, signed, price, trade_id))
                for name, (portfolio, signed) in sides.items()
            }
        )

    def _transfer_position(
        self, source: Portfolio, destination: Portfolio, instrument: str, quantity: int
    ) -> Json:
        if not _is_part_of(quantity, source.balance.positions[instrument]):
            balances = {"source_margin": source.balance, "destination_margin": destination.balance}
            return self._create_reply("insufficient_position", **balances)
        sides = {
            "source_margin": (source, -quantity),
            "destination_margin": (destination, quantity),
        }
        return self._commit_bookings(
            {
                name: self._prepare_booking(portfolio, self._create_lot(instrument, signed))
                for name, (portfolio, signed) in sides.items()
            }
        )

    def _cancel_trade(
        self, portfolio: Portfolio, trade_id: str, counterparty: Portfolio | None = None
    ) -> Json:
        return self._correct_trade(portfolio, trade_id, 0, Decimal(0), counterparty)

    def _correct_trade(
        self,
        portfolio: Portfolio,
        trade_id: str,
        quantity: int,
        price: Decimal,
        counterparty: Portfolio | None = None,
    ) -> Json:
        """A `quantity` of 0 cancels."""
        trade = portfolio.trades.get(trade_id)
        if not trade:
            status = "unknown_trade"
        elif trade.is_cleared != bool(counterparty):
            raise RejectedError
        elif trade.is_cancelled:
            status = "cancelled_trade" if quantity else "unchanged"
        elif (trade.lot.quantity, trade.lot.price) == (quantity, price):
            status = "unchanged"
        else:
            status = "applied"
            self._replace_trade(portfolio, trade_id, quantity, price)
            if counterparty:
                self._replace_trade(counterparty, trade_id, -quantity, price)
        other_margin = self._format_margin(counterparty.balance) if counterparty else None
        reply = self._create_reply(status, margin=portfolio.balance)
        return reply | {"counterparty_margin": other_margin}

    def _replace_trade(
        self, portfolio: Portfolio, trade_id: str, quantity: int, price: Decimal
    ) -> None:
        trade, balance = portfolio.trades[trade_id], portfolio.balance
        old = trade.lot
        value = self.market.instruments[old.instrument].compute_value(old.price)
        balance.positions[old.instrument] -= old.quantity
        balance.cost -= old.quantity * value + trade.credit
        balance.pending_credit -= trade.credit
        old.trade_id, trade.is_cancelled = None, True
        portfolio.lots.append(replace(old, quantity=-old.quantity))
        if quantity:
            lot = Lot(old.instrument, quantity, price, trade_id)
            self._add_lot(balance, lot)
            self._record_lot(portfolio, lot, trade.is_cleared)

    # Reservations

    def _reserve_margin(
        self,
        portfolio: Portfolio,
        order_id: str,
        instrument: str,
        quantity: int,
        price: Decimal,
        duration_ms: int,
    ) -> Json:
        order = Order(instrument, quantity, price, self.time + duration_ms * 1000)
        if existing := portfolio.balance.orders.get(order_id):
            is_same = replace(existing, expiry=order.expiry) == order
            reply = self._create_reply(
                "unchanged" if is_same else "conflict", margin=portfolio.balance
            )
            return reply | {"expiry": existing.expiry}
        balance = portfolio.balance.copy()
        balance.orders[order_id] = order
        before, after = map(self.market.value_balance, (portfolio.balance, balance))
        if after.compute_excess() < 0 and after.reserved > before.reserved:
            return self._create_reply("insufficient_margin", margin=balance) | {"expiry": None}
        portfolio.balance = balance
        return self._create_reply("applied", margin=balance) | {"expiry": order.expiry}

    def _release_margin(self, portfolio: Portfolio, order_id: str) -> Json:
        status = "applied" if portfolio.balance.orders.pop(order_id, None) else "unchanged"
        return self._create_reply(status, margin=portfolio.balance)

    # Collateral and defaults

    def _adjust_collateral(self, portfolio: Portfolio, amount: Decimal) -> Json:
        if amount > 0 and not self.is_house:
            raise RejectedError
        balance, value = portfolio.balance.copy(), int(amount * VALUES_PER_DOLLAR)
        balance.collateral += value
        if -value > self.market.value_balance(portfolio.balance).compute_withdrawable():
            return self._create_reply("insufficient_margin", margin=balance)
        portfolio.balance = balance
        return self._create_reply("applied", margin=balance)

    def _settle_portfolio(self, portfolio: Portfolio) -> Json:
        balance = portfolio.balance
        amount = round_down(self.market.compute_profit(balance) + balance.pending_credit)
        status = "applied" if amount or balance.pending_credit else "unchanged"
        balance.collateral += amount
        balance.cost += amount - balance.pending_credit
        _clear_credit(portfolio)
        reply = self._create_reply(status, margin=balance)
        return reply | {"portfolio": portfolio.name, "amount": format_amount(amount)}

    def _close_out(self, portfolio: Portfolio) -> Json:
        balance = portfolio.balance
        balance.cost = -self.market.compute_profit(balance)
        balance.positions.clear()
        balance.orders, portfolio.lots = {}, []
        return self._create_reply("applied", margin=balance)

    def _port_portfolio(self, source: Portfolio, destination: Portfolio) -> Json:
        moved, balance = source.balance, destination.balance
        for instrument in self.market.instruments:
            if quantity := moved.positions[instrument]:
                destination.lots.append(self._create_lot(instrument, quantity))
        balance.positions.update(moved.positions)
        balance.collateral += moved.collateral
        balance.cost += moved.cost
        balance.pending_credit += moved.pending_credit
        _clear_credit(source)
        source.balance, source.lots = Balance(), []
        balances = {"source_margin": source.balance, "destination_margin": balance}
        return self._create_reply("applied", **balances)

    # Market data

    def _update_prices(self, prices: list[Json], confirm: bool) -> Json:
        updates = {update["instrument"]: Decimal(update["price"]) for update in prices}
        outside_band = [name for name in updates if not self._is_within_band(name, updates[name])]
        if outside_band and not confirm:
            return {"status": "outside_band", "outside_band": outside_band}
        for name, price in updates.items():
            self.market.instruments[name].price = price
        return self._change_market()

    def _is_within_band(self, name: str, price: Decimal) -> bool:
        instrument = self.market.instruments[name]
        band = self.market.risk_classes[instrument.risk_class].price_band_bp
        change = abs(self.market.compute_gain(name, 1, price))
        return band is None or change * BASIS_POINTS <= band * instrument.compute_base()

    def _set_price_floor(self, instrument: str, price_floor: Decimal) -> Json:
        self.market.instruments[instrument].price_floor = price_floor
        return self._change_market()

    def _set_scenarios(
        self,
        risk_class: str,
        shocks_bp: list[int],
        offset_group: str | None = None,
        price_band_bp: int | None = None,
    ) -> Json:
        shocks = shocks_bp + [0] * (SCENARIO_COUNT - len(shocks_bp))
        self.market.risk_classes[risk_class] = RiskClass(shocks, offset_group, price_band_bp)
        return self._change_market()

    def _change_market(self) -> Json:
        self.price_version += 1
        return {"status": "applied"}


def _is_part_of(quantity: int, position: int) -> bool:
    return quantity * position > 0 and abs(quantity) <= abs(position)


def _fill_order(balance: Balance, order_id: str, lot: Lot) -> bool:
    """Deducts the lot from the order. Returns whether the order covers all of it."""
    order = balance.orders.get(order_id)
    if not order or order.instrument != lot.instrument or order.quantity * lot.quantity < 0:
        return False
    if abs(lot.quantity) < abs(order.quantity):
        balance.orders[order_id] = replace(order, quantity=order.quantity - lot.quantity)
    else:
        del balance.orders[order_id]
    return (
        _is_part_of(lot.quantity, order.quantity) and lot.quantity * (order.price - lot.price) >= 0
    )


def _classify_repeat(portfolio: Portfolio, lot: Lot) -> str | None:
    if not (trade := portfolio.trades.get(lot.trade_id or "")):
        return None
    if replace(trade.lot, trade_id=lot.trade_id) != lot:
        return "conflict"
    return "cancelled_trade" if trade.is_cancelled else "duplicate_trade"


def _clear_credit(portfolio: Portfolio) -> None:
    portfolio.balance.pending_credit = 0
    for trade in portfolio.trades.values():
        trade.credit = 0
