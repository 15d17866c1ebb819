"""A serial model of the margin service, written from docs/margin.md and not from its source.

It leaves out what a short run cannot reach: netting, the end of retention, and the limits.
"""

import copy
from dataclasses import dataclass, field, replace
from decimal import Decimal
from fractions import Fraction

from book import FIRM, FIRM_IDS, HOUSE, RESTRICTED_FIRM, Lot, Portfolio, Trade, generate_book
from risk import (
    BASIS_POINTS,
    SCENARIO_COUNT,
    VALUES_PER_DOLLAR,
    Balance,
    Json,
    Order,
    RiskClass,
    Valuation,
    format_amount,
    format_price,
    round_down,
)

PORTFOLIO_PARAMETERS = ("portfolio", "source", "destination", "buyer", "seller", "counterparty")
RETAINED_SETTLEMENT_COUNT = 8
TRADE_STATUS_PRECEDENCE = (
    "expired",
    "outside_band",
    "reduce_only",
    "insufficient_margin",
    "applied",
)


class RejectedError(Exception):
    """The request gets an error in place of a reply."""


@dataclass
class Booking:
    """One portfolio's side of a trade, before it is committed."""

    portfolio: Portfolio
    lot: Lot
    balance: Balance
    status: str


@dataclass
class Settlement:
    identifier: int = 0
    price_version: int = 0
    is_open: bool = False
    reported_amounts: dict[str, int] = field(default_factory=dict)


def has_required_role(client: str, operation: Json) -> bool:
    """Covers the operations that the traffic sends as a firm."""
    match operation["operation"]:
        case "book_trade" | "book_legs":
            is_trade_source = client in (FIRM, RESTRICTED_FIRM)
            return client == HOUSE or (is_trade_source and not operation.get("confirm"))
        case "adjust_collateral":
            return client == HOUSE or Decimal(operation["amount"]) < 0
    return True


def list_portfolio_names(operation: Json) -> list[str]:
    """Returns them in the order of the reply's margins."""
    return [operation[name] for name in PORTFOLIO_PARAMETERS if name in operation]


