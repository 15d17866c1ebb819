"""Converts between this package's types and the JSON of the native part."""

import json
import operator
from collections.abc import Sequence
from typing import Any

from selex import operations, replies

_OPERATION_TYPES: dict[str, tuple[type[operations.Operation[Any]], type[replies.Reply]]] = {
    "get_margin": (operations.GetMargin, replies.MarginReply),
    "check_order": (operations.CheckOrder, replies.OrderReply),
    "book_trade": (operations.BookTrade, replies.WriteReply),
    "adjust_collateral": (operations.AdjustCollateral, replies.WriteReply),
    "transfer_position": (operations.TransferPosition, replies.TransferReply),
    "get_group_margin": (operations.GetGroupMargin, replies.MarginReply),
    "update_prices": (operations.UpdatePrices, replies.Reply),
    "open_portfolio": (operations.OpenPortfolio, replies.OpenReply),
    "get_positions": (operations.GetPositions, replies.PositionsReply),
}
_OPERATION_NAMES = {types[0]: name for name, types in _OPERATION_TYPES.items()}


def _convert_value(value: Any) -> object:
    if isinstance(value, operations.PriceUpdate):
        return vars(value)
    # `operator.index` accepts other integer types, such as NumPy's.
    return list(value) if isinstance(value, Sequence) else operator.index(value)


_ENCODER = json.JSONEncoder(default=_convert_value)
_DECODER = json.JSONDecoder()


def encode_operation(operation: operations.Operation[Any]) -> str:
    name = _OPERATION_NAMES.get(type(operation))
    if name is None:
        raise TypeError(f"expected an operation such as selex.GetMargin, got {operation!r}")
    return _ENCODER.encode({"operation": name, **vars(operation)})


def parse_outcome(outcome: str) -> dict[str, Any]:
    # The native part writes no whitespace, so this skips the regular expressions of `json.loads`.
    fields: dict[str, Any] = _DECODER.raw_decode(outcome)[0]
    return fields


def decode_reply(fields: dict[str, Any]) -> replies.Reply:
    _, reply_type = _OPERATION_TYPES[fields.pop("operation")]
    for name, value in fields.items():
        if name.endswith("margin"):
            fields[name] = replies.Margin(**value)
        elif name == "lots":
            fields[name] = [replies.Lot(**lot) for lot in value]
    return reply_type(**fields)
