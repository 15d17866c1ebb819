"""What the margin service answers. Times are microseconds since the Unix epoch."""

from dataclasses import dataclass, field
from datetime import date
from decimal import Decimal
from typing import Literal

Name = int | str
"""Names a portfolio, instrument, risk class, trade or order. `"7"` is the same name as `7`."""

Amount = int | Decimal
"""An exact price or amount. It is an `int` if it has no decimals, as in a book in minor units."""

Status = Literal[
    "applied",
    "duplicate_trade",
    "unchanged",
    "insufficient_margin",
    "insufficient_position",
    "conflict",
    "cancelled_trade",
    "unknown_trade",
    "reduce_only",
    "portfolio_full",
    "retention_full",
    "outside_band",
    "expired",
]
"""Only `applied` changes anything. With the next two, the write had already taken effect."""


@dataclass(frozen=True, slots=True)
class Margin:
    """A portfolio is covered if `excess`, `equity - requirement - reserved`, is not negative."""

    requirement: Amount
    collateral: Amount
    excess: Amount
    unrealized_profit: Amount
    equity: Amount
    reserved: Amount
    withdrawable: Amount
    pending_credit: Amount


@dataclass(frozen=True, slots=True)
class Lot:
    instrument: Name
    quantity: int
    price: Amount
    trade_id: Name | None


@dataclass(frozen=True, slots=True)
class TradeLeg:
    instrument: Name
    quantity: int
    price: Amount


@dataclass(frozen=True, slots=True)
class Trade:
    """A trade as it stands. With several `legs`, the other terms are those of the first."""

    instrument: Name
    quantity: int
    price: Amount
    is_cancelled: bool
    legs: list[TradeLeg] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class RiskClass:
    risk_class: Name
    shocks_bp: list[int]
    offset_group: Name | None
    price_band_bp: int | None


@dataclass(frozen=True, slots=True)
class Reply:
    """`sequence` is the request's position in the total order, and `time` that of its block.

    `risk_array_version` is the version of the dataset `risk_arrays` that it used, if any.
    """

    sequence: int
    time: int
    logic_version: int
    price_version: int
    work_result: int
    risk_array_version: int | None = field(default=None, kw_only=True)


@dataclass(frozen=True, slots=True)
class StatusReply(Reply):
    status: Status


@dataclass(frozen=True, slots=True)
class PricesReply(StatusReply):
    """`outside_band` has the first instruments whose prices need confirmation."""

    outside_band: list[Name] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class PortfoliosReply(Reply):
    """`next_cursor` is the `cursor` of the next page, or `None` after the last."""

    owner: int
    portfolios: list[Name]
    next_cursor: int | None


@dataclass(frozen=True, slots=True)
class MarginReply(Reply):
    margin: Margin


@dataclass(frozen=True, slots=True)
class PortfolioMarginReply(MarginReply):
    portfolio: Name
    owner: int


@dataclass(frozen=True, slots=True)
class OrderReply(Reply):
    """`reason` is why the order would not pass. `margin` is as in `BookingReply`."""

    margin: Margin | None
    would_pass: bool
    reason: Status | None = None


@dataclass(frozen=True, slots=True)
class WriteReply(MarginReply):
    """With `insufficient_margin` or `reduce_only`, `margin` is what the change would lead to."""

    status: Status


@dataclass(frozen=True, slots=True)
class CollateralReply(StatusReply):
    """Like `WriteReply`, but `margin` is `None` after a deposit if `GetMargin` would fail."""

    margin: Margin | None


@dataclass(frozen=True, slots=True)
class BookingReply(StatusReply):
    """Like `WriteReply`, but `margin` is `None` if an option without a risk array remains."""

    margin: Margin | None


@dataclass(frozen=True, slots=True)
class ReservationReply(WriteReply):
    expiry: int | None


@dataclass(frozen=True, slots=True)
class CloseOutReply(WriteReply):
    destination_margin: Margin | None


@dataclass(frozen=True, slots=True)
class AmendmentReply(WriteReply):
    counterparty_margin: Margin | None


@dataclass(frozen=True, slots=True)
class SettlementReply(WriteReply):
    """`amount` is what the collateral gained, and negative for a loss."""

    portfolio: Name
    amount: Amount


@dataclass(frozen=True, slots=True)
class SettlementStatusReply(StatusReply):
    """`price_version` is that of the settlement's start."""

    settlement_id: int


@dataclass(frozen=True, slots=True)
class SettlementReportReply(SettlementStatusReply):
    """`amount` is what the collateral gained. `margin` is `None` if `GetMargin` would fail."""

    portfolio: Name
    amount: Amount
    margin: Margin | None


@dataclass(frozen=True, slots=True)
class TransferReply(StatusReply):
    source_margin: Margin
    destination_margin: Margin | None
    """`None` after a porting if `GetMargin` would fail."""


@dataclass(frozen=True, slots=True)
class ClearingReply(StatusReply):
    """Each margin is as in `BookingReply`."""

    buyer_margin: Margin | None
    seller_margin: Margin | None


@dataclass(frozen=True, slots=True)
class OpenReply(Reply):
    owner: int


@dataclass(frozen=True, slots=True)
class PositionsReply(Reply):
    """`lots` is one page of the portfolio's `lot_count` lots."""

    owner: int
    collateral: Amount
    lot_count: int
    lots: list[Lot]


@dataclass(frozen=True, slots=True)
class TradeReply(Reply):
    """`trade` is `None` if the identifier is unknown or no longer retained."""

    trade: Trade | None


@dataclass(frozen=True, slots=True)
class InstrumentReply(Reply):
    instrument: Name
    price: Amount
    multiplier: Amount
    price_floor: Amount
    risk_class: Name
    is_option: bool = False
    is_expired: bool = False
    expiry: date | None = None


@dataclass(frozen=True, slots=True)
class MarketReply(Reply):
    """`currency` is `None` if the book counts in minor units."""

    currency: str | None
    instrument_count: int
    price_time: int
    risk_classes: list[RiskClass]
