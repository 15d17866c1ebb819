"""Sends random requests, repeats or abandons some of them, and records all outcomes."""

import asyncio
import json
import math
import random
import time
from collections import Counter
from collections.abc import Container, Coroutine

from book import (
    CONTRACTS,
    FIRM,
    FIRM_IDS,
    HOUSE,
    PORTFOLIO_COUNT,
    compute_portfolio_number,
    get_max_initial_lot_count,
    get_portfolio_name,
)
from checker import Call, is_read
from cluster import Cluster
from model import PORTFOLIO_PARAMETERS, list_portfolio_names
from operations import TRADE_OPERATIONS, OperationGenerator
from risk import Json
from routes import Attempt, Routes, describe_unresolved_key, is_command_possible

REPEATED_SHARE = 0.2
KEYED_SHARE = 0.3
KEY_REUSE_SHARE = 0.05
NUMBERED_SHARE = 0.3
ABANDONED_SHARE = 0.1
COMMAND_SHARE = 0.03
MAX_COMMAND_COUNT = 4
PAGE_LOT_COUNT = 1000
FINAL_REPEAT_COUNT = 400
FINAL_READ_INTERVAL_S = 0.0005
# Short, so that every fault causes retries.
ATTEMPT_TIMEOUT_S = 0.5
# The shortest ones end while the request is being ordered, also without a fault.
ABANDONMENT_TIMEOUTS_S = (0.005, 0.02, 0.05, 0.3, 1.5)
# These abandoned calls end through a cancellation or a disconnect, long before their timeout.
CANCELLED_SHARE = 0.3
CANCELLED_CALL_TIMEOUT_S = 30
# Through a slow link, it may instead be as long as the call was.
CANCELLED_REQUEST_LIFETIME_S = 1


