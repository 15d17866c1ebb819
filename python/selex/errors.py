"""Why a call has no reply."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from selex.client import PreparedRequest


class SelexError(Exception):
    """The base class of this package's errors."""


class ConfigurationError(SelexError):
    """The cluster directory, the key file or the program is missing or invalid.

    A call that raises it sent nothing. That says nothing about earlier calls with its key.
    """


class RejectedError(SelexError):
    """The request changed nothing, and never will. It has a `sequence` if it was ordered."""

    def __init__(self, message: str, sequence: int | None = None) -> None:
        super().__init__(message)
        self.sequence = sequence


class UnauthorizedError(SelexError):
    """The cluster does not accept the key, or the key is read-only and the request would write."""


class ForeignPositionError(SelexError):
    """The position of a change feed is from another cluster, as after a restore."""


class HistoryDiscardedError(SelexError):
    """The replicas no longer retain the requested part of the history."""


class InvalidProofError(SelexError):
    """A proof is truncated, changed, forged or of another cluster."""


class OutcomeUnknownError(SelexError):
    """The request may have taken effect. Pass `request` to `call` to find out safely."""

    _request: "PreparedRequest[Any] | None" = None

    @property
    def request(self) -> "PreparedRequest[Any]":
        if self._request is None:
            raise AttributeError(
                "a pickled error has no request; repeat the operation with its idempotency key"
            )
        return self._request

    def __reduce__(self) -> tuple[Any, ...]:
        # The request belongs to this process's session.
        return type(self), self.args, {**vars(self), "_request": None}


class OverloadedError(OutcomeUnknownError):
    """The cluster refuses the request. It may still take effect, until the call's timeout."""


class ExpiredError(OutcomeUnknownError):
    """The request had no effect, and never will unless `request` is passed to `call` again.

    It is a subclass so that a handler which repeats `request` covers it.
    """
