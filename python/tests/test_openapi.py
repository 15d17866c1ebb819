"""Real responses of the gateway match its OpenAPI document, including the integer formats."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import openapi_spec_validator
import pytest
from harness import SELEX, TOKEN, Cluster, start_cluster
from openapi_schema_validator import OAS31Validator, oas31_format_checker
from test_gateway import Response, post_operation, send_request, start_gateway

BOOK_DIRECTORY = Path(__file__).parents[2] / "examples" / "futures"
READ = {"operation": "get_margin", "portfolio": "GSI-HOUSE-01"}
DEPOSIT = {**READ, "operation": "adjust_collateral", "amount": "1.00"}
ABOVE_INT32 = 4_000_000_000


class DocumentedGateway:
    """Validates each response against the schema of its route and status."""

    def __init__(self, port: int) -> None:
        self.port = port
        self.document = send_request(port, "/openapi.json", None, {})[1]
        self.call_route = self.document["paths"]["/v1/call"]["post"]

    def validate_body(self, body: object, description: dict[str, Any]) -> None:
        schema = description["content"]["application/json"]["schema"]
        schema = {**schema, "components": self.document["components"]}
        OAS31Validator(schema, format_checker=oas31_format_checker).validate(body)

    def post_operation(self, operation: object, **headers: str) -> Response:
        status, body = post_operation(self.port, operation, **headers)
        self.validate_body(body, self.call_route["responses"][str(status)])
        return status, body

    def post_batch(self, calls: list[dict[str, object]]) -> Response:
        route, batch = self.document["paths"]["/v1/batch"]["post"], {"calls": calls}
        self.validate_body(batch, route["requestBody"])
        headers = {"Content-Type": "application/json"}
        status, body = send_request(self.port, "/v1/batch", json.dumps(batch), headers)
        self.validate_body(body, route["responses"][str(status)])
        return status, body

    def get_changes(self, query: str, **headers: str) -> Response:
        status, body = send_request(self.port, f"/v1/changes?{query}", None, headers)
        route = self.document["paths"]["/v1/changes"]["get"]
        self.validate_body(body, route["responses"][str(status)])
        return status, body


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("selex")
    with start_cluster(directory, 4, "--import", BOOK_DIRECTORY) as cluster:
        run_client_command(cluster, "update", 2, "--roles", "clearing_house,prices")
        yield cluster


@pytest.fixture
def gateway(cluster: Cluster) -> Iterator[DocumentedGateway]:
    with start_gateway(cluster, "--timeout", 30) as port:
        yield DocumentedGateway(port)


def run_client_command(cluster: Cluster, *arguments: object) -> None:
    command = [SELEX, "client", *map(str, arguments), "--cluster", str(cluster.directory)]
    subprocess.run(command, check=True)


def test_every_operation_and_its_changes_match(
    cluster: Cluster, gateway: DocumentedGateway
) -> None:
    openapi_spec_validator.validate(gateway.document)
    request_body, response = (
        gateway.call_route["requestBody"],
        gateway.call_route["responses"]["200"],
    )
    requests, replies = (
        {name: example["value"] for name, example in body["examples"].items()}
        for body in (it["content"]["application/json"] for it in (request_body, response))
    )
    variants = gateway.document["components"]["schemas"]["Operation"]["oneOf"]
    names = [variant["properties"]["operation"]["enum"][0] for variant in variants]
    with cluster.start_server("gateway", "--key-file", cluster.get_key_path("GSI")) as firm_port:
        firm_gateway = DocumentedGateway(firm_port)
        position = firm_gateway.get_changes("")[1]["next_position"]
        for name in sorted(names, key=lambda name: replies[name]["sequence"]):
            gateway.validate_body(requests[name], request_body)
            gateway.validate_body(replies[name], response)
            assert gateway.post_operation(requests[name])[0] == 200, name
        last_sequence = gateway.post_operation(DEPOSIT)[1]["sequence"]
        changes: list[dict[str, Any]] = []
        while not changes or changes[-1]["sequence"] < last_sequence:
            batch = firm_gateway.get_changes(f"from_position={position}")[1]
            position, changes = batch["next_position"], changes + batch["changes"]
    assert len(changes) > 5, json.dumps(changes)


def test_work_results_above_int64_match(gateway: DocumentedGateway) -> None:
    replies = (gateway.post_operation(DEPOSIT)[1] for _ in range(64))
    assert any(reply["work_result"] >= 1 << 63 for reply in replies)


def test_owner_above_int32_matches(
    cluster: Cluster, gateway: DocumentedGateway, tmp_path: Path
) -> None:
    run_client_command(cluster, "add", ABOVE_INT32, "--new-key-file", tmp_path / "new.key")
    operations = [{"operation": "open_portfolio", "owner": f"id:{ABOVE_INT32}"}]
    operations += [{"operation": "get_margin"}, {"operation": "get_positions"}]
    for operation in operations:
        assert gateway.post_operation({**operation, "portfolio": "NEW"})[1]["owner"] == ABOVE_INT32


def test_errors_match(cluster: Cluster, gateway: DocumentedGateway, tmp_path: Path) -> None:
    cases: list[tuple[object, dict[str, str], int]] = [
        ({"operation": "get_group_margin", "portfolios": [0]}, {}, 400),
        ({**READ, "unknown": 1}, {}, 400),
        (READ, {"idempotency_key": "k" * 256}, 400),
        (READ, {"request_timeout": "-1"}, 400),
        (READ, {"authorization": ""}, 401),
        (READ, {"authorization": f"Bearer {TOKEN[::-1]}"}, 401),
        (DEPOSIT, {"idempotency_key": "a"}, 200),
        ({**DEPOSIT, "amount": "2.00"}, {"idempotency_key": "a"}, 409),
        ("x" * (512 << 10), {}, 413),
        (READ, {"content_type": "text/plain"}, 415),
        ({**READ, "portfolio": "ABSENT"}, {}, 422),
        (READ, {"request_timeout": "0.000001"}, 503),
        (READ, {"idempotency_key": "b", "content_type": "text/plain"}, 504),
    ]
    for operation, headers, expected_status in cases:
        status, body = gateway.post_operation(operation, **headers)
        assert status == expected_status, body
    assert gateway.get_changes("from=1")[0] == 400
    assert gateway.get_changes("", Authorization="")[0] == 401
    assert gateway.get_changes(f"from_sequence={1 << 63}")[0] == 409

    key_path = tmp_path / "revoked.key"
    run_client_command(cluster, "add", 900, "--new-key-file", key_path)
    run_client_command(cluster, "revoke", 900)
    with cluster.start_server("gateway", "--key-file", key_path) as port:
        revoked_gateway = DocumentedGateway(port)
        assert revoked_gateway.post_operation(READ)[0] == 403
        assert revoked_gateway.get_changes("from_sequence=1")[0] == 403


def test_batch_with_a_reply_and_an_error_matches(gateway: DocumentedGateway) -> None:
    calls: list[dict[str, object]] = [
        {"request": {**READ, "portfolio": portfolio}, "idempotency_key": key}
        for portfolio, key in [(READ["portfolio"], "existing"), ("ABSENT", "absent")]
    ]
    _, body = gateway.post_batch(calls)
    assert [result["status"] for result in body["results"]] == [200, 422]
