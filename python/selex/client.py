"""The blocking and the asyncio client."""

import asyncio
import itertools
import json
import math
import select
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from os import PathLike
from typing import Any, Generic, TypeVar, overload

from selex import _codec, _native, errors
from selex.changes import Change, ChangeBatch, decode_batch, select_position
from selex.datasets import (
    Dataset,
    DatasetVersion,
    convert_risk_arrays,
    decode_datasets,
    decode_result,
    decode_upload,
    get_descriptor_path,
)
from selex.operations import GetMargin, ListPortfolios, Operation, ReplyT
from selex.portfolios import Deficits, MarginResult, collect_deficits
from selex.proofs import Demotion, decode_demotions
from selex.replies import Name

_ClientT = TypeVar("_ClientT", bound="_BaseClient")
_T = TypeVar("_T")
_T_co = TypeVar("_T_co", covariant=True)

# The margins that `list_deficits` requests at a time.
_CONCURRENT_READ_COUNT = 1000

_REPEATABLE_ERRORS = {
    "expired": errors.ExpiredError,
    "overloaded": errors.OverloadedError,
    "outcome_unknown": errors.OutcomeUnknownError,
}


class PreparedRequest(Generic[_T_co]):
    """A request, which executes at most once however often it is passed to `call`.

    Replicas retain its reply, and the later ones of its session, while this object exists. Do not
    keep it once it is settled. Only a read executes again, once they have discarded its reply.
    """

    def __init__(
        self, prepare_native: Callable[[], _native.Request], decode_reply: Callable[[Any], _T_co]
    ) -> None:
        self._decode_reply = decode_reply
        self._prepare_native = prepare_native
        self._native = prepare_native()
        self._is_key_refused = False
        self._is_held_by_caller = True

    def _decode_outcome(self, outcome: str) -> _T_co:
        fields = _codec.parse_outcome(outcome)
        kind = fields.get("error")
        match kind:
            case None:
                return self._decode_reply(fields["reply"])
            case "rejected":
                raise errors.RejectedError(fields["message"], fields["sequence"])
            case "unauthorized":
                raise errors.UnauthorizedError(fields["message"])
            case _ if kind in _REPEATABLE_ERRORS:
                # Only a refusal for the key quota is ordered. The session would repeat it for ever.
                self._is_key_refused = kind == "overloaded" and fields["sequence"] is not None
                raise self._attach_to(_REPEATABLE_ERRORS[kind](fields["message"]))
            case _:
                raise errors.SelexError(f"the request took effect, but: {fields['message']}")

    def _attach_to(self, error: errors.OutcomeUnknownError) -> errors.OutcomeUnknownError:
        error._request, self._is_held_by_caller = self, True
        return error

    def _renew_if_key_refused(self) -> None:
        if self._is_key_refused:
            try:
                self._native, self._is_key_refused = self._prepare_native(), False
            except (ValueError, LookupError, OSError) as error:
                raise errors.ConfigurationError(f"cannot send the request again: {error}") from None

    def _finish_call(self) -> None:
        if not self._is_held_by_caller:
            # A stored traceback refers to this object, and must not keep the reply retained.
            del self._native


def _keep_reply(fields: dict[str, Any]) -> Any:
    return fields


_AnyRequest = Operation[Any] | Mapping[str, Any] | PreparedRequest[Any]
_Start = Callable[[_native.Completions, int], _native.Call]


def _block_for_outcome(start: _Start) -> str:
    completions, poller = _native.Completions(), select.poll()
    poller.register(completions, select.POLLIN)
    call = start(completions, 0)
    try:
        poller.poll()
    finally:
        call.cancel()
    return completions.take_outcomes()[0][1]