class Traffic:
    def __init__(
        self, cluster: Cluster, seed: str, rate_per_s: float, hot_share: float = 0
    ) -> None:
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.operations = OperationGenerator(self.generator, hot_share)
        self.routes = Routes(cluster)
        self.rate_per_s = rate_per_s
        self.calls: list[Call] = []
        self.tasks: list[asyncio.Task[None]] = []

    def add_earlier_calls(self, calls: list[Call]) -> None:
        """Adds the calls from before a restore or an upgrade. New calls refer to their trades."""
        self.calls += calls
        self.operations.all_trades += [
            call.operation
            for call in calls
            if call.sequence and call.operation.get("operation") in TRADE_OPERATIONS
        ]

    async def send_forever(self) -> None:
        """Sends at Poisson times, whether or not replies arrive."""
        scheduled_at = time.monotonic()
        while True:
            scheduled_at += self.generator.expovariate(self.rate_per_s)
            await asyncio.sleep(scheduled_at - time.monotonic())
            if self.generator.random() < ABANDONED_SHARE:
                call = self._create_call(FIRM, self.operations.generate_trade())
                self._start_task(self._attempt_once(call))
            else:
                call = self._create_call(*self.operations.generate_operation())
                self._start_task(self._settle_call(call))

    async def read_all_portfolios(self) -> None:
        """Reads each margin, and enough pages even if each call appended all the lots it can."""
        names = (call.operation.get(name) for call in self.calls for name in PORTFOLIO_PARAMETERS)
        call_counts = Counter(names)
        for owner in FIRM_IDS:
            listing = {"operation": "list_portfolios", "owner": owner, "limit": 10_000}
            self._start_final_read(listing)
        for index in range(PORTFOLIO_COUNT):
            portfolio = {"portfolio": get_portfolio_name(index)}
            added_count = call_counts[portfolio["portfolio"]] * len(CONTRACTS)
            max_lot_count = get_max_initial_lot_count(index) + added_count
            page = {"operation": "get_positions", "limit": min(max_lot_count, PAGE_LOT_COUNT)}
            pages = [page | {"offset": it} for it in range(0, max_lot_count, PAGE_LOT_COUNT)]
            for operation in pages + [{"operation": "get_margin"}] * bool(added_count):
                self._start_final_read(operation | portfolio)
                await asyncio.sleep(FINAL_READ_INTERVAL_S)

    async def repeat_earlier_calls(self) -> None:
        """Checks that a sample of the run's idempotency keys and trade identifiers is retained."""
        calls = [call for call in self.calls if call.idempotency_key and call.outcomes]
        for call in self.generator.sample(calls, min(len(calls), FINAL_REPEAT_COUNT)):
            self._start_task(self._record_outcome(call, self._prepare_repeat(call, "python")))
            if trade_id := call.operation.get("trade_id"):
                portfolio = list_portfolio_names(call.operation)[0]
                operation = {"operation": "get_trade", "portfolio": portfolio, "trade_id": trade_id}
                self._start_final_read(operation)
            await asyncio.sleep(FINAL_READ_INTERVAL_S)

    def _start_final_read(self, operation: Json) -> None:
        call = self._create_call(HOUSE, operation, "python")
        self._start_task(self._record_outcome(call, self._prepare_attempt(call)))

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self.tasks.append(asyncio.create_task(coroutine))

    def _create_call(self, client: str, operation: Json, route: str | None = None) -> Call:
        route = route or self._choose_route(client, operation)
        self.calls.append(call := Call(route, client, operation, time.monotonic()))
        return call

    def _choose_route(self, client: str, operation: Json) -> str:
        draw, is_idle = self.generator.random(), self.routes.command_count < MAX_COMMAND_COUNT
        if draw < COMMAND_SHARE and is_idle and is_command_possible(client, operation):
            return "command"
        return "http" if client == FIRM and draw < 0.7 else "python"

    def _prepare_attempt(self, call: Call) -> Attempt:
        key = call.idempotency_key
        return self.routes.prepare_attempt(call.route, call.client, call.operation, key)

    def _prepare_repeat(self, call: Call, route: str) -> Attempt:
        """May pad or quote the key, append a zero to a decimal, and name a portfolio by number."""
        if call.old_release == "0.2":
            # That release stored a key and its operation in their first notation.
            return self._prepare_attempt(call)
        key = self.generator.choice(["{}", '"{}"', "{}  "]).format(call.idempotency_key)
        operation = call.operation.copy()
        is_numbered = not call.old_release and self.generator.random() < NUMBERED_SHARE
        for name, value in call.operation.items():
            if name in ("price", "amount") and "." in value:
                operation[name] += self.generator.choice(["", "0"])
            elif name in PORTFOLIO_PARAMETERS and is_numbered and value.startswith("GSI-"):
                operation[name] = str(compute_portfolio_number(value))
        return self.routes.prepare_attempt(route, call.client, operation, key)

    async def _settle_call(self, call: Call) -> None:
        """Sends the call until it has an outcome. A repetition with a key may take any route."""
        needs_key = call.route != "python" or self.generator.random() < KEYED_SHARE
        if needs_key and not is_read(call.operation):
            call.idempotency_key = f"key-{self.generator.getrandbits(64)}"
        attempt = self._prepare_attempt(call)
        await self._record_outcome(call, attempt)
        if call.idempotency_key:
            attempt = self._prepare_repeat(call, self._choose_route(call.client, call.operation))
        elif call.route != "python":
            return
        if self.generator.random() < REPEATED_SHARE or "code" in call.outcomes[0]:
            await asyncio.sleep(self.generator.uniform(0, 3))
            await self._record_outcome(call, attempt)
            if call.route == "http" and not call.old_release:
                await self._send_unreadable_repeats(call)
        if call.idempotency_key and call.sequence and self.generator.random() < KEY_REUSE_SHARE:
            await self._reuse_key(call)

    async def _send_unreadable_repeats(self, call: Call) -> None:
        """Repeats the call with a truncated body or an invalid timeout. It must not be rejected."""
        body = json.dumps(call.operation)
        for text, timeout_s in ((body[: call.sequence % len(body)], ATTEMPT_TIMEOUT_S), (body, 0)):
            outcome = await self.routes.prepare_raw_attempt(text, call.idempotency_key)(timeout_s)
            if not isinstance(outcome, str):
                call.outcomes.append(outcome)

    async def _reuse_key(self, call: Call) -> None:
        """Sends another operation with the call's key: a trade, or a write to the market."""
        other = self.operations.generate_trade()
        if call.old_release:
            # Earlier releases stored a key only with the first portfolio of its operation.
            other["portfolio"] = [*list_portfolio_names(call.operation), other["portfolio"]][0]
        elif call.client == HOUSE and self.generator.random() < 0.5:
            other = {"operation": "set_price_floor", "instrument": "ESH7", "price_floor": "77"}
        attempt = self.routes.prepare_attempt("python", call.client, other, call.idempotency_key)
        final_failures = set()
        if call.old_release:
            # What it stored cannot tell another operation from another notation. A rejection's
            # sequence number may be that of a repeat, so the key's first use may be earlier.
            first_sequence = 1 if "code" in call.outcomes[0] else call.sequence
            final_failures = set(
                map(describe_unresolved_key, range(first_sequence, call.sequence + 1))
            )
        call.reuse_outcome, _ = await _repeat_attempt(attempt, final_failures)

    async def _record_outcome(self, call: Call, attempt: Attempt) -> None:
        outcome, attempt_count = await _repeat_attempt(attempt)
        call.attempt_count += attempt_count
        call.accepted_at = min(call.accepted_at, time.monotonic())
        call.outcomes.append(outcome)
        self.operations.observe_reply(outcome)

    async def _attempt_once(self, call: Call) -> None:
        timeout_s, call.attempt_count = self.generator.choice(ABANDONMENT_TIMEOUTS_S), 1
        if call.route == "command":
            timeout_s = math.ceil(timeout_s)
        attempt, started_at = self._prepare_attempt(call), time.monotonic()
        if call.route == "command" or self.generator.random() >= CANCELLED_SHARE:
            call.timeout_s = timeout_s
            outcome = await attempt(call.timeout_s)
        else:
            call.timeout_s = CANCELLED_CALL_TIMEOUT_S
            try:
                outcome = await asyncio.wait_for(attempt(call.timeout_s), timeout_s)
            except TimeoutError:
                # The event loop closes a socket in its next iteration.
                await asyncio.sleep(0)
                outcome = "disconnected"
            # The request does not have `timeout_s`, also if a killed gateway has ended the call.
            timeout_s = max(CANCELLED_REQUEST_LIFETIME_S, time.monotonic() - started_at)
        if isinstance(outcome, str):
            # Only these failures can be reported before the timeout has ended.
            is_early = outcome in ("overloaded", "disconnected") or call.route == "command"
            deadline_s = time.time() + self.cluster.max_clock_offset_s + is_early * timeout_s
            call.failure, call.deadline_us = outcome, int(deadline_s * 1e6)
        else:
            call.accepted_at = time.monotonic()
            call.outcomes.append(outcome)


async def _repeat_attempt(
    attempt: Attempt, final_failures: Container[str] = ()
) -> tuple[Json, int]:
    """Returns the outcome, and the number of attempts. `final_failures` count as rejections."""
    attempt_count = 1
    while isinstance(outcome := await attempt(ATTEMPT_TIMEOUT_S * min(attempt_count, 8)), str):
        if outcome in final_failures:
            return {"code": outcome}, attempt_count
        attempt_count += 1
        await asyncio.sleep(0.05)
    return outcome, attempt_count
