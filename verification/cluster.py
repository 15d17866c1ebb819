"""Runs replicas and a gateway on loopback with the commands of docs/operations.md."""

import asyncio
import csv
import itertools
import json
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from book import NODE_INDEX_BIT_COUNT, TABLE_NODE_KIND
from checker import Call
from risk import Json

REPLICAS = range(10)
FAULT_LIMIT = 3
# Some commands wait forever for a cluster that has stopped.
COMMAND_TIMEOUT_S = 90
GATEWAY_TIMEOUT_S = 5


async def send_http_request(
    port: int, method_and_path: str, body: Json | str, headers: dict[str, str] | None = None
) -> tuple[int, bytes]:
    """Returns the status and the body. Raises `OSError` if the response is incomplete."""
    content = body if isinstance(body, str) else json.dumps(body)
    lines = [f"{method_and_path} HTTP/1.1", f"Host: 127.0.0.1:{port}", "Connection: close"]
    lines += ["Content-Type: application/json", f"Content-Length: {len(content)}"]
    lines += [f"{name}: {value}" for name, value in (headers or {}).items()]
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        writer.write("\r\n".join([*lines, "", content]).encode())
        head = await reader.readuntil(b"\r\n\r\n")
        length = re.search(rb"content-length: (\d+)", head)
        return int(head.split()[1]), await reader.readexactly(int(length[1]) if length else 0)
    except asyncio.IncompleteReadError as error:
        raise ConnectionError(f"port {port} closed the connection") from error
    finally:
        writer.close()