class _BaseClient:
    def __init__(
        self,
        cluster_directory: str | PathLike[str],
        key_file: str | PathLike[str],
        *,
        timeout: float = 30.0,
        program: str | PathLike[str] | None = None,
    ) -> None:
        """Starts to connect in the background. `timeout` is in seconds, and may be `math.inf`.

        For a service other than margin, `program` is its executable, which converts operations
        and replies. They are then dictionaries, in the JSON forms of its HTTP gateway.
        """
        try:
            self._connection = _native.Connection(cluster_directory, key_file, program)
        except ValueError as error:
            raise errors.ConfigurationError(str(error)) from None
        self.timeout = timeout

    @overload
    def prepare_request(
        self, operation: Operation[ReplyT], *, idempotency_key: str | None = None
    ) -> PreparedRequest[ReplyT]: ...
    @overload
    def prepare_request(
        self, operation: Mapping[str, Any], *, idempotency_key: str | None = None
    ) -> PreparedRequest[Any]: ...
    def prepare_request(
        self, operation: Operation[Any] | Mapping[str, Any], *, idempotency_key: str | None = None
    ) -> PreparedRequest[Any]:
        """Numbers `operation` without sending it. A mapping gets its reply as plain JSON values."""
        try:
            if isinstance(operation, Mapping):
                text, decode_reply = json.dumps(dict(operation)), _keep_reply
            else:
                text, decode_reply = _codec.encode_operation(operation), _codec.decode_reply
            prepare_native = partial(self._connection.prepare_request, text, idempotency_key)
            return PreparedRequest(prepare_native, decode_reply)
        except (ValueError, LookupError, OSError) as error:
            is_outdated = isinstance(error, LookupError)
            if isinstance(error, ValueError) or (is_outdated and idempotency_key is None):
                raise errors.RejectedError(f"{operation!r} is invalid: {error}") from None
            # Another client may have sent the same operation with this key.
            raise errors.ConfigurationError(f"cannot send {operation!r}: {error}") from None

    def close(self) -> None:
        """Closes the connections. Calls in progress raise `OutcomeUnknownError`."""
        self._connection.close()

    def __enter__(self: _ClientT) -> _ClientT:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _ensure_prepared(
        self, request: _AnyRequest, idempotency_key: str | None
    ) -> PreparedRequest[Any]:
        if not isinstance(request, PreparedRequest):
            request = self.prepare_request(request, idempotency_key=idempotency_key)
            request._is_held_by_caller = False
        elif idempotency_key is not None:
            raise TypeError("a prepared request gets its idempotency_key from prepare_request")
        request._renew_if_key_refused()
        return request

    async def _await_call(
        self, request: _AnyRequest, timeout: float | None, idempotency_key: str | None
    ) -> Any:
        deadline = _native.Deadline(self._get_timeout(timeout))
        prepared = self._ensure_prepared(request, idempotency_key)

        def start_call(completions: _native.Completions, call_id: int) -> _native.Call:
            return self._connection.start_call(prepared._native, deadline, completions, call_id)

        try:
            return prepared._decode_outcome(await _wait_for_outcome(start_call))
        finally:
            prepared._finish_call()

    async def _find_deficits(self, names: list[Name]) -> Deficits:
        remaining, results = iter(names), list[tuple[Name, MarginResult]]()

        async def fetch_margins() -> None:
            for name in remaining:
                try:
                    reply = await self._await_call(GetMargin(portfolio=name), None, None)
                    results.append((name, reply))
                except errors.RejectedError as error:
                    results.append((name, error))

        tasks = [asyncio.create_task(fetch_margins()) for _ in names[:_CONCURRENT_READ_COUNT]]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return collect_deficits(results)

    def _bind_dataset_call(
        self,
        name: str | None,
        upload: tuple[str | PathLike[str], bool] | None,
        timeout: float | None,
    ) -> _Start:
        """`upload` is the file, and whether the caller confirms it."""
        start = self._connection.start_dataset_call
        return partial(start, name, upload, self._get_timeout(timeout))

    def _get_timeout(self, timeout: float | None) -> float:
        return self.timeout if timeout is None else timeout


