"""One attempt of a request through the Python package, the gateway or `selex call`."""

import asyncio
import json
import math
import re
import subprocess
from collections.abc import Awaitable, Callable
from typing import Any

import selex

from book import FIRM, FIRM_IDS, HOUSE, OTHER_OWNERS
from cluster import Cluster
from model import has_required_role, list_portfolio_names
from risk import Json

POSITIONAL_PARAMETERS = ("portfolio", "source", "destination", "buyer", "seller")
# The others can fail depending on the state, or have another form on the command line.
COMMAND_OPERATIONS = (
    "get_margin",
    "get_trade",
    "check_order",
    "book_trade",
    "clear_trade",
    "reserve_margin",
    "adjust_collateral",
    "transfer_position",
    "settle_portfolio",
    "close_out",
    "port_portfolio",
)
EXIT_STATUS_FAILURES = {4: "expired", 5: "outcome_unknown"}
KEY_UNRESOLVED_PATTERN = re.compile(r"sequence (\d+) may have used the idempotency key")

# Takes the timeout in seconds. Returns the outcome, or else the name of the failure.
Attempt = Callable[[float], Awaitable[Json | str]]


class Routes:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.command_count = 0
        self.clients = {
            name: selex.AsyncClient(cluster.directory, cluster.get_key_path(name))
            for name in (*FIRM_IDS, HOUSE, "prices")
        }

    def prepare_attempt(self, route: str, client: str, operation: Json, key: str | None) -> Attempt:
        """Only in Python are all attempts one request. Elsewhere `key` must identify them."""
        match route:
            case "python":
                request = self.clients[client].prepare_request(operation, idempotency_key=key)
                return lambda timeout_s: self._call_python(client, request, timeout_s)
            case "http":
                assert client == FIRM, "the gateway has only the firm's key"
                return lambda timeout_s: self._call_gateway(operation, key, timeout_s)
            case _:
                return self._prepare_command_attempt(client, operation, key)

    def prepare_raw_attempt(self, body: str, key: str | None) -> Attempt:
        """Sends `body` to the gateway, whether or not it is JSON."""
        return lambda timeout_s: self._call_gateway(body, key, timeout_s)

    def _prepare_command_attempt(self, client: str, operation: Json, key: str | None) -> Attempt:
        """The command prints a rejection without its sequence number, which the checker needs.

        So later attempts repeat `key` through Python, and must get the same message.
        """
        rejection: Json | None = None
        repeat: Attempt | None = None

        async def run_attempt(timeout_s: float) -> Json | str:
            nonlocal rejection, repeat
            if rejection and repeat:
                outcome = await repeat(timeout_s)
                if isinstance(outcome, str):
                    return outcome
                is_equal = rejection["error"] == f"error: {outcome.get('message')}\n"
                return outcome if is_equal else rejection | {"repeat": outcome}
            outcome = await self._call_command(client, operation, key, timeout_s)
            if key and isinstance(outcome, dict) and "rejected:" in outcome.get("error", ""):
                rejection, repeat = outcome, self.prepare_attempt("python", client, operation, key)
                return "rejected"
            return outcome

        return run_attempt

    async def _call_python(
        self, client: str, request: selex.PreparedRequest[Any], timeout_s: float
    ) -> Json | str:
        try:
            return dict(await self.clients[client].call(request, timeout_s))
        except selex.ExpiredError:
            return "expired"
        except selex.OverloadedError:
            return "overloaded"
        except selex.OutcomeUnknownError as error:
            first_use = KEY_UNRESOLVED_PATTERN.search(str(error))
            return describe_unresolved_key(int(first_use[1])) if first_use else "outcome_unknown"
        except selex.RejectedError as error:
            return {"code": "rejected", "message": str(error), "sequence": error.sequence}

    async def _call_gateway(
        self, operation: Json | str, key: str | None, timeout_s: float
    ) -> Json | str:
        headers = {"Request-Timeout": str(timeout_s)} | ({"Idempotency-Key": key} if key else {})
        try:
            status, body = await self.cluster.send_gateway_request(
                "POST /v1/call", operation, headers
            )
        except OSError:
            return "disconnected"
        outcome = dict(json.loads(body))
        return str(outcome["code"]) if status in (429, 503, 504) else outcome

    async def _call_command(
        self, client: str, operation: Json, key: str | None, timeout_s: float
    ) -> Json | str:
        command = [self.cluster.program, "call", "--cluster", str(self.cluster.directory)]
        # The command takes whole seconds.
        command += ["--as", client, "--json", f"--timeout={math.ceil(timeout_s)}"]
        command += [f"--idempotency-key={key}"] if key else []
        self.command_count += 1
        try:
            command += _format_arguments(operation)
            result = await asyncio.to_thread(subprocess.run, command, capture_output=True)
        finally:
            self.command_count -= 1
        if result.stdout:
            return dict(json.loads(result.stdout))
        return EXIT_STATUS_FAILURES.get(result.returncode) or {"error": result.stderr.decode()}


def describe_unresolved_key(sequence: int) -> str:
    """Returns the failure of a call whose key the request with `sequence` may have used."""
    return f"key_unresolved at {sequence}"


def is_command_possible(client: str, operation: Json) -> bool:
    """The command gets only valid requests. Only a fill of the wrong order can be rejected."""
    names = list_portfolio_names(operation)
    return (
        operation["operation"] in COMMAND_OPERATIONS
        and has_required_role(client, operation)
        and all(name.startswith("GSI-") and name not in OTHER_OWNERS for name in names)
    )


def _format_arguments(operation: Json) -> list[str]:
    parameters = dict(operation)
    arguments = [parameters.pop("operation")]
    arguments += [parameters.pop(name) for name in POSITIONAL_PARAMETERS if name in parameters]
    flags = [name for name in ("confirm", "allow_deficit") if parameters.pop(name, False)]
    arguments += [f"--{name.replace('_', '-')}" for name in flags]
    return arguments + [f"--{name.replace('_', '-')}={it}" for name, it in parameters.items()]
