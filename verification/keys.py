"""Rotates the gateway's key and calls with a read-only key, under load.

The traffic repeats calls through the gateway and through Python, and so with different keys.
"""

import asyncio
import itertools
import shutil
import time
from contextlib import suppress
from pathlib import Path

import selex

from book import FIRM, OWNER, get_portfolio_name
from checker import Call
from cluster import GATEWAY_TIMEOUT_S, Cluster
from risk import Json

ROTATION_COUNT = 2
READ_INTERVAL_S = 0.05
REFUSAL_TIMEOUT_S = 2


async def add_key(cluster: Cluster, name: str, *arguments: str) -> tuple[Path, str]:
    """Returns the key's file and its public key."""
    path = cluster.work_directory / f"{name}.key"
    public_key = (await cluster.run_program("keygen", path, "--client", OWNER)).strip()
    await cluster.administer_cluster(
        "client", "add-key", OWNER, "--public-key", public_key, *arguments
    )
    return path, public_key


async def assert_refused(client: selex.AsyncClient, operation: Json) -> None:
    """The checker also reports any write in the archive that no recorded call explains."""
    with suppress(selex.UnauthorizedError, selex.OutcomeUnknownError):
        reply = await client.call(operation, REFUSAL_TIMEOUT_S)
        raise ChildProcessError(f"a key that may not send {operation} got the reply {reply}")


async def read_forever(cluster: Cluster, client: selex.AsyncClient) -> None:
    for index in itertools.cycle(range(5)):
        operation = {"operation": "get_margin", "portfolio": get_portfolio_name(index)}
        call = Call("python", FIRM, operation, time.monotonic(), attempt_count=1)
        with suppress(selex.OutcomeUnknownError):
            call.outcomes.append(await client.call(operation))
            call.accepted_at = time.monotonic()
            cluster.administrative_calls.append(call)
        await asyncio.sleep(READ_INTERVAL_S)


async def replace_gateway_key(cluster: Cluster, path: Path, public_key: str) -> None:
    shutil.copy(path, cluster.gateway_key_path)
    metrics = b""
    while public_key.encode() not in metrics:
        await asyncio.sleep(0.2)
        _, metrics = await cluster.send_gateway_request("GET /metrics", {}, {})


async def rotate_keys(cluster: Cluster) -> None:
    reader_path, _ = await add_key(cluster, "reader", "--read-only")
    reader = selex.AsyncClient(cluster.directory, reader_path)
    reads = asyncio.create_task(read_forever(cluster, reader))
    withdrawal = {"operation": "adjust_collateral", "portfolio": get_portfolio_name(0)}
    withdrawal["amount"] = "-0.01"
    keys = [await add_key(cluster, f"gateway-{index}") for index in range(ROTATION_COUNT)]
    for key in keys:
        await replace_gateway_key(cluster, *key)
        await assert_refused(reader, withdrawal)
    # The calls that the gateway has signed with an earlier key end meanwhile.
    await asyncio.sleep(GATEWAY_TIMEOUT_S)
    for path, public_key in keys[:-1]:
        await cluster.administer_cluster("client", "remove-key", OWNER, "--public-key", public_key)
        await assert_refused(selex.AsyncClient(cluster.directory, path), withdrawal)
    if not reads.cancel():
        reads.result()