class Model:
    def __init__(self, seed: int) -> None:
        self.market, self.portfolios = generate_book(seed)
        self.settlements = [Settlement()]
        self.price_version = 0
        self.time = 0
        self.running_time = 0
        self.client = HOUSE

    @property
    def is_house(self) -> bool:
        return self.client == HOUSE

    @property
    def is_reduce_only(self) -> bool:
        return self.client == RESTRICTED_FIRM

    def execute_operation(self, operation: Json, client: str, time: int) -> Json:
        """Returns the reply without `sequence`, `time`, `operation` and `work_result`."""
        self.time, self.client = time, client
        parameters = dict(operation)
        execute = getattr(self, f"_{parameters.pop('operation')}")
        names = self.portfolios.keys() & list_portfolio_names(operation)
        lot_counts = {name: len(self.portfolios[name].lots) for name in names}
        try:
            if not has_required_role(client, operation):
                raise RejectedError
            for name, value in parameters.items():
                if name in PORTFOLIO_PARAMETERS and execute != self._open_portfolio:
                    parameters[name] = self._load_portfolio(value)
                elif name in ("price", "price_floor", "amount"):
                    parameters[name] = Decimal(value)
            body: Json = execute(**parameters)
        except RejectedError:
            return {"code": "rejected"}
        if body.get("status") == "applied":
            for name in list_portfolio_names(operation):
                portfolio = self.portfolios[name]
                portfolio.has_newly_settled_credit = False
                self._close_expired_positions(portfolio, lot_counts.get(name, 0))
                portfolio.stored_unreported_amount = portfolio.unreported_amount
        versions = {"price_version": self.price_version, "logic_version": self.market.logic_version}
        arrays = self.market.get_used_arrays()
        if arrays and (list_portfolio_names(operation) or "portfolios" in operation):
            versions["risk_array_version"] = arrays.number
        return versions | body

    def is_rejected(self, operation: Json, client: str, time: int) -> bool:
        """Executes `operation` on a copy of the state that it names."""
        model, names = copy.copy(self), self.portfolios.keys() & list_portfolio_names(operation)
        model.portfolios = {name: copy.deepcopy(self.portfolios[name]) for name in names}
        model.market = copy.deepcopy(self.market)
        model.settlements = [replace(it, reported_amounts={}) for it in self.settlements]
        return "code" in model.execute_operation(operation, client, time)

    def upgrade_release(self, old_release: str) -> None:
        """The trades of release 0.2 follow the rules for imported ones."""
        for portfolio in self.portfolios.values():
            for trade in portfolio.trades.values():
                if not trade.is_old:
                    trade.is_old, trade.has_unknown_credit = True, trade.kind == "imported"
                if old_release == "0.2":
                    trade.kind = "imported"

    def _load_portfolio(self, name: str) -> Portfolio:
        portfolio = self.portfolios.get(name)
        if not portfolio or not (self.is_house or portfolio.owner == FIRM_IDS[self.client]):
            raise RejectedError
        balance = portfolio.balance
        balance.orders = {
            key: legs
            for key, legs in balance.orders.items()
            if legs[0].expiry > self.time or legs[0].running_expiry > self.running_time
        }
        return portfolio

    def _open_portfolio(self, portfolio: str) -> Json:
        if portfolio in self.portfolios:
            raise RejectedError
        self.portfolios[portfolio] = Portfolio(portfolio, FIRM_IDS[self.client])
        return {"owner": FIRM_IDS[self.client]}

    def _format_margin(self, balance: Balance) -> Json:
        return self.market.value_balance(balance).to_json()

    def _create_reply(self, status: str, **balances: Balance) -> Json:
        return {"status": status} | {name: self._format_margin(it) for name, it in balances.items()}

    # Reads

    def _get_margin(self, portfolio: Portfolio) -> Json:
        margin = self._format_margin(portfolio.balance)
        return {"portfolio": portfolio.name, "owner": portfolio.owner, "margin": margin}

    def _get_group_margin(self, portfolios: list[str]) -> Json:
        total = Balance()
        for name in portfolios:
            balance = self._load_portfolio(name).balance
            total.positions.update(balance.positions)
            total.collateral += balance.collateral
            total.cost += balance.cost
            total.pending_credit += balance.pending_credit
            total.orders |= {f"{name} {key}": order for key, order in balance.orders.items()}
        return {"margin": self._format_margin(total)}

    def _get_positions(self, portfolio: Portfolio, offset: int, limit: int) -> Json:
        live_lots = [lot for lot in portfolio.lots if lot.instrument not in self.market.expired]
        lots = live_lots[offset : offset + limit]
        return {
            "owner": portfolio.owner,
            "collateral": format_amount(portfolio.balance.collateral),
            "lot_count": len(live_lots),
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

    def _is_past_trading(self, lot: Lot) -> bool:
        is_late = self.time >= self.market.trading_ends.get(lot.instrument, self.time + 1)
        return lot.instrument in self.market.expired or (is_late and not self.is_house)

    def _close_expired_positions(self, portfolio: Portfolio, earlier_lot_count: int) -> None:
        """Follows an applied write."""
        new_lots, expired = portfolio.lots[earlier_lot_count:], self.market.expired
        if portfolio.has_new_settlement or any(lot.instrument in expired for lot in new_lots):
            for name in expired:
                lot = self._create_lot(name, -portfolio.balance.positions[name])
                self._add_lot(portfolio.balance, lot, credit=0)
        portfolio.has_new_settlement = False

    def _add_lot(self, balance: Balance, lot: Lot, credit: int) -> None:
        value = self.market.instruments[lot.instrument].compute_value(lot.price)
        balance.positions[lot.instrument] += lot.quantity
        balance.cost += lot.quantity * value + credit
        balance.pending_credit += credit

    def _compute_credit(self, lot: Lot) -> int:
        return max(0, self.market.compute_gain(lot.instrument, lot.quantity, lot.price))

    def _prepare_booking(
        self,
        portfolio: Portfolio,
        lot: Lot,
        order_id: str | None = None,
        confirm: bool = False,
        allow_deficit: bool = False,
    ) -> Booking:
        status, balance = self._decide_lots(portfolio, [lot], order_id, confirm, allow_deficit)
        return Booking(portfolio, lot, balance, status)

    def _decide_lots(
        self,
        portfolio: Portfolio,
        lots: list[Lot],
        order_id: str | None = None,
        confirm: bool = False,
        allow_deficit: bool = False,
    ) -> tuple[str, Balance]:
        """Returns the status of booking all `lots`, and the balance after them."""
        balance, positions = portfolio.balance.copy(), portfolio.balance.positions
        for lot in lots:
            self._add_lot(balance, lot, self._compute_credit(lot))
        is_reserved = order_id is not None and self._fill_order(balance, order_id, lots)
        if any(map(self._is_past_trading, lots)):
            return "expired", balance
        if not confirm and not all(self._is_within_band(it.instrument, it.price) for it in lots):
            return "outside_band", balance
        before, after = map(self.market.value_balance, (portfolio.balance, balance))
        if self.is_reduce_only and not _is_risk_lowered(before, after, is_reserved):
            return "reduce_only", balance
        is_reducing = all(_is_part_of(-it.quantity, positions[it.instrument]) for it in lots)
        is_passed = (
            is_reserved
            or allow_deficit
            or after.compute_excess() >= 0
            or after.compute_exact_excess() > before.compute_exact_excess()
            or (self.is_house and is_reducing)
        )
        return "applied" if is_passed else "insufficient_margin", balance

    def _commit_bookings(self, bookings: dict[str, Booking]) -> Json:
        """Each key names the side's margin in the reply."""
        sides = bookings.values()
        repeats = {_classify_repeat(it.portfolio, it.lot) for it in sides}
        if repeats != {None}:
            status = str(repeats.pop()) if len(repeats) == 1 else "conflict"
            return self._create_reply(
                status, **{name: it.portfolio.balance for name, it in bookings.items()}
            )
        statuses = {it.status for it in sides}
        status = next(filter(statuses.__contains__, TRADE_STATUS_PRECEDENCE))
        for booking, other in zip(sides, reversed(sides), strict=True):
            if status == "applied":
                booking.portfolio.balance = booking.balance
                counterparty = None if other is booking else other.portfolio
                credit = self._compute_credit(booking.lot)
                record_lot(booking.portfolio, booking.lot, credit, counterparty)
        return self._create_reply(status, **{name: it.balance for name, it in bookings.items()})

    def _book_trade(
        self,
        portfolio: Portfolio,
        trade_id: str,
        instrument: str,
        quantity: int,
        price: Decimal,
        order_id: str | None = None,
        confirm: bool = False,
    ) -> Json:
        lot = Lot(instrument, quantity, price, trade_id)
        booking = self._prepare_booking(portfolio, lot, order_id, confirm)
        return self._commit_bookings({"margin": booking})

    def _clear_trade(
        self,
        buyer: Portfolio,
        seller: Portfolio,
        trade_id: str,
        instrument: str,
        quantity: int,
        price: Decimal,
        buyer_order_id: str | None = None,
        seller_order_id: str | None = None,
        confirm: bool = False,
        allow_deficit: bool = False,
    ) -> Json:
        purchase, sale = (Lot(instrument, it, price, trade_id) for it in (quantity, -quantity))
        return self._commit_bookings(
            {
                "buyer_margin": self._prepare_booking(
                    buyer, purchase, buyer_order_id, confirm, allow_deficit
                ),
                "seller_margin": self._prepare_booking(
                    seller, sale, seller_order_id, confirm, allow_deficit
                ),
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
        confirm: bool = False,
    ) -> Json:
        """A `quantity` of 0 cancels."""
        status = classify_amendment(portfolio, counterparty, trade_id, quantity, price)
        if status == "applied":
            instrument = portfolio.trades[trade_id].lot.instrument
            if quantity and not confirm and not self._is_within_band(instrument, price):
                status = "outside_band"
            elif any(_is_credit_unknown(it, trade_id) for it in (portfolio, counterparty) if it):
                raise RejectedError
            else:
                self._replace_trade(portfolio, counterparty, trade_id, quantity, price)
                if counterparty:
                    self._replace_trade(counterparty, portfolio, trade_id, -quantity, price)
        return self._create_amendment_reply(status, portfolio, counterparty)

    def _create_amendment_reply(
        self, status: str, portfolio: Portfolio, counterparty: Portfolio | None
    ) -> Json:
        other_margin = self._format_margin(counterparty.balance) if counterparty else None
        reply = self._create_reply(status, margin=portfolio.balance)
        return reply | {"counterparty_margin": other_margin}

    def _replace_trade(
        self,
        portfolio: Portfolio,
        counterparty: Portfolio | None,
        trade_id: str,
        quantity: int,
        price: Decimal,
    ) -> None:
        trade, old_credit = portfolio.trades[trade_id], portfolio.credits.pop(trade_id, 0)
        old = trade.lot
        old.trade_id, trade.is_cancelled = None, True
        portfolio.lots.append(reversal := replace(old, quantity=-old.quantity))
        self._add_lot(portfolio.balance, reversal, -old_credit)
        if not quantity:
            return
        lot = Lot(old.instrument, quantity, price, trade_id)
        credit = self._compute_credit(lot)
        if quantity * old.quantity > 0:
            instrument = self.market.instruments[old.instrument]
            improvement = quantity * instrument.compute_value(old.price - price)
            credit = max(0, min(credit, old_credit // old.quantity * quantity + improvement))
        self._add_lot(portfolio.balance, lot, credit)
        record_lot(portfolio, lot, credit, None if trade.kind == "booked" else counterparty)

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
        return self._reserve_lots(
            portfolio, order_id, [Lot(instrument, quantity, price)], duration_ms
        )

    def _reserve_lots(
        self, portfolio: Portfolio, order_id: str, lots: list[Lot], duration_ms: int
    ) -> Json:
        expiries = [it + duration_ms * 1000 for it in (self.time, self.running_time)]
        legs = tuple(
            Order(
                it.instrument,
                it.quantity,
                it.price,
                self.is_house,
                expiries[0],
                expiries[1],
                it.quantity,
            )
            for it in lots
        )
        if existing := portfolio.balance.orders.get(order_id):
            status = "unchanged" if existing == legs else "conflict"
            reply = self._create_reply(status, margin=portfolio.balance)
            return reply | {"expiry": existing[0].expiry}
        balance = portfolio.balance.copy()
        balance.orders[order_id] = legs
        before, after = map(self.market.value_balance, (portfolio.balance, balance))
        if any(map(self._is_past_trading, lots)):
            return self._create_reply("expired", margin=balance) | {"expiry": None}
        if self.is_reduce_only and (
            after.reserved > before.reserved or not self._lowers_requirement(portfolio, lots)
        ):
            return self._create_reply("reduce_only", margin=balance) | {"expiry": None}
        if after.compute_excess() < 0 and after.reserved > before.reserved:
            return self._create_reply("insufficient_margin", margin=balance) | {"expiry": None}
        portfolio.balance = balance
        return self._create_reply("applied", margin=balance) | {"expiry": expiries[0]}

    def _lowers_requirement(self, portfolio: Portfolio, lots: list[Lot]) -> bool:
        """Tries the fill of `lots` both before and after the fills of all open orders."""
        positions, orders = list(portfolio.balance.positions.items()), portfolio.balance.orders
        fills = [(it.instrument, it.remaining_quantity) for legs in orders.values() for it in legs]
        compute_requirement = self.market.compute_requirement
        return all(
            compute_requirement(base + [(lot.instrument, lot.quantity) for lot in lots])
            < compute_requirement(base)
            for base in (positions, positions + fills)
        )

    def _release_margin(self, portfolio: Portfolio, order_id: str) -> Json:
        legs = portfolio.balance.orders.get(order_id)
        if not legs or not legs[0].remaining_quantity:
            return self._create_reply("unchanged", margin=portfolio.balance)
        if legs[0].is_from_house and not self.is_house:
            raise RejectedError
        del portfolio.balance.orders[order_id]
        return self._create_reply("applied", margin=portfolio.balance)

    def _fill_order(self, balance: Balance, order_id: str, lots: list[Lot]) -> bool:
        """Deducts the lots from the order. Returns whether the order covers all of them."""
        legs = balance.orders.get(order_id, ())
        if len(legs) != len(lots) or (legs[0].is_from_house and not self.is_house):
            return False
        pairs = list(zip(legs, lots, strict=True))
        share = Fraction(lots[0].quantity, legs[0].quantity)
        if share < 0 or any(
            leg.instrument != lot.instrument or share * leg.quantity != lot.quantity
            for leg, lot in pairs
        ):
            return False
        is_within = _is_part_of(lots[0].quantity, legs[0].remaining_quantity)
        balance.orders[order_id] = tuple(
            replace(leg, remaining_quantity=is_within * (leg.remaining_quantity - lot.quantity))
            for leg, lot in pairs
        )
        return is_within and all(lot.quantity * (leg.price - lot.price) >= 0 for leg, lot in pairs)

    # Collateral and defaults

    def _adjust_collateral(self, portfolio: Portfolio, amount: Decimal) -> Json:
        balance, value = portfolio.balance.copy(), int(amount * VALUES_PER_DOLLAR)
        balance.collateral += value
        if value < 0 and self.is_reduce_only:
            return self._create_reply("reduce_only", margin=balance)
        if -value > self.market.value_balance(portfolio.balance).compute_withdrawable():
            return self._create_reply("insufficient_margin", margin=balance)
        portfolio.balance = balance
        return self._create_reply("applied", margin=balance)

    def _close_out(self, portfolio: Portfolio, destination: Portfolio) -> Json:
        self._move_positions(portfolio, destination)
        balances = {"margin": portfolio.balance, "destination_margin": destination.balance}
        return self._create_reply("applied", **balances)

    def _port_portfolio(self, source: Portfolio, destination: Portfolio) -> Json:
        self._move_positions(source, destination)
        moved, balance = source.balance, destination.balance
        balance.collateral += moved.collateral
        balance.cost += moved.cost
        balance.pending_credit += moved.pending_credit
        source.balance, source.credits = Balance(orders=moved.orders), {}
        balances = {"source_margin": source.balance, "destination_margin": balance}
        return self._create_reply("applied", **balances)

    def _move_positions(self, source: Portfolio, destination: Portfolio) -> None:
        for instrument in self.market.instruments:
            if quantity := source.balance.positions[instrument]:
                destination.lots.append(lot := self._create_lot(instrument, quantity))
                self._add_lot(destination.balance, lot, credit=0)
                self._add_lot(source.balance, replace(lot, quantity=-quantity), credit=0)
        orders = source.balance.orders.items()
        source.balance.orders = {key: it for key, it in orders if not it[0].remaining_quantity}
        source.lots = []
        for trade in source.trades.values():
            trade.is_moved = True

    # Settlement

    def _settle_balance(self, portfolio: Portfolio) -> int:
        """Returns what the collateral gains."""
        balance = portfolio.balance
        amount = round_down(self.market.compute_profit(balance) + balance.pending_credit)
        balance.collateral += amount
        balance.cost += amount - balance.pending_credit
        balance.pending_credit, portfolio.credits = 0, {}
        return amount

    def _settle_portfolio(self, portfolio: Portfolio) -> Json:
        pending_credit = portfolio.balance.pending_credit
        amount = self._settle_balance(portfolio)
        status = "applied" if amount or pending_credit else "unchanged"
        reply = self._create_reply(status, margin=portfolio.balance)
        return reply | {"portfolio": portfolio.name, "amount": format_amount(amount)}

    def _start_settlement(self, settlement_id: int | None = None) -> Json:
        latest = self.settlements[-1]
        if settlement_id is None:
            settlement_id = latest.identifier if latest.is_open else latest.identifier + 1
        is_started = settlement_id == latest.identifier + 1 and not latest.is_open
        if is_started:
            self.settlements.append(Settlement(settlement_id, self.price_version, is_open=True))
            for portfolio in self.portfolios.values():
                portfolio.has_newly_settled_credit |= bool(portfolio.balance.pending_credit)
                portfolio.has_new_settlement = True
                portfolio.unreported_amount += self._settle_balance(portfolio)
        return _create_settlement_reply(self._get_settlement(settlement_id), is_started)

    def _report_settlement(self, portfolio: Portfolio, settlement_id: int) -> Json:
        settlement, name = self._get_settlement(settlement_id), portfolio.name
        has_changes = portfolio.has_newly_settled_credit or bool(
            portfolio.unreported_amount or portfolio.stored_unreported_amount
        )
        has_changes |= any(portfolio.balance.positions[it] for it in self.market.expired)
        has_changes &= name not in settlement.reported_amounts
        if is_applied := has_changes and settlement is self.settlements[-1]:
            settlement.reported_amounts[name] = portfolio.unreported_amount
            portfolio.unreported_amount = 0
        return _create_settlement_reply(settlement, is_applied) | {
            "portfolio": name,
            "amount": format_amount(settlement.reported_amounts.get(name, 0)),
            "margin": self._format_margin(portfolio.balance),
        }

    def _finish_settlement(self, settlement_id: int) -> Json:
        settlement = self._get_settlement(settlement_id)
        reply = _create_settlement_reply(settlement, settlement.is_open)
        settlement.is_open = False
        return reply

    def _get_settlement(self, settlement_id: int) -> Settlement:
        if settlement_id not in range(1, len(self.settlements))[-RETAINED_SETTLEMENT_COUNT:]:
            raise RejectedError
        return self.settlements[settlement_id]

    # Market data

    def _update_prices(self, prices: list[Json], confirm: bool) -> Json:
        updates = {update["instrument"]: Decimal(update["price"]) for update in prices}
        if any(updates[it["instrument"]] != Decimal(it["price"]) for it in prices):
            raise RejectedError
        final_names = self.market.expired & updates.keys()
        if any(updates[name] != self.market.instruments[name].price for name in final_names):
            raise RejectedError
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
        classes = self.market.risk_classes
        old = classes[risk_class]
        if (old.price_band_bp and price_band_bp is None) or (old.offset_group and not offset_group):
            raise RejectedError
        scenario_counts = {
            name: _count_scenarios(it.shocks_bp)
            for name, it in classes.items()
            if offset_group and it.offset_group == offset_group
        }
        other_counts = [count for name, count in scenario_counts.items() if name != risk_class]
        if other_counts and (
            max(other_counts) > len(shocks_bp)
            or _count_scenarios(shocks_bp) > max(scenario_counts.values())
        ):
            raise RejectedError
        shocks = shocks_bp + [0] * (SCENARIO_COUNT - len(shocks_bp))
        classes[risk_class] = RiskClass(shocks, offset_group, price_band_bp or None)
        return self._change_market()

    def _change_market(self) -> Json:
        self.price_version += 1
        return {"status": "applied"}


def _is_part_of(quantity: int, position: int) -> bool:
    return quantity * position > 0 and abs(quantity) <= abs(position)


def _is_risk_lowered(before: Valuation, after: Valuation, is_reserved: bool) -> bool:
    """`is_reserved` means that the firm reserved the order under the role `reduce_only`."""
    return after.requirement < before.requirement and (
        is_reserved or after.requirement + after.reserved < before.requirement + before.reserved
    )


def _count_scenarios(shocks_bp: list[int]) -> int:
    """Returns the length of `shocks_bp` without its trailing zeros."""
    return max(index + 1 for index, shock in enumerate(shocks_bp) if shock)


def _create_settlement_reply(settlement: Settlement, is_applied: bool) -> Json:
    return {
        "status": "applied" if is_applied else "unchanged",
        "settlement_id": settlement.identifier,
        "price_version": settlement.price_version,
    }


def record_lot(portfolio: Portfolio, lot: Lot, credit: int, counterparty: Portfolio | None) -> None:
    portfolio.lots.append(lot)
    if lot.trade_id:
        trade = Trade(lot, "cleared", counterparty.name) if counterparty else Trade(lot, "booked")
        portfolio.trades[lot.trade_id], portfolio.credits[lot.trade_id] = trade, credit


def _is_credit_unknown(portfolio: Portfolio, trade_id: str) -> bool:
    """Returns whether the trade may have a part of a pending credit that no open lot records."""
    trades = portfolio.trades
    recorded_credit = sum(
        credit
        for name, credit in portfolio.credits.items()
        if not trades[name].is_old and not trades[name].is_moved
    )
    return (
        trades[trade_id].has_unknown_credit and portfolio.balance.pending_credit > recorded_credit
    )


def _classify_repeat(portfolio: Portfolio, lot: Lot) -> str | None:
    if not (trade := portfolio.trades.get(lot.trade_id or "")):
        return None
    if replace(trade.lot, trade_id=lot.trade_id) != lot:
        return "conflict"
    return "cancelled_trade" if trade.is_cancelled else "duplicate_trade"


def classify_amendment(
    portfolio: Portfolio,
    counterparty: Portfolio | None,
    trade_id: str,
    quantity: int,
    price: Decimal,
) -> str:
    """Returns the status of a correction, or of a cancellation if `quantity` is 0."""
    sides = [portfolio, counterparty] if counterparty else [portfolio]
    if any(trade_id not in side.trades for side in sides):
        return "unknown_trade"
    trade, other = portfolio.trades[trade_id], sides[-1].trades[trade_id]
    opposite_lot = replace(trade.lot, quantity=-trade.lot.quantity)
    if counterparty and (other.lot != opposite_lot or other.is_cancelled != trade.is_cancelled):
        return "conflict"
    if trade.is_cancelled:
        return "cancelled_trade" if quantity else "unchanged"
    if trade.kind == "cleared" and not counterparty:
        raise RejectedError
    if (trade.lot.quantity, trade.lot.price) == (quantity, price):
        return "unchanged"
    if trade.is_moved or other.is_moved or (trade.kind == "imported" and not counterparty):
        raise RejectedError
    is_pair = (trade.counterparty, other.counterparty) == (sides[-1].name, portfolio.name)
    is_match = trade.kind == other.kind and (trade.kind != "cleared" or is_pair)
    return "applied" if is_match else "conflict"
