"""What the margin service answers. Amounts are integers in the currency's minor unit."""

from dataclasses import dataclass
from typing import Literal

Status = Literal["applied", "insufficient_margin", "insufficient_position", "duplicate_trade"]
"""Whether a write took effect. Only `applied` changes anything."""


@dataclass(frozen=True, slots=True)
class Margin:
    """A portfolio is covered if `excess`, its collateral minus its requirement, is not negative."""

    requirement: int
    collateral: int
    excess: int


@dataclass(frozen=True, slots=True)
class Lot:
    instrument: int
    quantity: int
    price: int
    trade_id: int | None


@dataclass(frozen=True, slots=True)
class Reply:
    """`sequence` is the request's position in the total order."""

    sequence: int
    price_version: int
    work_result: int


@dataclass(frozen=True, slots=True)
class MarginReply(Reply):
    margin: Margin


@dataclass(frozen=True, slots=True)
class OrderReply(MarginReply):
    would_pass: bool


@dataclass(frozen=True, slots=True)
class WriteReply(MarginReply):
    """With `insufficient_margin`, `margin` is what the change would have led to."""

    status: Status


@dataclass(frozen=True, slots=True)
class TransferReply(Reply):
    status: Status
    source_margin: Margin
    destination_margin: Margin


@dataclass(frozen=True, slots=True)
class OpenReply(Reply):
    owner: int


@dataclass(frozen=True, slots=True)
class PositionsReply(Reply):
    """`lots` is one page of the portfolio's `lot_count` lots."""

    owner: int
    collateral: int
    lot_count: int
    lots: list[Lot]