def create_clock_environment(offset_s: int) -> dict[str, str]:
    """Returns the environment of a process whose system clock is `offset_s` ahead."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise FileNotFoundError("a clock offset needs the Debian package libfaketime")
    settings = {"FAKETIME": f"{offset_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    return os.environ | settings | {"LD_PRELOAD": str(library)}


def get_process_name(replica: int, worker: int) -> str:
    """`worker` is 0 for the coordinator."""
    return f"replica-{replica}-worker-{worker}" if worker else f"replica-{replica}"


class Cluster:
    def __init__(
        self,
        program: str,
        work_directory: Path,
        directory: Path | None = None,
        replica_count: int = len(REPLICAS),
        worker_count: int = 0,
    ) -> None:
        """`directory` is that of an existing cluster. By default, it is in `work_directory`."""
        self.replicas = range(replica_count)
        # The separate workers of each replica.
        self.workers = range(1, worker_count + 1)
        self.fault_limit = (replica_count - 1) // 3
        # The most that any replica's system clock has been ahead of this machine's.
        self.max_clock_offset_s = 0
        # Those that have had injected faults. `None` if someone else injects them.
        self.faulty_replicas: set[int] | None = None if directory else set()
        self.program = program
        self.work_directory = work_directory
        self.directory = directory or work_directory / "cluster"
        self.archive = work_directory / "archive"
        self.replica_directories = dict.fromkeys(self.replicas, self.directory)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.administrative_calls: list[Call] = []
        # While this socket is bound, Linux assigns its port to no other socket, even between two
        # gateway processes. It never listens, so the gateway can bind the port with SO_REUSEADDR.
        self.port_reservation = socket.socket()
        self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_reservation.bind(("127.0.0.1", 0))
        self.gateway_port: int = self.port_reservation.getsockname()[1]
        self.gateway_token = secrets.token_hex(32)
        self.gateway_key_path = work_directory / "gateway.key"

    def get_key_path(self, name: str) -> Path:
        return self.directory / "clients" / f"{name}.key"

    async def run_command(self, name: str, *arguments: object) -> str:
        """Returns the standard output. Raises `ChildProcessError` if the command fails."""
        return await self.run_program(name, "--cluster", self.directory, *arguments)

    async def run_program(self, *arguments: object) -> str:
        """Like `run_command`, for a command without `--cluster`."""
        command = [self.program, *map(str, arguments)]
        result = await asyncio.to_thread(
            subprocess.run, command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
        )
        if result.returncode:
            raise ChildProcessError(f"{command} failed: {result.stderr}{result.stdout}")
        return result.stdout

    async def create_cluster(self, command: str, *arguments: object) -> None:
        """`command` is `init` or `restore`."""
        shape = ["--replicas", len(self.replicas), "--workers", len(self.workers)]
        await self.run_command(command, *shape, *arguments)
        self._nest_worker_disks(self.replicas)

    def _nest_worker_disks(self, replicas: Iterable[int]) -> None:
        """Moves each worker's data into its replica's, so a wipe or a rollback covers both."""
        for replica, worker in itertools.product(replicas, self.workers):
            directory = self.replica_directories[replica] / get_process_name(replica, worker)
            disk = self.get_data_directory(replica).absolute() / f"worker-{worker}"
            if (directory / "data").exists():
                (directory / "data").rename(disk)
            settings = directory / "worker.toml"
            settings.write_text(settings.read_text().replace('"data"', f'"{disk}"'))

    def list_process_names(self, replicas: Iterable[int]) -> list[str]:
        return [get_process_name(it, worker) for it in replicas for worker in [0, *self.workers]]

    def get_settings_path(self, replica: int, worker: int) -> Path:
        directory = self.replica_directories[replica] / get_process_name(replica, worker)
        return directory / ("worker.toml" if worker else "replica.toml")

    def start_replicas(self, replicas: Iterable[int], clock_offset_s: int = 0) -> None:
        self.max_clock_offset_s = max(self.max_clock_offset_s, clock_offset_s)
        environment = create_clock_environment(clock_offset_s) if clock_offset_s else None
        for replica, worker in itertools.product(replicas, [0, *self.workers]):
            self.start_replica_process(replica, worker, environment)

    def start_replica_process(
        self, replica: int, worker: int, environment: dict[str, str] | None = None
    ) -> None:
        arguments: list[object] = ["worker", "--worker", worker] if worker else ["replica"]
        arguments += ["--cluster", self.replica_directories[replica], "--replica", replica]
        arguments += ["--core-count", 2, "--enable-fault-injection"]
        self.start_process(get_process_name(replica, worker), *arguments, environment=environment)

    def kill_replicas(self, replicas: Iterable[int]) -> None:
        self.kill_processes(self.list_process_names(replicas))

    def signal_replicas(self, replicas: Iterable[int], number: signal.Signals) -> None:
        for name in self.list_process_names(replicas):
            self.processes[name].send_signal(number)

    def restart_gateway(self) -> None:
        self.kill_processes({"gateway"} & self.processes.keys())
        token_path = self.work_directory / "gateway.token"
        token_path.touch(0o600)
        token_path.write_text(self.gateway_token)
        arguments = ["--cluster", self.directory, "--listen", f"127.0.0.1:{self.gateway_port}"]
        shutil.copy(self.get_key_path("firm-100"), self.gateway_key_path)
        arguments += ["--key-file", self.gateway_key_path, "--timeout", GATEWAY_TIMEOUT_S]
        self.start_process("gateway", "gateway", "--token-file", token_path, *arguments)

    async def send_gateway_request(
        self, method_and_path: str, body: Json | str, headers: dict[str, str]
    ) -> tuple[int, bytes]:
        headers = headers | {"Authorization": f"Bearer {self.gateway_token}"}
        return await send_http_request(self.gateway_port, method_and_path, body, headers)

    def kill_processes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def get_data_directory(self, replica: int) -> Path:
        return self.replica_directories[replica] / f"replica-{replica}" / "data"

    def restart_with_disks(self, disks: dict[int, Path | None]) -> None:
        """Restarts each replica on a copy of the given data directory, or on an empty one."""
        self.kill_replicas(disks)
        for replica, disk in disks.items():
            # Only a replacement may have been killed before it created the directory.
            is_replacement = self.replica_directories[replica] != self.directory
            if not is_replacement or self.get_data_directory(replica).exists():
                shutil.rmtree(self.get_data_directory(replica))
            if disk:
                shutil.copytree(disk, self.get_data_directory(replica))
        self.start_replicas(disks)

    async def set_faults(self, replicas: Iterable[int], faults: Json) -> None:
        for replica, worker in itertools.product(replicas, [0, *self.workers]):
            if faults and self.faulty_replicas is not None:
                self.faulty_replicas.add(replica)
            settings = self.get_settings_path(replica, worker).read_text()
            port = int(tomllib.loads(settings)["metrics_address"].rpartition(":")[2])
            status, body = await send_http_request(port, "PUT /faults", faults)
            assert status < 300, f"replica {replica} refused the faults {faults}: {body!r}"

    async def administer_cluster(self, *arguments: object) -> None:
        """Runs and records an administrative command."""
        call = Call("administrator", "administrator", {"command": str(arguments)}, time.monotonic())
        self.administrative_calls.append(call)
        output = await self.run_program(*arguments, "--cluster", self.directory, "--timeout", 60)
        call.accepted_at = time.monotonic()
        call.outcomes = [{"sequence": int(it)} for it in re.findall(r"sequence (\d+)", output)]

    def start_archiver(self) -> None:
        self.start_process(
            "archive", "archive", "--cluster", self.directory, "--output", self.archive
        )

    async def read_archive(self, last_sequence: int) -> list[Json]:
        """Ends the archive with `last_sequence` or later, and returns its records."""
        self.kill_processes({"archive"} & self.processes.keys())
        await self.run_command(
            "archive", "--output", self.archive, "--until-sequence", last_sequence
        )
        sources = ["--archive", self.archive, "--source-cluster", self.directory]
        await self.run_program("audit", *sources)
        output = await self.run_program("history", *sources)
        return [json.loads(line) for line in output.splitlines()]

    async def count_largest_table_nodes(self) -> int:
        """Counts them in an export, where each trade's key starts with its node's identifier."""
        output_directory = self.work_directory / "export"
        await self.run_command("export", "--output", output_directory)
        rows = csv.DictReader((output_directory / "retained_trades.csv").read_text().splitlines())
        shutil.rmtree(output_directory)
        nodes = {int(row["key"][:16], 16) for row in rows}
        return max(
            Counter(
                node >> NODE_INDEX_BIT_COUNT for node in nodes if node >> 60 == TABLE_NODE_KIND
            ).values(),
            default=0,
        )

    async def replace_replica(self, replica: int) -> None:
        """Starts a new member in the slot. The old process keeps running, if it still does."""
        output_directory = self.work_directory / f"new-{len(self.administrative_calls)}"
        # Scenarios also replace while correct replicas restart, which the command would refuse.
        arguments = ["--replica", replica, "--output", output_directory, "--force"]
        await self.administer_cluster("replace", *arguments, "--workers", len(self.workers))
        for name in self.list_process_names([replica]):
            if old_process := self.processes.pop(name, None):
                self.processes[f"retired-{old_process.pid}"] = old_process
        self.replica_directories[replica] = output_directory
        self._nest_worker_disks([replica])
        self.start_replicas([replica])

    async def wait_until_repaired(self, poll_interval_s: float = 0.5) -> None:
        """Waits until `selex status` shows that no replica uses a tolerated fault."""
        while True:
            await asyncio.sleep(poll_interval_s)
            try:
                status = json.loads(await self.run_command("status", "--json"))
            except ChildProcessError:
                continue
            if status["tolerated_fault_count"] == self.fault_limit:
                return

    def list_exited_processes(self) -> list[str]:
        return [
            name
            for name, process in self.processes.items()
            if process.poll() is not None and not name.startswith("retired")
        ]

    def start_process(
        self, name: str, *arguments: object, environment: dict[str, str] | None = None
    ) -> None:
        with open(self.work_directory / f"{name}.log", "ab") as log:
            command = [self.program, *map(str, arguments)]
            self.processes[name] = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment
            )
