"""Records the firm's change feed and `selex status` while the traffic runs."""

import asyncio
import dataclasses
import itertools
import json
import time
import tomllib
from contextlib import suppress

import selex

from book import FIRM
from checker import StatusSample
from cluster import Cluster
from risk import Json

FETCH_TIMEOUT_S = 2
STATUS_INTERVAL_S = 0.5


class Monitors:
    def __init__(self, cluster: Cluster, from_sequence: int) -> None:
        self.cluster = cluster
        self.client = selex.AsyncClient(cluster.directory, cluster.get_key_path(FIRM))
        self.next_sequence = from_sequence
        cluster_id = tomllib.loads((cluster.directory / "cluster.toml").read_text())["id"]
        self.next_position = f"{from_sequence}@{cluster_id}"
        self.progress = asyncio.Condition()
        self.changes: list[Json] = []
        self.status_samples: list[StatusSample] = []

    async def follow_changes(self) -> None:
        """Fetches batches through Python and HTTP in turn, each from the other's position."""
        for fetch_batch in itertools.cycle([self._fetch_with_python, self._fetch_with_http]):
            with suppress(OSError):
                batch = await fetch_batch()
                self.changes += batch["changes"]
                self.next_sequence = batch["next_sequence"]
                self.next_position = batch["next_position"]
                async with self.progress:
                    self.progress.notify_all()

    async def wait_for_changes(self, last_sequence: int) -> None:
        async with self.progress:
            await self.progress.wait_for(lambda: self.next_sequence > last_sequence)

    async def sample_status(self) -> None:
        while True:
            started_at, message = time.monotonic(), ""
            try:
                await self.cluster.run_command("status")
            except ChildProcessError as error:
                message = str(error)
            sample = StatusSample(started_at, time.monotonic(), not message, message)
            self.status_samples.append(sample)
            await asyncio.sleep(STATUS_INTERVAL_S)

    async def _fetch_with_python(self) -> Json:
        batch = await self.client.fetch_changes(
            from_position=self.next_position, timeout=FETCH_TIMEOUT_S
        )
        return dataclasses.asdict(batch)

    async def _fetch_with_http(self) -> Json:
        request = f"GET /v1/changes?from_position={self.next_position}"
        headers = {"Request-Timeout": str(FETCH_TIMEOUT_S)}
        status, body = await self.cluster.send_gateway_request(request, {}, headers)
        if status in (429, 503, 504):
            raise TimeoutError
        assert status == 200, f"{request} has status {status}: {body!r}"
        return dict(json.loads(body))
