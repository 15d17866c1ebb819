"""Converts between this package's types and the JSON of the native part."""

import json
import operator
import re
from collections.abc import Callable, Sequence
from datetime import date
from decimal import Decimal
from typing import Any, get_args

from selex import operations, replies

_OPERATION_NAMES = {
    operation: re.sub("(?<=.)(?=[A-Z])", "_", operation.__name__).lower()
    for operation in operations.Operation.__subclasses__()
}
_REPLY_TYPES: dict[str, type[replies.Reply]] = {
    name: get_args(vars(operation)["__orig_bases__"][0])[0]
    for operation, name in _OPERATION_NAMES.items()
}


def _convert_value(value: Any) -> object:
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, date):
        return value.strftime("%Y-%m-%d")
    if isinstance(value, operations.PriceUpdate | operations.Leg):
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


def _parse_amount(value: int | str) -> replies.Amount:
    return Decimal(value) if isinstance(value, str) else value


def _decode_margin(fields: dict[str, int | str]) -> replies.Margin:
    return replies.Margin(**{name: _parse_amount(value) for name, value in fields.items()})


def _decode_fields(fields: dict[str, Any]) -> dict[str, Any]:
    for name, value in fields.items():
        if value is not None and (decode_field := _FIELD_DECODERS.get(name)):
            fields[name] = decode_field(value)
    return fields


_FIELD_DECODERS: dict[str, Callable[[Any], object]] = {
    **dict.fromkeys(["amount", "collateral", "multiplier", "price", "price_floor"], _parse_amount),
    **{
        f"{prefix}margin": _decode_margin
        for prefix in ["", "source_", "destination_", "buyer_", "seller_", "counterparty_"]
    },
    "lots": lambda lots: [replies.Lot(**_decode_fields(lot)) for lot in lots],
    "legs": lambda legs: [replies.TradeLeg(**_decode_fields(leg)) for leg in legs],
    # The `expiry` of a reservation is a time, and that of an instrument a date.
    "expiry": lambda value: date.fromisoformat(value) if isinstance(value, str) else value,
    "trade": lambda trade: replies.Trade(**_decode_fields(trade)),
    "risk_classes": lambda classes: [replies.RiskClass(**fields) for fields in classes],
}


def decode_reply(fields: dict[str, Any]) -> replies.Reply:
    return _REPLY_TYPES[fields.pop("operation")](**_decode_fields(fields))
