"""The operations of the margin service. A positive quantity is long or a purchase."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from typing import Generic, TypeVar

from selex import replies
from selex.replies import Name

Number = int | Decimal | str | float
"""An exact price or amount. A `float` may have at most 15 significant digits."""

ReplyT = TypeVar("ReplyT", bound=replies.Reply, covariant=True)


class Operation(Generic[ReplyT]):
    """An operation whose reply is a `ReplyT`."""


@dataclass(frozen=True, kw_only=True)
class GetMargin(Operation[replies.PortfolioMarginReply]):
    """Returns a portfolio's requirement, equity and excess."""

    portfolio: Name


@dataclass(frozen=True, kw_only=True)
class CheckOrder(Operation[replies.OrderReply]):
    """Returns the margin as if the order filled, and whether `BookTrade` would pass it.

    `price` defaults to the market price.
    """

    portfolio: Name
    instrument: Name
    quantity: int
    price: Number | None = None


@dataclass(frozen=True, kw_only=True)
class BookTrade(Operation[replies.BookingReply]):
    """For a trade source or the clearing house: books a trade with a party outside the book.

    It passes once per `trade_id`, if the portfolio stays covered or its excess improves. `order_id`
    names the reservation that it fills. With `confirm`, the clearing house accepts a price outside
    the band.
    """

    portfolio: Name
    trade_id: Name
    instrument: Name
    quantity: int
    price: Number
    order_id: Name | None = None
    confirm: bool = False


@dataclass(frozen=True, kw_only=True)
class AdjustCollateral(Operation[replies.CollateralReply]):
    """Withdraws a negative amount. The clearing house deposits a positive one.

    In a book with a currency, `amount` needs a decimal point, as in `Decimal("500.00")`.
    """

    portfolio: Name
    amount: Number


@dataclass(frozen=True, kw_only=True)
class TransferPosition(Operation[replies.TransferReply]):
    """Moves part of the source's net position, at the market price."""

    source: Name
    destination: Name
    instrument: Name
    quantity: int


@dataclass(frozen=True, kw_only=True)
class GetGroupMargin(Operation[replies.MarginReply]):
    """Returns the netted margin of 2 to 16 portfolios."""

    portfolios: Sequence[Name]


@dataclass(frozen=True, kw_only=True)
class PriceUpdate:
    instrument: Name
    price: Number


@dataclass(frozen=True, kw_only=True)
class UpdatePrices(Operation[replies.PricesReply]):
    """Sets all of `prices` or none. `confirm` accepts prices outside their risk class's band."""

    prices: Sequence[PriceUpdate]
    confirm: bool = False


@dataclass(frozen=True, kw_only=True)
class OpenPortfolio(Operation[replies.OpenReply]):
    """Creates an empty portfolio. `owner` is a registered client, by default the caller."""

    portfolio: Name
    owner: Name | None = None


@dataclass(frozen=True, kw_only=True)
class GetPositions(Operation[replies.PositionsReply]):
    """Lists up to `limit` lots from index `offset`, oldest first."""

    portfolio: Name
    offset: int = 0
    limit: int = 100


@dataclass(frozen=True, kw_only=True)
class GetTrade(Operation[replies.TradeReply]):
    """Returns a trade whose identifier is still retained."""

    portfolio: Name
    trade_id: Name


@dataclass(frozen=True, kw_only=True)
class ReserveMargin(Operation[replies.ReservationReply]):
    """Reserves an order's margin, so that a trade with its `order_id` passes until it expires.

    `price` is the worst at which the order may fill, and defaults to the market price.
    """

    portfolio: Name
    order_id: Name
    instrument: Name
    quantity: int
    price: Number | None = None
    duration_ms: int = 60_000


@dataclass(frozen=True, kw_only=True)
class ReleaseMargin(Operation[replies.WriteReply]):
    """Ends a reservation."""

    portfolio: Name
    order_id: Name


@dataclass(frozen=True, kw_only=True)
class GetInstrument(Operation[replies.InstrumentReply]):
    """Returns an instrument's price and terms."""

    instrument: Name


@dataclass(frozen=True, kw_only=True)
class GetMarket(Operation[replies.MarketReply]):
    """Returns the book's currency, its scenarios and the time of its last price update."""


@dataclass(frozen=True, kw_only=True)
class ClearTrade(Operation[replies.ClearingReply]):
    """For the clearing house: books a trade in both portfolios or in neither.

    `confirm` accepts a price outside the band. `allow_deficit` books it whatever the margin.
    """

    buyer: Name
    seller: Name
    trade_id: Name
    instrument: Name
    quantity: int
    price: Number
    buyer_order_id: Name | None = None
    seller_order_id: Name | None = None
    confirm: bool = False
    allow_deficit: bool = False


@dataclass(frozen=True, kw_only=True)
class CancelTrade(Operation[replies.AmendmentReply]):
    """For the clearing house: reverses a trade. A cleared one needs its `counterparty`."""

    portfolio: Name
    trade_id: Name
    counterparty: Name | None = None


@dataclass(frozen=True, kw_only=True)
class CorrectTrade(Operation[replies.AmendmentReply]):
    """For the clearing house: replaces a trade's price and `portfolio`'s quantity.

    `confirm` accepts a price outside the band.
    """

    portfolio: Name
    trade_id: Name
    quantity: int
    price: Number
    counterparty: Name | None = None
    confirm: bool = False


