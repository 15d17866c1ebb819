"""Sends requests through the Python package, the gateway and `selex call`, and records them."""

import asyncio
import dataclasses
import json
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any

import selex

from checker import Call
from cluster import Cluster, send_http_request
from model import (
    INSTRUMENT_COUNT,
    LARGE_PORTFOLIO_COUNT,
    PORTFOLIO_COUNT,
    Json,
    get_max_initial_lot_count,
)

HOT_PORTFOLIO_COUNT = 4
REPEATED_SHARE = 0.2
MAX_COMMAND_COUNT = 4
PAGE_LOT_COUNT = 2000
FINAL_READ_INTERVAL_S = 0.0005
# Short, so that every fault causes retries.
ATTEMPT_TIMEOUT_S = 0.2
POSITIONAL_PARAMETERS = ("operation", "portfolio", "source", "destination")

# Sends one and the same request. Returns `None` if its outcome is unknown.
Attempt = Callable[[], Awaitable[Json | None]]


def generate_operation(generator: random.Random) -> Json:
    counts = (HOT_PORTFOLIO_COUNT, LARGE_PORTFOLIO_COUNT, PORTFOLIO_COUNT)
    group = generator.sample(range(generator.choice(counts)), 3)
    portfolio = {"portfolio": group[0]}
    quantity = generator.choice([-1, 1]) * generator.randint(1, 60)
    position = {"instrument": generator.randrange(INSTRUMENT_COUNT), "quantity": quantity}
    trade = {"trade_id": generator.randint(1, 500), "price": generator.randint(1, 2000)}
    choices: list[tuple[int, str, Json]] = [
        (10, "get_margin", portfolio),
        (10, "check_order", portfolio | position),
        (25, "book_trade", portfolio | position | trade),
        (25, "adjust_collateral", portfolio | {"amount": generator.randint(-9000, 9500)}),
        (25, "transfer_position", {"source": group[0], "destination": group[1]} | position),
        (5, "get_group_margin", {"portfolios": group}),
    ]
    [(_, name, parameters)] = generator.choices(choices, [weight for weight, _, _ in choices])
    return {"operation": name, **parameters}


class Traffic:
    def __init__(self, cluster: Cluster, seed: int, rate_per_s: float) -> None:
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.rate_per_s = rate_per_s
        self.calls: list[Call] = []
        self.tasks: list[asyncio.Task[None]] = []
        self.command_count = 0
        self.clients = {
            name: selex.AsyncClient(cluster.directory, cluster.get_key_path(name))
            for name in ("clearing-house-1", "prices")
        }

    async def send_forever(self) -> None:
        """Sends at Poisson times, whether or not replies arrive."""
        scheduled_at = time.monotonic()
        while True:
            scheduled_at += self.generator.expovariate(self.rate_per_s)
            await asyncio.sleep(scheduled_at - time.monotonic())
            operation, draw = generate_operation(self.generator), self.generator.random()
            if draw < 0.01:
                update = {
                    "instrument": self.generator.randrange(INSTRUMENT_COUNT),
                    "price": self.generator.randint(900, 1100),
                }
                self._start_call("python", {"operation": "update_prices", "prices": [update]})
            elif draw < 0.02:
                self._start_call("http", {"operation": "get_margin", "portfolio": PORTFOLIO_COUNT})
            elif draw < 0.05 and self.command_count < MAX_COMMAND_COUNT:
                self._start_call("command", operation)
            else:
                self._start_call("http" if draw < 0.5 else "python", operation)

    async def read_all_portfolios(self) -> None:
        """Reads enough pages even if each call appended a lot to each portfolio that it names."""
        names = ("portfolio", "source", "destination")
        call_counts = Counter(call.operation.get(name) for call in self.calls for name in names)
        for portfolio in range(PORTFOLIO_COUNT):
            max_lot_count = get_max_initial_lot_count(portfolio) + call_counts[portfolio]
            limit = min(max_lot_count, PAGE_LOT_COUNT)
            for offset in range(0, max_lot_count, limit):
                page = {"portfolio": portfolio, "offset": offset, "limit": limit}
                self._start_call("python", {"operation": "get_positions", **page})
                await asyncio.sleep(FINAL_READ_INTERVAL_S)

    def _start_call(self, route: str, operation: Json) -> None:
        call = Call(route, operation, time.monotonic())
        self.calls.append(call)
        prepare_attempt = {
            "python": self._prepare_python_attempt,
            "http": self._prepare_http_attempt,
            "command": self._prepare_command_attempt,
        }[route]
        # Each run of `selex call` is a new request.
        is_repeated = self.generator.random() < REPEATED_SHARE and route != "command"
        delays = [0, self.generator.uniform(0, 3)] if is_repeated else [0.0]
        self.tasks.append(
            asyncio.create_task(_settle_call(call, prepare_attempt(operation), delays))
        )

    def _prepare_python_attempt(self, operation: Json) -> Attempt:
        parameters = dict(operation)
        operation_type = getattr(selex, parameters.pop("operation").title().replace("_", ""))
        client = self.clients["prices" if "prices" in parameters else "clearing-house-1"]
        request: selex.PreparedRequest[Any] = client.prepare_request(operation_type(**parameters))

        async def attempt_call() -> Json | None:
            try:
                return dataclasses.asdict(await client.call(request, ATTEMPT_TIMEOUT_S))
            except selex.OutcomeUnknownError:
                return None
            except selex.SelexError as error:
                return {"error": repr(error)}

        return attempt_call

    def _prepare_http_attempt(self, operation: Json) -> Attempt:
        port, key = self.cluster.gateway_port, f"call-{len(self.calls)}"

        async def attempt_call() -> Json | None:
            try:
                status, body = await send_http_request(port, "POST /v1/call", operation, key)
            except OSError:
                return None
            return None if status in (429, 503, 504) else dict(json.loads(body))

        return attempt_call

    def _prepare_command_attempt(self, operation: Json) -> Attempt:
        arguments: list[object] = ["--json", "--timeout", 60]
        for name, value in operation.items():
            if name == "portfolios":
                arguments += value
            else:
                is_positional = name in POSITIONAL_PARAMETERS
                arguments.append(value if is_positional else f"--{name.replace('_', '-')}={value}")
        self.command_count += 1

        async def attempt_call() -> Json | None:
            try:
                return dict(json.loads(await self.cluster.run_command("call", *arguments)))
            except ChildProcessError as error:
                return {"error": str(error)}
            finally:
                self.command_count -= 1

        return attempt_call


async def _settle_call(call: Call, attempt_call: Attempt, delays: list[float]) -> None:
    """After each delay, sends the request until it has an outcome."""
    for delay in delays:
        await asyncio.sleep(delay)
        call.attempt_count += 1
        while (outcome := await attempt_call()) is None:
            call.attempt_count += 1
            await asyncio.sleep(0.05)
        call.accepted_at = min(call.accepted_at, time.monotonic())
        call.outcomes.append(outcome)
