"""Starts the processes that the tests use, on loopback ports that the system assigns."""

import json
import os
import re
import secrets
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import tomllib

SELEX = os.environ["SELEX"]
STARTUP_TIMEOUT_S = 60
TOKEN = secrets.token_hex(32)
AUTHORIZATION = {"Authorization": f"Bearer {TOKEN}"}


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + STARTUP_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {STARTUP_TIMEOUT_S} s"
        time.sleep(0.05)


class Cluster:
    """The sample state of `selex init`, in which firm-100 owns portfolios 0, 10, 20 and so on."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.replicas: list[subprocess.Popen[bytes]] = []
        self.workers: list[subprocess.Popen[bytes]] = []
        self.servers_by_port: dict[int, subprocess.Popen[str]] = {}

    def build_command(self, name: str, *arguments: object) -> list[str]:
        return [SELEX, name, "--cluster", str(self.directory), *map(str, arguments)]

    def run_command(self, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = self.build_command(name, *arguments)
        return subprocess.run(command, capture_output=True, text=True, timeout=STARTUP_TIMEOUT_S)

    def get_key_path(self, name: str = "clearing-house-0") -> Path:
        return self.directory / "clients" / f"{name}.key"

    def is_ready(self) -> bool:
        reports = json.loads(self.run_command("status", "--json").stdout)["replicas"]
        return all(report["status"] and report["status"]["is_ready"] for report in reports)

    @contextmanager
    def pause_replicas(self, indexes: Iterable[int]) -> Iterator[None]:
        processes = [self.replicas[index] for index in indexes]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
            # The other threads run on until the one that receives the signal is scheduled.
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            yield
        finally:
            for process in processes:
                process.send_signal(signal.SIGCONT)

    def set_faults(self, index: int, **faults: bool) -> None:
        settings = tomllib.loads((self.directory / f"replica-{index}/replica.toml").read_text())
        url = f"http://{settings['metrics_address']}/faults"
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(url, json.dumps(faults).encode(), headers, method="PUT")
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()

    @contextmanager
    def start_server(self, name: str, *arguments: object) -> Iterator[int]:
        """Yields the port of a gateway or dashboard, and ends it with SIGKILL."""
        token_path = self.directory / "gateway.token"
        token_path.touch(0o600)
        token_path.write_text(TOKEN)
        environment = os.environ | {"SELEX_TOKEN_FILE": str(token_path)}
        command = self.build_command(name, "--listen", "127.0.0.1:0", *arguments)
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, text=True, env=environment
        ) as process:
            try:
                assert process.stdout is not None
                match = re.search(r"127\.0\.0\.1:(\d+)", process.stdout.readline())
                assert match, f"selex {name} did not start"
                self.servers_by_port[int(match[1])] = process
                yield int(match[1])
            finally:
                process.kill()


@contextmanager
def start_cluster(
    directory: Path, replica_count: int, *init_arguments: object, worker_count: int = 0
) -> Iterator[Cluster]:
    cluster = Cluster(directory / "cluster")
    if worker_count:
        init_arguments += ("--workers", worker_count)
    cluster.run_command("init", "--replicas", replica_count, *init_arguments).check_returncode()
    try:
        for index in range(replica_count):
            arguments = ["--replica", index, "--enable-fault-injection"]
            with open(directory / f"replica-{index}.log", "wb") as log:
                command = cluster.build_command("replica", *arguments)
                cluster.replicas.append(subprocess.Popen(command, stdout=log, stderr=log))
                for worker in range(1, worker_count + 1):
                    arguments = ["--replica", index, "--worker", worker]
                    command = cluster.build_command("worker", *arguments)
                    cluster.workers.append(subprocess.Popen(command, stdout=log, stderr=log))
        wait_until(cluster.is_ready)
        yield cluster
    finally:
        for process in cluster.replicas + cluster.workers:
            process.kill()
            process.wait()
