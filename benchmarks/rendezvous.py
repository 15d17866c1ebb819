"""Lets all machines begin a step together, and collects their files on the first generator's.

Each machine sends its host name and the step's name. It then exchanges JSON lines and tar archives
with the first generator. The connections are not authenticated, like the fault switches of such a
cluster.
"""

import json
import shutil
import socket
import tarfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from cluster import HOST_NAME

RETRY_INTERVAL_S = 0.1
BUFFER_BYTES = 1 << 20
GREETING_TIMEOUT_S = 2
# The share of the machines that a step may lack. It may always lack one.
MAX_ABSENT_SHARE = 0.1
# How long a step waits for machines that the previous one lacked.
KNOWN_ABSENCE_TIMEOUT_S = 1


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        self.connection, self.stream = connection, connection.makefile("rwb", BUFFER_BYTES)

    def send_message(self, message: object) -> None:
        self.stream.write(json.dumps(message).encode() + b"\n")
        self.stream.flush()

    def receive_message(self) -> Any:
        if line := self.stream.readline():
            return json.loads(line)
        raise ConnectionError("the other machine has closed the connection")

    def send_files(self, paths_by_name: dict[str, Path]) -> None:
        """Also ends the sending direction."""
        with tarfile.open(fileobj=self.stream, mode="w|", bufsize=BUFFER_BYTES) as archive:
            archive.copybufsize = BUFFER_BYTES  # type: ignore[attr-defined]
            for name, path in paths_by_name.items():
                archive.add(path, name)
        self.stream.flush()
        self.connection.shutdown(socket.SHUT_WR)

    def receive_files(self, directory: Path) -> None:
        with tarfile.open(fileobj=self.stream, mode="r|", bufsize=BUFFER_BYTES) as archive:
            for member in filter(tarfile.TarInfo.isfile, archive):
                source = archive.extractfile(member)
                assert source
                with (directory / Path(member.name).name).open("xb") as file:
                    shutil.copyfileobj(source, file, BUFFER_BYTES)
        # Closing a socket with unread padding would reset the connection.
        self.wait_for_end()

    def wait_for_end(self) -> None:
        """Returns once the other machine has ended its sending direction."""
        with suppress(ConnectionResetError):
            self.stream.read()


@dataclass(frozen=True)
class Rendezvous:
    address: tuple[str, int]
    step_name: str
    timeout_s: float
    # How long the step waits for its last machines. None makes it fail without them.
    straggler_timeout_s: float | None
    # The hosts that the previous step lacked, one per line.
    absence_path: Path

    def is_collector(self) -> bool:
        return self.address[0] == HOST_NAME

    def join_step(self, data: object = None) -> Channel:
        """Passes `data` to `Collector.data`."""
        deadline = time.monotonic() + self.timeout_s
        while True:
            try:
                connection = socket.create_connection(self.address, self.timeout_s)
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    message = f"cannot join {self.step_name} at {self.address}: {error}"
                    raise SystemExit(message) from None
                time.sleep(RETRY_INTERVAL_S)
        connection.settimeout(None)
        channel = Channel(connection)
        channel.send_message([HOST_NAME, self.step_name, data])
        return channel


class Collector:
    """The first generator's side. A late machine waits in its listen queue for the step's end."""

    def __init__(self, rendezvous: Rendezvous, hosts: Iterable[str]) -> None:
        self.rendezvous = rendezvous
        self.absent_hosts = set(hosts) - {HOST_NAME}
        self.channels: dict[str, Channel] = {}
        self.data: dict[str, Any] = {}
        backlog = len(self.absent_hosts) + 1
        self.server = socket.create_server(("", rendezvous.address[1]), backlog=backlog)

    def __enter__(self) -> Self:
        rendezvous, path = self.rendezvous, self.rendezvous.absence_path
        earlier_absent_hosts = set(path.read_text().split()) if path.exists() else set()
        max_absent_count = max(len(self.absent_hosts) * MAX_ABSENT_SHARE, 1)
        deadline = time.monotonic() + rendezvous.timeout_s
        while self.absent_hosts and (now := time.monotonic()) < deadline:
            if rendezvous.straggler_timeout_s is not None:
                if self.absent_hosts <= earlier_absent_hosts:
                    deadline = min(deadline, now + KNOWN_ABSENCE_TIMEOUT_S)
                elif len(self.absent_hosts) <= max_absent_count:
                    deadline = min(deadline, now + rendezvous.straggler_timeout_s)
            with suppress(OSError, ValueError):
                self.accept_host(deadline - now)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(f"{host}\n" for host in self.absent_hosts))
        if self.absent_hosts:
            message = f"{rendezvous.step_name} lacks {' '.join(sorted(self.absent_hosts))}"
            if rendezvous.straggler_timeout_s is None:
                raise SystemExit(message)
            print(f"warning: {message}")
        return self

    def __exit__(self, *_: object) -> None:
        # The machines join the next step as soon as their connections end.
        self.server.close()
        for channel in self.channels.values():
            with suppress(OSError):
                channel.connection.shutdown(socket.SHUT_WR)

    def accept_host(self, timeout_s: float) -> None:
        self.server.settimeout(timeout_s)
        channel = Channel(self.server.accept()[0])
        channel.connection.settimeout(GREETING_TIMEOUT_S)
        host, step_name, data = channel.receive_message()
        if step_name == self.rendezvous.step_name and host in self.absent_hosts:
            channel.connection.settimeout(None)
            self.absent_hosts.remove(host)
            self.channels[host], self.data[host] = channel, data

    def call_each(self, function: Callable[[str, Channel], Any]) -> dict[str, Any]:
        """Calls `function` for all hosts concurrently. Those that fail have no result."""
        with ThreadPoolExecutor(len(self.channels) or 1) as pool:
            futures = {item[0]: pool.submit(function, *item) for item in self.channels.items()}
        for host, future in futures.items():
            if error := future.exception():
                print(f"warning: {self.rendezvous.step_name} failed on {host}: {error!r}")
        return {host: it.result() for host, it in futures.items() if not it.exception()}
