"""Proofs of results, and the evidence of demotions."""

import json
from dataclasses import dataclass
from os import PathLike
from typing import Any

from selex import _native, errors
from selex.datasets import decode_result


@dataclass(frozen=True)
class ProvenResult:
    """What a valid proof shows. `operation` and `reply` have the JSON forms of the gateway.

    Both are `None` for an administrator's command. A request that failed has an `error`.
    """

    cluster: str
    sequence: int
    time_us: int
    client: int
    key: str
    request_digest: str
    operation: dict[str, Any] | None
    reply: dict[str, Any] | None
    error: str | None
    epoch: int
    voters: list[int]


@dataclass(frozen=True)
class WrongReceipt:
    """A reporter's statement that the demoted replica sent another outcome than the certified."""

    sequence: int
    request_digest: str
    certified_digest: str | None
    wrong_digest: str


@dataclass(frozen=True)
class Demotion:
    """`reports` has each reporter's evidence, or `None` if it has seen only another fault."""

    time_us: int
    replica: int
    key: str
    reports: dict[int, WrongReceipt | None]


def verify_proof(
    cluster_directory: str | PathLike[str],
    proof: bytes,
    *,
    program: str | PathLike[str] | None = None,
) -> ProvenResult:
    """Verifies `proof` offline with the directory's `cluster.toml`, or raises `InvalidProofError`.

    `program` is that of `Client`.
    """
    try:
        fields, *texts = _native.verify_proof(cluster_directory, proof, program)
    except ValueError as error:
        raise errors.InvalidProofError(str(error)) from None
    except OSError as error:
        raise errors.ConfigurationError(str(error)) from None
    operation, reply = (json.loads(text or "null") for text in texts)
    return ProvenResult(operation=operation, reply=reply, **json.loads(fields))


def decode_demotions(outcome: str) -> list[Demotion]:
    demotions = decode_result(outcome)
    for fields in demotions:
        fields["reports"] = {
            report["reporter"]: report["receipt"] and WrongReceipt(**report["receipt"])
            for report in fields["reports"]
        }
    return [Demotion(**fields) for fields in demotions]
