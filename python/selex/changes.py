"""The changes of a client's own objects, each confirmed by f + 1 replicas."""

import json
from dataclasses import dataclass
from typing import Any

from selex import errors

_ERROR_TYPES: dict[str, type[Exception]] = {
    "unauthorized": errors.UnauthorizedError,
    "foreign_position": errors.ForeignPositionError,
    "discarded": errors.HistoryDiscardedError,
    "timeout": TimeoutError,
}


@dataclass(frozen=True)
class Change:
    """One request's effect. `change` is the service's description, as plain JSON values."""

    sequence: int
    time_us: int
    change: Any
    next_position: str


@dataclass(frozen=True)
class ChangeBatch:
    """Consecutive changes. The next batch starts at `next_position`, with `next_sequence`."""

    changes: list[Change]
    next_sequence: int
    next_position: str


def select_position(from_sequence: int | None, from_position: str | None) -> str | None:
    if from_sequence is None:
        return from_position
    if from_position is not None:
        raise ValueError("pass from_position or from_sequence, not both")
    return str(from_sequence)


def decode_batch(outcome: str) -> ChangeBatch:
    fields = json.loads(outcome)
    if "error" in fields:
        raise _ERROR_TYPES.get(fields["error"], errors.SelexError)(fields["message"])
    changes = [Change(**change) for change in fields.pop("changes")]
    return ChangeBatch(changes, **fields)
