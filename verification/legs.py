"""Extends the model by trades of several legs, what-if margins, listings and expiry.

A leg is stored as a trade of its own, under the trade's identifier and the leg's index.
"""

from collections import Counter
from dataclasses import replace
from decimal import Decimal

from book import Lot, Portfolio
from model import (
    TRADE_STATUS_PRECEDENCE,
    Model,
    RejectedError,
    classify_amendment,
    record_lot,
)
from risk import Instrument, Json, format_price


def list_leg_keys(portfolio: Portfolio, trade_id: str) -> list[str]:
    return [key for key in portfolio.trades if key.startswith(f"{trade_id}#")]


class FullModel(Model):
    def _create_lots(self, legs: list[Json], sign: int = 1) -> list[Lot]:
        if any(leg["instrument"] not in self.market.instruments for leg in legs):
            raise RejectedError
        prices = (Decimal(leg["price"]) if "price" in leg else None for leg in legs)
        return [
            self._create_lot(leg["instrument"], sign * leg["quantity"], price)
            for leg, price in zip(legs, prices, strict=True)
        ]

    def _check_trades(self, portfolio: Portfolio, trades: list[Json]) -> Json:
        status, balance = self._decide_lots(portfolio, self._create_lots(trades))
        reason = {} if status == "applied" else {"reason": status}
        return {"would_pass": not reason, "margin": self._format_margin(balance)} | reason

    def _book_legs(
        self, portfolio: Portfolio, trade_id: str, legs: list[Json], confirm: bool = False
    ) -> Json:
        sides = {"margin": (portfolio, self._create_lots(legs))}
        return self._book_sides(sides, trade_id, confirm, allow_deficit=False)

    def _clear_legs(
        self,
        buyer: Portfolio,
        seller: Portfolio,
        trade_id: str,
        legs: list[Json],
        confirm: bool = False,
        allow_deficit: bool = False,
    ) -> Json:
        sides = {
            "buyer_margin": (buyer, self._create_lots(legs)),
            "seller_margin": (seller, self._create_lots(legs, -1)),
        }
        return self._book_sides(sides, trade_id, confirm, allow_deficit)

    def _book_sides(
        self,
        sides: dict[str, tuple[Portfolio, list[Lot]]],
        trade_id: str,
        confirm: bool,
        allow_deficit: bool,
    ) -> Json:
        repeats = Counter(_classify_repeat(*side, trade_id) for side in sides.values())
        if set(repeats) != {None}:
            status = str(next(iter(repeats))) if len(repeats) == 1 else "conflict"
            return self._create_reply(status, **{key: it[0].balance for key, it in sides.items()})
        decisions = {
            key: self._decide_lots(*side, confirm=confirm, allow_deficit=allow_deficit)
            for key, side in sides.items()
        }
        status = min((it[0] for it in decisions.values()), key=TRADE_STATUS_PRECEDENCE.index)
        for key, (portfolio, lots) in sides.items() if status == "applied" else ():
            portfolio.balance = decisions[key][1]
            other = next((it for it, _ in sides.values() if it is not portfolio), None)
            for index, lot in enumerate(lots):
                lot.trade_id = f"{trade_id}#{index}"
                record_lot(portfolio, lot, self._compute_credit(lot), other)
                lot.trade_id = trade_id
        return self._create_reply(status, **{key: it[1] for key, it in decisions.items()})

    def _get_trade(self, portfolio: Portfolio, trade_id: str) -> Json:
        keys = list_leg_keys(portfolio, trade_id)
        reply = super()._get_trade(portfolio, keys[0] if keys else trade_id)
        if len(keys) > 1:
            lots = (portfolio.trades[key].lot for key in keys)
            reply["trade"]["legs"] = [
                {
                    "instrument": it.instrument,
                    "quantity": it.quantity,
                    "price": format_price(it.price),
                }
                for it in lots
            ]
        return reply

    def _cancel_trade(
        self, portfolio: Portfolio, trade_id: str, counterparty: Portfolio | None = None
    ) -> Json:
        if not (keys := list_leg_keys(portfolio, trade_id)):
            return super()._cancel_trade(portfolio, trade_id, counterparty)
        lots = [replace(portfolio.trades[key].lot, quantity=0) for key in keys]
        return self._amend_legs(portfolio, trade_id, lots, counterparty, confirm=True)

    def _correct_legs(
        self,
        portfolio: Portfolio,
        trade_id: str,
        legs: list[Json],
        counterparty: Portfolio | None = None,
        confirm: bool = False,
    ) -> Json:
        return self._amend_legs(portfolio, trade_id, self._create_lots(legs), counterparty, confirm)

    def _amend_legs(
        self,
        portfolio: Portfolio,
        trade_id: str,
        lots: list[Lot],
        counterparty: Portfolio | None,
        confirm: bool,
    ) -> Json:
        """`lots` have the trade's instruments. Quantities of 0 cancel."""
        legs = {f"{trade_id}#{index}": lot for index, lot in enumerate(lots)}
        statuses = [
            classify_amendment(portfolio, counterparty, key, lot.quantity, lot.price)
            for key, lot in legs.items()
        ]
        status = "applied" if "applied" in statuses else statuses[0]
        is_within_band = all(self._is_within_band(it.instrument, it.price) for it in lots)
        if status == "applied" and not confirm and not is_within_band:
            status = "outside_band"
        for side, other, sign in ((portfolio, counterparty, 1), (counterparty, portfolio, -1)):
            if side and status == "applied":
                start = len(side.lots)
                for key, lot in legs.items():
                    self._replace_trade(side, other, key, sign * lot.quantity, lot.price)
                # All reversals precede the new lots.
                side.lots[start:] = sorted(side.lots[start:], key=lambda it: bool(it.trade_id))
                for lot in side.lots[start + len(lots) :]:
                    lot.trade_id = trade_id
        return self._create_amendment_reply(status, portfolio, counterparty)

    def _list_instrument(
        self,
        instrument: str,
        price: Decimal,
        multiplier: int,
        price_floor: Decimal,
        risk_class: str,
        **_unstored: str,
    ) -> Json:
        """A repeat has the same terms."""
        if instrument in self.market.instruments:
            return {"status": "unchanged"}
        self.market.instruments[instrument] = Instrument(price, multiplier, price_floor, risk_class)
        return self._change_market()

    def _expire_instruments(self, prices: list[Json], confirm: bool) -> Json:
        names = {update["instrument"] for update in prices}
        if not names <= self.market.instruments.keys():
            raise RejectedError
        is_repeat, price_version = names <= self.market.expired, self.price_version
        reply = self._update_prices(prices, confirm)
        if is_repeat:
            self.price_version = price_version
            return {"status": "unchanged"}
        if reply["status"] == "applied":
            self.market.expired |= names
        return reply


def _classify_repeat(portfolio: Portfolio, lots: list[Lot], trade_id: str) -> str | None:
    if not (trades := [portfolio.trades[key] for key in list_leg_keys(portfolio, trade_id)]):
        return None
    if [replace(it.lot, trade_id=None) for it in trades] != lots:
        return "conflict"
    return "cancelled_trade" if trades[0].is_cancelled else "duplicate_trade"
