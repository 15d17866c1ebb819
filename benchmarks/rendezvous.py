"""Gives the machines of a run one start time, and collects their files on the first generator's.

Each machine sends its host name and the run's name, receives the start time, and later sends a tar
archive. For a check, it receives an archive and sends its result instead. The connections are not
authenticated, like the fault switches of such a cluster.
"""

import shutil
import socket
import tarfile
import time
from pathlib import Path

from cluster import HOST_NAME

RETRY_INTERVAL_S = 0.1
BUFFER_BYTES = 1 << 20


def send_archive(connection, stream, paths_by_name):
    """Sends the files, and ends the sending direction of `connection`."""
    buffers = {"bufsize": BUFFER_BYTES, "copybufsize": BUFFER_BYTES}
    with tarfile.open(fileobj=stream, mode="w|", **buffers) as archive:
        for name, path in paths_by_name.items():
            archive.add(path, name)
    stream.flush()
    connection.shutdown(socket.SHUT_WR)


def receive_archive(stream, directory):
    with tarfile.open(fileobj=stream, mode="r|", bufsize=BUFFER_BYTES) as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            with (directory / Path(member.name).name).open("xb") as file:
                shutil.copyfileobj(archive.extractfile(member), file, BUFFER_BYTES)


class Collector:
    """The first generator's side."""

    def __init__(self, port, run_name, hosts, timeout_s):
        self.connections, self.streams = [], []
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
                    self.connections.append(connection)
                    self.streams.append(stream)

    def send_start_time(self, start_time):
        for stream in self.streams:
            stream.write(b"%d\n" % start_time)
            stream.flush()

    def receive_files(self, directory):
        for stream in self.streams:
            receive_archive(stream, directory)

    def send_files(self, paths):
        paths_by_name = {f"{index}-{path.name}": path for index, path in enumerate(paths)}
        for connection, stream in zip(self.connections, self.streams, strict=True):
            send_archive(connection, stream, paths_by_name)

    def receive_results(self):
        """Returns whether each machine succeeded, and its text."""
        return [(stream.readline() == b"1\n", stream.read().decode()) for stream in self.streams]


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
        paths_by_name = {path.name: path for path in directory.iterdir()}
        send_archive(self.connection, self.stream, paths_by_name)

    def receive_files(self, directory):
        receive_archive(self.stream, directory)
        # Closing a socket with unread padding would reset the connection.
        self.stream.read()

    def send_result(self, is_success, text):
        self.stream.write(f"{is_success:d}\n{text}".encode())
        self.stream.flush()
        self.connection.shutdown(socket.SHUT_WR)

    def wait_for_end(self):
        """Returns once the first generator's command has ended."""
        self.stream.read()
