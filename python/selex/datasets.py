"""The versions of datasets."""

import json
from dataclasses import dataclass
from typing import Any

from selex import errors

_ERRORS: dict[str, type[Exception]] = {
    "rejected": errors.RejectedError,
    "unauthorized": errors.UnauthorizedError,
}


@dataclass(frozen=True)
class DatasetVersion:
    """One upload. `digest` is the BLAKE3 hash of its bytes, in hexadecimal."""

    number: int
    digest: str
    byte_count: int


@dataclass(frozen=True)
class Dataset:
    """Requests read the `active` version. The `staged` one is being uploaded."""

    name: str
    active: DatasetVersion | None
    staged: DatasetVersion | None


def decode_result(outcome: str) -> Any:
    fields = json.loads(outcome)
    if "error" in fields:
        raise _ERRORS.get(fields["error"], TimeoutError)(fields["message"])
    return fields["result"]


def decode_datasets(outcome: str) -> list[Dataset]:
    def decode_version(fields: dict[str, Any] | None) -> DatasetVersion | None:
        return None if fields is None else DatasetVersion(**fields)

    return [
        Dataset(entry["name"], decode_version(entry["active"]), decode_version(entry["staged"]))
        for entry in decode_result(outcome)
    ]
