"""The blocking and the asyncio client."""

import asyncio
import itertools
from os import PathLike
from typing import Generic, TypeVar, cast

from selex import _codec, _native, errors
from selex.operations import Operation, ReplyT

_ClientT = TypeVar("_ClientT", bound="_BaseClient")


class PreparedRequest(Generic[ReplyT]):
    """A signed request, which executes at most once however often it is passed to `call`.

    Replicas retain its reply, and all later ones, while this object exists. Do not keep it once
    it is settled.
    """

    def __init__(self, native: _native.Request) -> None:
        self._native = native
        self._is_held_by_caller = True

    def _decode_outcome(self, outcome: str) -> ReplyT:
        fields = _codec.parse_outcome(outcome)
        kind = fields.get("error")
        if not self._is_held_by_caller and kind not in ("overloaded", "outcome_unknown"):
            # A stored exception refers to this object, and must not keep the reply retained.
            del self._native
        match kind:
            case None:
                return cast(ReplyT, _codec.decode_reply(fields))
            case "rejected":
                raise errors.RejectedError(fields["message"], fields["sequence"])
            case "unauthorized":
                raise errors.UnauthorizedError(fields["message"])
            case "overloaded":
                raise self._attach_to(errors.OverloadedError(fields["message"]))
            case "outcome_unknown":
                raise self._attach_to(errors.OutcomeUnknownError(fields["message"]))
            case _:
                raise errors.SelexError(f"the request took effect, but: {fields['message']}")

    def _attach_to(self, error: errors.OutcomeUnknownError) -> errors.OutcomeUnknownError:
        error.request, self._is_held_by_caller = self, True
        return error


class _BaseClient:
    def __init__(
        self,
        cluster_directory: str | PathLike[str],
        key_file: str | PathLike[str],
        *,
        timeout: float = 30.0,
    ) -> None:
        """Starts to connect in the background. `timeout` is in seconds, and may be `math.inf`."""
        try:
            self._connection = _native.Connection(cluster_directory, key_file)
        except ValueError as error:
            raise errors.ConfigurationError(str(error)) from None
        self.timeout = timeout

    def prepare_request(self, operation: Operation[ReplyT]) -> PreparedRequest[ReplyT]:
        """Signs `operation` without sending it."""
        try:
            native = self._connection.prepare_request(_codec.encode_operation(operation))
        except ValueError as error:
            raise errors.RejectedError(f"{operation!r} is invalid: {error}") from None
        return PreparedRequest(native)

    def close(self) -> None:
        """Closes the connections. Calls in progress raise `OutcomeUnknownError`."""
        self._connection.close()

    def __enter__(self: _ClientT) -> _ClientT:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _ensure_prepared(
        self, request: Operation[ReplyT] | PreparedRequest[ReplyT]
    ) -> PreparedRequest[ReplyT]:
        if not isinstance(request, PreparedRequest):
            request = self.prepare_request(request)
            request._is_held_by_caller = False
        return request

    def _get_timeout(self, timeout: float | None) -> float:
        return self.timeout if timeout is None else timeout


class Client(_BaseClient):
    """A blocking client. Threads may share it."""

    def call(
        self, request: Operation[ReplyT] | PreparedRequest[ReplyT], timeout: float | None = None
    ) -> ReplyT:
        """Returns the reply that f + 1 replicas agree on, retrying for `timeout` seconds."""
        prepared = self._ensure_prepared(request)
        outcome = self._connection.call(prepared._native, self._get_timeout(timeout))
        return prepared._decode_outcome(outcome)


class _Dispatcher:
    """Completes the futures of one event loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.completions = _native.Completions()
        self.futures: dict[int, asyncio.Future[str]] = {}
        self.call_ids = itertools.count()
        loop.add_reader(self.completions, self._complete_futures)

    def _complete_futures(self) -> None:
        for call_id, outcome in self.completions.take_outcomes():
            future = self.futures.get(call_id)
            if future is not None and not future.cancelled():
                future.set_result(outcome)


# One dispatcher per event loop serves all clients.
_dispatchers: dict[asyncio.AbstractEventLoop, _Dispatcher] = {}


def _get_dispatcher(loop: asyncio.AbstractEventLoop) -> _Dispatcher:
    if loop not in _dispatchers:
        for other in list(_dispatchers):
            if other.is_closed():
                _dispatchers.pop(other, None)
        _dispatchers[loop] = _Dispatcher(loop)
    return _dispatchers[loop]


class AsyncClient(_BaseClient):
    """An asyncio client. Any number of calls may run concurrently."""

    async def call(
        self,
        request: Operation[ReplyT] | PreparedRequest[ReplyT],
        timeout: float | None = None,
    ) -> ReplyT:
        """Like `Client.call`. Cancellation ends the retries, and leaves the outcome unknown."""
        loop = asyncio.get_running_loop()
        dispatcher = _get_dispatcher(loop)
        call_id = next(dispatcher.call_ids)
        prepared = self._ensure_prepared(request)
        call = self._connection.start_call(
            prepared._native, self._get_timeout(timeout), dispatcher.completions, call_id
        )
        dispatcher.futures[call_id] = loop.create_future()
        try:
            return prepared._decode_outcome(await dispatcher.futures[call_id])
        finally:
            del dispatcher.futures[call_id]
            call.cancel()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()