@dataclass(frozen=True, kw_only=True)
class ListInstrument(Operation[replies.StatusReply]):
    """For the clearing house: adds an instrument. `currency` is required if the book has one.

    `expiry` is the last day, in UTC, on which firms may trade it.
    """

    instrument: Name
    type: str
    price: Number
    multiplier: Number
    risk_class: Name
    currency: str | None = None
    price_floor: Number | None = None
    expiry: date | str | None = None


@dataclass(frozen=True, kw_only=True)
class SetPriceFloor(Operation[replies.StatusReply]):
    """For the clearing house: changes the least price to which shocks apply."""

    instrument: Name
    price_floor: Number


@dataclass(frozen=True, kw_only=True)
class SetScenarios(Operation[replies.StatusReply]):
    """For the clearing house: adds a risk class, or replaces all its parameters.

    `offset_group` and `price_band_bp` are required if the class has one. A band of 0 removes it.
    """

    risk_class: Name
    shocks_bp: Sequence[int]
    offset_group: Name | None = None
    price_band_bp: int | None = None


@dataclass(frozen=True, kw_only=True)
class PortPortfolio(Operation[replies.TransferReply]):
    """For the clearing house: moves all positions, collateral and unsettled profit."""

    source: Name
    destination: Name


@dataclass(frozen=True, kw_only=True)
class CloseOut(Operation[replies.CloseOutReply]):
    """For the clearing house: moves all positions to `destination` at market prices."""

    portfolio: Name
    destination: Name


@dataclass(frozen=True, kw_only=True)
class SettlePortfolio(Operation[replies.SettlementReply]):
    """For the clearing house: moves the profit or loss into the collateral."""

    portfolio: Name


@dataclass(frozen=True, kw_only=True)
class StartSettlement(Operation[replies.SettlementStatusReply]):
    """For the clearing house: settles all portfolios at the current prices.

    `settlement_id` defaults to the open settlement, or to 1 before the first.
    """

    settlement_id: int | None = None


@dataclass(frozen=True, kw_only=True)
class ReportSettlement(Operation[replies.SettlementReportReply]):
    """For the clearing house: returns a portfolio's amount in the latest settlement."""

    portfolio: Name
    settlement_id: int


@dataclass(frozen=True, kw_only=True)
class FinishSettlement(Operation[replies.SettlementStatusReply]):
    """For the clearing house: ends a settlement, after all portfolios are reported.

    `confirm` states that they are, which frees the space of the settlement's prices.
    """

    settlement_id: int
    confirm: bool = False


@dataclass(frozen=True, kw_only=True)
class ExpireInstruments(Operation[replies.PricesReply]):
    """For the clearing house: sets final prices, which ends positions and trading.

    `confirm` accepts prices outside their band, and instruments before their expiry date.
    """

    prices: Sequence[PriceUpdate]
    confirm: bool = False


@dataclass(frozen=True, kw_only=True)
class ListPortfolios(Operation[replies.PortfoliosReply]):
    """Returns one page of an owner's portfolios. `Client.list_portfolios` returns all.

    `owner` defaults to the caller, unless that is the clearing house.
    """

    owner: Name | None = None
    cursor: int = 0
    limit: int = 1000


@dataclass(frozen=True, kw_only=True)
class Leg:
    """`price` is required, except in `CheckTrades`, where it defaults to the market price."""

    instrument: Name
    quantity: int
    price: Number | None = None


@dataclass(frozen=True, kw_only=True)
class CheckTrades(Operation[replies.OrderReply]):
    """Returns the margin as if up to 1,000 trades filled, and whether they would pass together."""

    portfolio: Name
    trades: Sequence[Leg]


@dataclass(frozen=True, kw_only=True)
class BookLegs(Operation[replies.BookingReply]):
    """Like `BookTrade`, for all of up to 12 legs or none."""

    portfolio: Name
    trade_id: Name
    legs: Sequence[Leg]
    order_id: Name | None = None
    confirm: bool = False


@dataclass(frozen=True, kw_only=True)
class ReserveLegs(Operation[replies.ReservationReply]):
    """Like `ReserveMargin`, for legs that fill only together and in their ratio."""

    portfolio: Name
    order_id: Name
    legs: Sequence[Leg]
    duration_ms: int = 60_000


@dataclass(frozen=True, kw_only=True)
class ClearLegs(Operation[replies.ClearingReply]):
    """Like `ClearTrade`, for all of up to 12 legs or none. The quantities are the buyer's."""

    buyer: Name
    seller: Name
    trade_id: Name
    legs: Sequence[Leg]
    buyer_order_id: Name | None = None
    seller_order_id: Name | None = None
    confirm: bool = False
    allow_deficit: bool = False


@dataclass(frozen=True, kw_only=True)
class CorrectLegs(Operation[replies.AmendmentReply]):
    """Like `CorrectTrade`. `legs` must have the trade's instruments, in their order."""

    portfolio: Name
    trade_id: Name
    legs: Sequence[Leg]
    counterparty: Name | None = None
    confirm: bool = False
