"""The versions of datasets."""

import json
import os
import warnings
from dataclasses import dataclass, field
from os import PathLike
from tempfile import gettempdir
from typing import Any, BinaryIO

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


def convert_risk_arrays(path: str | PathLike[str], **parameters: str | int | None) -> BinaryIO:
    """Converts the CSV file at `path`, and returns the dataset in an unnamed temporary file."""
    texts = {name: str(value) for name, value in parameters.items() if value is not None}
    try:
        descriptor, messages = _native.convert_risk_arrays(path, gettempdir(), texts)
    except ValueError as error:
        raise errors.RejectedError(str(error)) from None
    file = os.fdopen(descriptor, "rb")
    for message in messages:
        warnings.warn(message, stacklevel=3)
    return file


def get_descriptor_path(file: BinaryIO) -> str:
    """Returns a path that opens `file`, in this process and while it is open."""
    return f"/proc/self/fd/{file.fileno()}"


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
