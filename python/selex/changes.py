"""The changes of a client's own objects, each confirmed by f + 1 replicas."""

import json
from dataclasses import dataclass
from typing import Any

from selex import errors

_ERROR_TYPES: dict[str, type[Exception]] = {
    "unauthorized": errors.UnauthorizedError,
    "discarded": errors.HistoryDiscardedError,
    "timeout": TimeoutError,
}


@dataclass(frozen=True)
class Change:
    """One request's effect. `change` is the service's description, as plain JSON values."""

    sequence: int
    time_us: int
    change: Any


@dataclass(frozen=True)
class ChangeBatch:
    """Consecutive changes. The next batch starts at `next_sequence`."""

    changes: list[Change]
    next_sequence: int


def decode_batch(outcome: str) -> ChangeBatch:
    fields = json.loads(outcome)
    if "error" in fields:
        raise _ERROR_TYPES.get(fields["error"], errors.SelexError)(fields["message"])
    return ChangeBatch([Change(**change) for change in fields["changes"]], fields["next_sequence"])
