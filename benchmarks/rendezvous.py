"""Gives the machines of a run one start time, and collects their files on the first generator's.

Each machine sends its host name and the run's name, receives the start time, and later sends a tar
archive. The connections are not authenticated, like the fault switches of such a cluster.
"""

import shutil
import socket
import tarfile
import time
from pathlib import Path

from cluster import HOST_NAME

RETRY_INTERVAL_S = 0.1
BUFFER_BYTES = 1 << 20


class Collector:
    """The first generator's side."""

    def __init__(self, port, run_name, hosts, timeout_s):
        self.streams = []
        missing = {f"{host} {run_name}\n".encode(): host for host in hosts}
        with socket.create_server(("", port), backlog=len(hosts) + 1) as server:
            server.settimeout(timeout_s)
            while missing:
                try:
                    connection, _ = server.accept()
                    connection.settimeout(timeout_s)
                    stream = connection.makefile("rwb", BUFFER_BYTES)
                    greeting = stream.readline(1024)
                except TimeoutError:
                    names = " ".join(sorted(missing.values()))
                    raise SystemExit(f"run {run_name} was not started on {names}") from None
                connection.settimeout(None)
                if missing.pop(greeting, None):
                    self.streams.append(stream)

    def send_start_time(self, start_time):
        for stream in self.streams:
            stream.write(b"%d\n" % start_time)
            stream.flush()

    def receive_files(self, directory):
        for stream in self.streams:
            with tarfile.open(fileobj=stream, mode="r|", bufsize=BUFFER_BYTES) as archive:
                for member in filter(tarfile.TarInfo.isfile, archive):
                    with (directory / Path(member.name).name).open("xb") as file:
                        shutil.copyfileobj(archive.extractfile(member), file, BUFFER_BYTES)


class Participant:
    """Any other machine's side."""

    def __init__(self, address, run_name, timeout_s):
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                self.connection = socket.create_connection(address)
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    raise SystemExit(f"cannot join run {run_name} at {address}: {error}") from None
                time.sleep(RETRY_INTERVAL_S)
        self.stream = self.connection.makefile("rwb", BUFFER_BYTES)
        self.stream.write(f"{HOST_NAME} {run_name}\n".encode())
        self.stream.flush()

    def receive_start_time(self):
        line = self.stream.readline()
        if not line:
            raise SystemExit("the first generator did not start the run")
        return int(line)

    def send_files(self, directory):
        buffers = {"bufsize": BUFFER_BYTES, "copybufsize": BUFFER_BYTES}
        with tarfile.open(fileobj=self.stream, mode="w|", **buffers) as archive:
            for path in directory.iterdir():
                archive.add(path, path.name)
        self.stream.flush()
        self.connection.shutdown(socket.SHUT_WR)

    def wait_for_end(self):
        """Returns once the first generator's command has ended."""
        self.stream.read()