class Client(_BaseClient):
    """A blocking client. Threads may share it."""

    @overload
    def call(
        self,
        request: Operation[ReplyT],
        timeout: float | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> ReplyT: ...
    @overload
    def call(
        self,
        request: Mapping[str, Any],
        timeout: float | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> Any: ...
    @overload
    def call(self, request: PreparedRequest[_T], timeout: float | None = None) -> _T: ...
    def call(
        self,
        request: _AnyRequest,
        timeout: float | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> Any:
        """Returns the reply that f + 1 replicas agree on, retrying for `timeout` seconds.

        The request never takes effect after that. Repeats with the same `idempotency_key` within
        24 hours have one effect, and get the same reply, also from other processes.
        """
        deadline = _native.Deadline(self._get_timeout(timeout))
        prepared = self._ensure_prepared(request, idempotency_key)
        try:
            return prepared._decode_outcome(self._connection.call(prepared._native, deadline))
        finally:
            prepared._finish_call()

    def list_portfolios(self, owner: Name | None = None) -> list[Name]:
        """Returns the names of this client's portfolios. The clearing house names an `owner`."""
        page = self.call(ListPortfolios(owner=owner))
        names = page.portfolios
        while page.next_cursor is not None:
            page = self.call(ListPortfolios(owner=owner, cursor=page.next_cursor))
            names += page.portfolios
        return names

    def list_deficits(self, owner: Name | None = None) -> Deficits:
        """Reads the margin of each of `list_portfolios`, each at the prices of its own moment."""
        names = self.list_portfolios(owner)
        # This thread may be running an event loop already.
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(asyncio.run, self._find_deficits(names)).result()

    def fetch_position(self, timeout: float | None = None) -> str:
        """Opens a feed, and returns its `from_position`.

        The feed has every change that is requested after this call returns, and none that was
        accepted before it began. So read the state after this call.
        """
        return self.fetch_changes(timeout=timeout).next_position

    def fetch_changes(
        self,
        from_sequence: int | None = None,
        timeout: float | None = None,
        *,
        from_position: str | None = None,
    ) -> ChangeBatch:
        """Returns this client's next changes as soon as there are any, or none after `timeout`.

        `from_position` is an earlier `next_position`. Unlike a stored `from_sequence`, it also
        works in a restored cluster. Without either, it returns no changes, and the result of
        `fetch_position`. It raises `TimeoutError` if too few replicas answer.
        """
        position = select_position(from_sequence, from_position)
        start = partial(self._connection.start_fetch, position, self._get_timeout(timeout))
        return decode_batch(_block_for_outcome(start))

    def watch_batches(self, from_position: str | None = None) -> Iterator[ChangeBatch]:
        """Yields batches of this client's changes forever, and waits through outages.

        Store the `next_position` of empty batches too, so that it stays within the replicas'
        history. Without `from_position`, it opens the feed like `fetch_position` before it returns.
        """
        if from_position is not None:
            return self._iterate_batches(from_position)
        first_batch = self.fetch_changes(timeout=math.inf)
        return itertools.chain([first_batch], self._iterate_batches(first_batch.next_position))

    def _iterate_batches(self, position: str) -> Iterator[ChangeBatch]:
        while True:
            with suppress(TimeoutError):
                batch = self.fetch_changes(from_position=position)
                position = batch.next_position
                yield batch

    def watch(
        self, from_sequence: int | None = None, *, from_position: str | None = None
    ) -> Iterator[Change]:
        """Yields the changes of `watch_batches`."""
        batches = self.watch_batches(select_position(from_sequence, from_position))
        return (change for batch in batches for change in batch.changes)

    def upload_dataset(
        self,
        name: str,
        path: str | PathLike[str],
        timeout: float | None = None,
        *,
        confirm: bool = False,
    ) -> DatasetVersion:
        """Makes the file at `path` the version of the dataset `name` that all later requests read.

        It needs an administrator's key. After `timeout` seconds without progress it raises
        `TimeoutError`, and a repeat resumes the upload. A file that the service finds doubtful
        raises `RejectedError`, unless `confirm` is set.
        """
        outcome = _block_for_outcome(self._bind_dataset_call(name, (path, confirm), timeout))
        return decode_upload(outcome)

    def upload_risk_arrays(
        self,
        path: str | PathLike[str],
        timeout: float | None = None,
        *,
        currency: str | None = None,
        tail_count: int | None = None,
        row_count: int | None = None,
        confirm: bool = False,
    ) -> DatasetVersion:
        """Converts the CSV file at `path` like `selex convert-arrays`, and uploads the result.

        With `row_count`, a file with another number of rows raises `RejectedError`.
        """
        with convert_risk_arrays(
            path, currency=currency, tail_count=tail_count, row_count=row_count
        ) as file:
            dataset_path = get_descriptor_path(file)
            return self.upload_dataset("risk_arrays", dataset_path, timeout, confirm=confirm)

    def list_datasets(self, timeout: float | None = None) -> list[Dataset]:
        """Returns the datasets, with every change that was accepted before this call."""
        return decode_datasets(_block_for_outcome(self._bind_dataset_call(None, None, timeout)))

    def remove_dataset(self, name: str, timeout: float | None = None) -> None:
        """Removes the dataset `name`. It needs an administrator's key."""
        decode_result(_block_for_outcome(self._bind_dataset_call(name, None, timeout)))

    def fetch_proof(self, sequence: int, timeout: float | None = None) -> bytes:
        """Returns the proof of this client's request `sequence`, for `verify_proof`.

        It raises `UnauthorizedError` for another client's request, `HistoryDiscardedError` if
        the replicas no longer retain it, and `TimeoutError` if no checkpoint covers it in time.
        """
        start = partial(self._connection.start_proof_fetch, sequence, self._get_timeout(timeout))
        return bytes.fromhex(decode_result(_block_for_outcome(start)))

    def list_wrong_results(self, timeout: float | None = None) -> list[Demotion]:
        """Returns the latest demotions for wrong results, oldest first."""
        start = partial(self._connection.start_evidence_fetch, self._get_timeout(timeout))
        return decode_demotions(_block_for_outcome(start))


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


async def _wait_for_outcome(start: _Start) -> str:
    loop = asyncio.get_running_loop()
    dispatcher = _get_dispatcher(loop)
    call_id = next(dispatcher.call_ids)
    call = start(dispatcher.completions, call_id)
    dispatcher.futures[call_id] = loop.create_future()
    try:
        return await dispatcher.futures[call_id]
    finally:
        del dispatcher.futures[call_id]
        call.cancel()


class AsyncClient(_BaseClient):
    """An asyncio client. Any number of calls may run concurrently."""

    @overload
    async def call(
        self,
        request: Operation[ReplyT],
        timeout: float | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> ReplyT: ...
    @overload
    async def call(
        self,
        request: Mapping[str, Any],
        timeout: float | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> Any: ...
    @overload
    async def call(self, request: PreparedRequest[_T], timeout: float | None = None) -> _T: ...
    async def call(
        self,
        request: _AnyRequest,
        timeout: float | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> Any:
        """Like `Client.call`. Cancellation ends the retries, and leaves the outcome unknown."""
        return await self._await_call(request, timeout, idempotency_key)

    async def list_portfolios(self, owner: Name | None = None) -> list[Name]:
        """Like `Client.list_portfolios`."""
        page = await self.call(ListPortfolios(owner=owner))
        names = page.portfolios
        while page.next_cursor is not None:
            page = await self.call(ListPortfolios(owner=owner, cursor=page.next_cursor))
            names += page.portfolios
        return names

    async def list_deficits(self, owner: Name | None = None) -> Deficits:
        """Like `Client.list_deficits`."""
        return await self._find_deficits(await self.list_portfolios(owner))

    async def fetch_position(self, timeout: float | None = None) -> str:
        """Like `Client.fetch_position`."""
        return (await self.fetch_changes(timeout=timeout)).next_position

    async def fetch_changes(
        self,
        from_sequence: int | None = None,
        timeout: float | None = None,
        *,
        from_position: str | None = None,
    ) -> ChangeBatch:
        """Like `Client.fetch_changes`."""
        position = select_position(from_sequence, from_position)
        start = partial(self._connection.start_fetch, position, self._get_timeout(timeout))
        return decode_batch(await _wait_for_outcome(start))

    async def watch_batches(self, from_position: str | None = None) -> AsyncIterator[ChangeBatch]:
        """Like `Client.watch_batches`, but a new feed is open only once its first batch arrives."""
        while True:
            with suppress(TimeoutError):
                timeout = math.inf if from_position is None else self.timeout
                batch = await self.fetch_changes(timeout=timeout, from_position=from_position)
                from_position = batch.next_position
                yield batch

    async def watch(
        self, from_sequence: int | None = None, *, from_position: str | None = None
    ) -> AsyncIterator[Change]:
        """Yields the changes of `watch_batches`. To know where they start, use `fetch_position`."""
        async for batch in self.watch_batches(select_position(from_sequence, from_position)):
            for change in batch.changes:
                yield change

    async def upload_dataset(
        self,
        name: str,
        path: str | PathLike[str],
        timeout: float | None = None,
        *,
        confirm: bool = False,
    ) -> DatasetVersion:
        """Like `Client.upload_dataset`."""
        outcome = await _wait_for_outcome(self._bind_dataset_call(name, (path, confirm), timeout))
        return decode_upload(outcome)

    async def upload_risk_arrays(
        self,
        path: str | PathLike[str],
        timeout: float | None = None,
        *,
        currency: str | None = None,
        tail_count: int | None = None,
        row_count: int | None = None,
        confirm: bool = False,
    ) -> DatasetVersion:
        """Like `Client.upload_risk_arrays`."""
        parameters = {"currency": currency, "tail_count": tail_count, "row_count": row_count}
        with await asyncio.to_thread(convert_risk_arrays, path, **parameters) as file:
            converted = get_descriptor_path(file)
            return await self.upload_dataset("risk_arrays", converted, timeout, confirm=confirm)

    async def list_datasets(self, timeout: float | None = None) -> list[Dataset]:
        """Like `Client.list_datasets`."""
        outcome = await _wait_for_outcome(self._bind_dataset_call(None, None, timeout))
        return decode_datasets(outcome)

    async def remove_dataset(self, name: str, timeout: float | None = None) -> None:
        """Like `Client.remove_dataset`."""
        decode_result(await _wait_for_outcome(self._bind_dataset_call(name, None, timeout)))

    async def fetch_proof(self, sequence: int, timeout: float | None = None) -> bytes:
        """Like `Client.fetch_proof`."""
        start = partial(self._connection.start_proof_fetch, sequence, self._get_timeout(timeout))
        return bytes.fromhex(decode_result(await _wait_for_outcome(start)))

    async def list_wrong_results(self, timeout: float | None = None) -> list[Demotion]:
        """Like `Client.list_wrong_results`."""
        start = partial(self._connection.start_evidence_fetch, self._get_timeout(timeout))
        return decode_demotions(await _wait_for_outcome(start))

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()
