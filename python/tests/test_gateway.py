"""`selex gateway`, through an HTTP client, against a running cluster."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest
from harness import AUTHORIZATION, TOKEN, Cluster

READ = {"operation": "get_margin", "portfolio": 0}
DEPOSIT = {"operation": "adjust_collateral", "portfolio": 0, "amount": 1}

Response = tuple[int, dict[str, Any]]


def start_gateway(cluster: Cluster, *arguments: object) -> AbstractContextManager[int]:
    return cluster.start_server("gateway", "--key-file", cluster.get_key_path(), *arguments)


@pytest.fixture
def port(cluster: Cluster) -> Iterator[int]:
    with start_gateway(cluster) as port:
        yield port


def send_request(port: int, path: str, body: str | None, headers: dict[str, str]) -> Response:
    with closing(HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
        connection.request("GET" if body is None else "POST", path, body, AUTHORIZATION | headers)
        response = connection.getresponse()
        return response.status, json.load(response)


def post_operation(port: int, operation: object, **headers: str) -> Response:
    headers = {"content_type": "application/json", **headers}
    headers = {name.replace("_", "-").title(): value for name, value in headers.items()}
    return send_request(port, "/v1/call", json.dumps(operation), headers)


def get_collateral(port: int) -> int:
    return int(post_operation(port, READ)[1]["margin"]["collateral"])


def test_unsafe_starts_are_refused(cluster: Cluster, port: int, tmp_path: Path) -> None:
    for name, token, mode in [("short", "short", 0o600), ("public", TOKEN, 0o644)]:
        (tmp_path / name).write_text(token)
        (tmp_path / name).chmod(mode)
    cases: list[tuple[list[object], str]] = [
        (["--listen", "127.0.0.1:0", "--token-file", tmp_path / "public"], "chmod it 600"),
        (["--listen", "127.0.0.1:0", "--token-file", tmp_path / "short"], "at least 32"),
        (["--listen", f"127.0.0.1:{port}"], "cannot listen"),
    ]
    for arguments, expected in cases:
        result = cluster.run_command("gateway", "--key-file", cluster.get_key_path(), *arguments)
        assert result.returncode == 1 and expected in result.stderr


def test_concurrent_repeats_execute_once(port: int) -> None:
    collateral = get_collateral(port)
    with ThreadPoolExecutor(8) as pool:
        responses = list(
            pool.map(lambda _: post_operation(port, DEPOSIT, idempotency_key="a"), range(32))
        )
    assert responses == [(200, responses[0][1])] * 32
    assert post_operation(port, {**DEPOSIT, "amount": 2}, idempotency_key="a")[0] == 409
    assert get_collateral(port) == collateral + 1


def test_repeats_after_a_crash_execute_once(cluster: Cluster) -> None:
    with start_gateway(cluster) as port:
        collateral = get_collateral(port)
        settled = post_operation(port, DEPOSIT, idempotency_key="settled")
    with cluster.pause_replicas([0, 1]), start_gateway(cluster, "--timeout", 1) as port:
        status, body = post_operation(port, DEPOSIT, idempotency_key="unknown")
        assert (status, body["code"]) == (504, "outcome_unknown")
    for _ in range(2):
        with start_gateway(cluster, "--timeout", 30) as port:
            assert post_operation(port, DEPOSIT, idempotency_key="settled") == settled
            assert post_operation(port, DEPOSIT, idempotency_key="unknown")[0] == 200
            assert post_operation(port, READ, idempotency_key="unknown")[0] == 409
            assert get_collateral(port) == collateral + 2
