"""The operations of the margin service. A positive quantity is long or a purchase."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

from selex.replies import (
    MarginReply,
    OpenReply,
    OrderReply,
    PositionsReply,
    Reply,
    TransferReply,
    WriteReply,
)

ReplyT = TypeVar("ReplyT", bound=Reply, covariant=True)


class Operation(Generic[ReplyT]):
    """An operation whose reply is a `ReplyT`."""


@dataclass(frozen=True, kw_only=True)
class GetMargin(Operation[MarginReply]):
    """Returns a portfolio's requirement, collateral and excess."""

    portfolio: int


@dataclass(frozen=True, kw_only=True)
class CheckOrder(Operation[OrderReply]):
    """Returns the margin as if the order filled, and whether it would pass."""

    portfolio: int
    instrument: int
    quantity: int


@dataclass(frozen=True, kw_only=True)
class BookTrade(Operation[WriteReply]):
    """Adds a lot if the portfolio stays covered and has no lot with this `trade_id`."""

    portfolio: int
    trade_id: int
    instrument: int
    quantity: int
    price: int


@dataclass(frozen=True, kw_only=True)
class AdjustCollateral(Operation[WriteReply]):
    """Deposits a positive amount, or withdraws a negative one if the portfolio stays covered."""

    portfolio: int
    amount: int


@dataclass(frozen=True, kw_only=True)
class TransferPosition(Operation[TransferReply]):
    """Moves part of the source's net position, if both portfolios stay covered."""

    source: int
    destination: int
    instrument: int
    quantity: int


@dataclass(frozen=True, kw_only=True)
class GetGroupMargin(Operation[MarginReply]):
    """Returns the netted margin of 2 to 16 portfolios."""

    portfolios: Sequence[int]


@dataclass(frozen=True, kw_only=True)
class PriceUpdate:
    instrument: int
    price: int


@dataclass(frozen=True, kw_only=True)
class UpdatePrices(Operation[Reply]):
    """Sets prices and increments the price version."""

    prices: Sequence[PriceUpdate]


@dataclass(frozen=True, kw_only=True)
class OpenPortfolio(Operation[OpenReply]):
    """Creates an empty portfolio. `owner` is a client identifier and defaults to the caller's."""

    portfolio: int
    owner: int | None = None


@dataclass(frozen=True, kw_only=True)
class GetPositions(Operation[PositionsReply]):
    """Lists up to `limit` lots from index `offset`, oldest first."""

    portfolio: int
    offset: int = 0
    limit: int = 100
