from os import PathLike
from typing import final

from typing_extensions import Self

__all__ = [
    "Call",
    "Completions",
    "Connection",
    "Deadline",
    "Request",
    "convert_risk_arrays",
    "verify_proof",
]

def convert_risk_arrays(
    source_path: str | PathLike[str], temporary_directory: str, parameters: dict[str, str]
) -> tuple[int, list[str]]: ...
def verify_proof(
    cluster_directory: str | PathLike[str], proof: bytes, program: str | PathLike[str] | None
) -> tuple[str, str | None, str | None]: ...

@final
class Request: ...

@final
class Deadline:
    def __new__(cls, timeout: float) -> Self: ...

@final
class Call:
    def cancel(self) -> None: ...

@final
class Completions:
    def fileno(self) -> int: ...
    def take_outcomes(self) -> list[tuple[int, str]]: ...

@final
class Connection:
    def __new__(
        cls,
        cluster_directory: str | PathLike[str],
        key_file: str | PathLike[str],
        program: str | PathLike[str] | None,
    ) -> Self: ...
    def prepare_request(self, operation: str, idempotency_key: str | None) -> Request: ...
    def call(self, request: Request, deadline: Deadline) -> str: ...
    def start_call(
        self, request: Request, deadline: Deadline, completions: Completions, call_id: int
    ) -> Call: ...
    def start_fetch(
        self, position: str | None, timeout: float, completions: Completions, call_id: int
    ) -> Call: ...
    def start_dataset_call(
        self,
        name: str | None,
        upload: tuple[str | PathLike[str], bool] | None,
        timeout: float,
        completions: Completions,
        call_id: int,
    ) -> Call: ...
    def start_proof_fetch(
        self, sequence: int, timeout: float, completions: Completions, call_id: int
    ) -> Call: ...
    def start_evidence_fetch(
        self, timeout: float, completions: Completions, call_id: int
    ) -> Call: ...
    def close(self) -> None: ...
