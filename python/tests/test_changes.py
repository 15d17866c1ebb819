"""A firm follows its own changes through Python and HTTP."""

import asyncio
import dataclasses
import itertools
import re
import threading
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import jsonschema
import pytest
from harness import Cluster
from test_gateway import send_request

import selex


def test_every_interface_gives_the_same_changes_of_only_this_firm(cluster: Cluster) -> None:
    key_path = cluster.get_key_path("firm-100")
    firm = selex.Client(cluster.directory, key_path)
    house = selex.Client(cluster.directory, cluster.get_key_path("clearing-house-0"))
    start = firm.fetch_changes().next_sequence
    replies = [
        house.call(selex.AdjustCollateral(portfolio=portfolio, amount=5))
        for portfolio in (0, 1, 10)
    ]
    changes = list(itertools.islice(firm.watch(start), 2))
    assert [change.sequence for change in changes] == [replies[0].sequence, replies[2].sequence]
    assert firm.fetch_changes(changes[1].sequence + 1, timeout=1).changes == []

    async def resume_watch() -> selex.Change:
        async with selex.AsyncClient(cluster.directory, key_path) as client:
            return await anext(client.watch(changes[0].sequence + 1))

    assert asyncio.run(resume_watch()) == changes[1]

    with cluster.start_server("gateway", "--key-file", key_path) as port:
        path = f"/v1/changes?from_sequence={changes[1].sequence}"
        status, batch = send_request(port, path, None, {})
        assert (status, batch["changes"]) == (200, [dataclasses.asdict(changes[1])])
        components = send_request(port, "/openapi.json", None, {})[1]["components"]
        jsonschema.validate(batch, components["schemas"]["ChangeBatch"])
        assert send_request(port, "/v1/changes?from=1", None, {})[0] == 400


def test_position_advances_without_changes_and_names_its_cluster(cluster: Cluster) -> None:
    firm = selex.Client(cluster.directory, cluster.get_key_path("firm-100"), timeout=2)
    house = selex.Client(cluster.directory, cluster.get_key_path("clearing-house-0"))
    sequence = house.call(selex.AdjustCollateral(portfolio=1, amount=5)).sequence
    batches = (batch for batch in firm.watch_batches() if not batch.changes)
    position = next(batch.next_position for batch in batches if batch.next_sequence > sequence)
    deposit = house.call(selex.AdjustCollateral(portfolio=0, amount=5))
    assert next(firm.watch(from_position=position)).sequence == deposit.sequence

    with pytest.raises(selex.ForeignPositionError, match="not from this cluster"):
        firm.fetch_changes(from_position="1@" + "0" * 32)
    with pytest.raises(selex.ForeignPositionError, match="has not ordered"):
        firm.fetch_changes(10**12, timeout=30)
    with pytest.raises(ValueError, match="not a position"):
        firm.fetch_changes(from_position=position[:-1])
    with pytest.raises(ValueError, match="not both"):
        firm.fetch_changes(1, from_position=position)


async def start_proxies(cluster: Cluster, directory: Path, is_connected: asyncio.Event) -> None:
    """Writes a cluster.toml whose client addresses drop connections until `is_connected` is set."""

    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            while is_connected.is_set() and (segment := await reader.read(1 << 16)):
                writer.write(segment)

    async def handle_connection(
        port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        replies, requests = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(forward_bytes(reader, requests), forward_bytes(replies, writer))

    text = (cluster.directory / "cluster.toml").read_text()
    for port in re.findall(r'client_address = "127\.0\.0\.1:(\d+)"', text):
        server = await asyncio.start_server(partial(handle_connection, int(port)), "127.0.0.1", 0)
        text = text.replace(f':{port}"', f':{server.sockets[0].getsockname()[1]}"')
    (directory / "cluster.toml").write_text(text)


def test_watch_has_exactly_the_changes_after_it_returns(
    cluster: Cluster, client: selex.Client
) -> None:
    deposit = selex.AdjustCollateral(portfolio=3, amount=5)
    with selex.Client(cluster.directory, cluster.get_key_path("firm-103")) as firm:
        client.call(deposit)
        changes = firm.watch()
        expected = client.call(deposit).sequence
        time.sleep(2)
        # A feed that opened at its first iteration would begin with this deposit.
        timer = threading.Timer(1, client.call, [deposit])
        timer.start()
        first_change = next(changes)
        timer.join()
        assert first_change.sequence == expected


def test_feeds_that_open_during_an_outage_have_exactly_the_later_changes(
    cluster: Cluster, client: selex.Client, tmp_path: Path
) -> None:
    key_path = cluster.get_key_path("firm-102")
    deposit = selex.AdjustCollateral(portfolio=2, amount=5)

    async def check_first_changes() -> None:
        is_connected = asyncio.Event()
        await start_proxies(cluster, tmp_path, is_connected)
        client.call(deposit)
        async with selex.AsyncClient(tmp_path, key_path, timeout=1) as async_firm:
            with selex.Client(tmp_path, key_path, timeout=1) as firm:
                with pytest.raises(TimeoutError):
                    await async_firm.fetch_position()
                openings = asyncio.gather(
                    async_firm.fetch_position(60), asyncio.to_thread(firm.watch)
                )
                await asyncio.sleep(3)
                is_connected.set()
                position, changes = await asyncio.wait_for(openings, 60)
                expected = client.call(deposit).sequence
                first_changes = await asyncio.gather(
                    anext(async_firm.watch(from_position=position)),
                    asyncio.to_thread(lambda: next(changes)),
                )
        assert [change.sequence for change in first_changes] == [expected] * 2

    asyncio.run(check_first_changes())


def test_gateway_opens_a_feed_between_two_calls(cluster: Cluster, client: selex.Client) -> None:
    deposit = selex.AdjustCollateral(portfolio=3, amount=5)
    with cluster.start_server("gateway", "--key-file", cluster.get_key_path("firm-103")) as port:
        earlier = client.call(deposit).sequence
        status, batch = send_request(port, "/v1/changes", None, {})
        assert (status, batch["changes"]) == (200, [])
        assert earlier < batch["next_sequence"] <= client.call(deposit).sequence
