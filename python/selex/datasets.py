"""The versions of datasets."""

import json
import warnings
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any

from selex import _native, errors

_ERRORS: dict[str, type[Exception]] = {
    "discarded": errors.HistoryDiscardedError,
    "rejected": errors.RejectedError,
    "unauthorized": errors.UnauthorizedError,
}


@dataclass(frozen=True)
class DatasetVersion:
    """One upload. `digest` is the BLAKE3 hash of its bytes, in hexadecimal.

    The result of an upload of risk arrays has a `summary`, with the `tail_count` that is in force.
    """

    number: int
    digest: str
    byte_count: int
    summary: str | None = field(default=None, compare=False)


@dataclass(frozen=True)
class Dataset:
    """Requests read the `active` version. The `staged` one is being uploaded."""

    name: str
    active: DatasetVersion | None
    staged: DatasetVersion | None


def convert_risk_arrays(
    path: str | PathLike[str], output_directory: str, **parameters: str | int | None
) -> Path:
    """Converts the CSV file at `path`, and returns the path of the dataset."""
    output_path = Path(output_directory, "risk_arrays.bin")
    texts = {name: str(value) for name, value in parameters.items() if value is not None}
    try:
        messages = _native.convert_risk_arrays(path, output_path, texts)
    except ValueError as error:
        raise errors.RejectedError(str(error)) from None
    for message in messages:
        warnings.warn(message, stacklevel=3)
    return output_path


def decode_result(outcome: str) -> Any:
    fields = json.loads(outcome)
    if "error" in fields:
        raise _ERRORS.get(fields["error"], TimeoutError)(fields["message"])
    return fields["result"]


def decode_upload(outcome: str) -> DatasetVersion:
    fields = decode_result(outcome)
    for message in fields["warnings"]:
        warnings.warn(message, stacklevel=3)
    return DatasetVersion(
        fields["number"], fields["digest"], fields["byte_count"], fields.get("summary")
    )


def decode_datasets(outcome: str) -> list[Dataset]:
    def decode_version(fields: dict[str, Any] | None) -> DatasetVersion | None:
        return None if fields is None else DatasetVersion(**fields)

    return [
        Dataset(entry["name"], decode_version(entry["active"]), decode_version(entry["staged"]))
        for entry in decode_result(outcome)
    ]
