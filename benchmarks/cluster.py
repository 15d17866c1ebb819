"""A cluster directory, with what each machine needs to find its own roles."""

import json
import os
import re
import shutil
import socket
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

MACHINE_SCRIPT = Path(__file__).with_name("machine.sh")
HOST_NAME = os.environ.get("HOST_NAME") or socket.gethostname()
STATUS_INTERVAL_S = 0.3


@dataclass(frozen=True)
class Role:
    """A coordinator or a worker. `kind` and `index` are its arguments to machine.sh."""

    name: str
    host: str
    replica: int
    kind: str
    index: int


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.settings = json.loads((directory / "machine.json").read_text())
        self.selex = self.settings["SELEX"]
        self.data_directory = Path(self.settings["DATA_DIRECTORY"])
        self.environment = {**self.settings, **os.environ, "SELEX_CLUSTER": str(directory)}
        self.environment["SELEX"] = self.selex
        self.roles, self.generator_hosts = parse_hosts((directory / "hosts").read_text())

    def get_command(self, kind, index, *arguments):
        return [MACHINE_SCRIPT, kind, str(index), self.directory / "hosts", *arguments]

    def get_status(self):
        command = [self.selex, "status", "--json"]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        if not result.stdout:
            raise SystemExit(f"`selex status` failed: {result.stderr}")
        return json.loads(result.stdout)

    def list_hosts(self):
        return {*self.generator_hosts, *(role.host for role in self.roles)}

    def get_metrics_address(self, role):
        [path] = (self.directory / role.name).glob("*.toml")
        return tomllib.loads(path.read_text())["metrics_address"]

    def wait_until_healthy(self, options, absent_hosts):
        """Also waits until no request is being ordered. Returns the count of unhealthy replicas.

        It does not wait for the replicas that have a process on one of `absent_hosts`.
        """
        exempt_replicas = {role.replica for role in self.roles if role.host in absent_hosts}
        deadline, previous_sequence = time.monotonic() + options.health_timeout, None
        while True:
            status = self.get_status()
            states = {it["replica"]: it["state"] for it in status["replicas"] if not is_healthy(it)}
            sequence = status["applied_sequence"]
            is_idle = sequence is not None and sequence == previous_sequence
            if is_idle and len(states.keys() - exempt_replicas) <= options.unhealthy_count:
                return len(states)
            if time.monotonic() > deadline:
                message = (
                    f"after {options.health_timeout:g} s the cluster is not idle and healthy: "
                    f"it is at request {sequence}, and these replicas are faulty or lack workers: "
                    f"{states}"
                )
                is_tolerable = is_idle and len(states) <= status["max_fault_count"]
                if options.straggler_timeout is None or not is_tolerable:
                    raise SystemExit(message)
                print(f"warning: {message}")
                return len(states)
            previous_sequence = sequence
            time.sleep(STATUS_INTERVAL_S)


def is_healthy(report):
    # A suspicion can outlast the traffic that caused it.
    if report["state"] not in ("healthy", "suspected"):
        return False
    return report["status"]["worker_count"] == report["status"]["progress"]["expected_worker_count"]


def parse_hosts(text):
    """Returns the roles, and the host of each load generator process."""
    rows = [line.split() for line in text.splitlines() if line]
    if not rows or rows[-1][:1] != ["generators:"] or len(rows[-1]) < 2:
        raise SystemExit("the last line of HOSTS must be `generators: HOST...`")
    if len({len(row) for row in rows[:-1]}) != 1:
        raise SystemExit("each replica in HOSTS must have the same number of workers")
    roles = []
    for replica, (coordinator, *workers) in enumerate(rows[:-1]):
        roles.append(Role(f"replica-{replica}", coordinator, replica, "coordinator", replica))
        for offset, host in enumerate(workers):
            name = f"replica-{replica}-worker-{offset + 1}"
            roles.append(Role(name, host, replica, "worker", replica * len(workers) + offset))
    return roles, rows[-1][1:]


def create_cluster(options):
    parse_hosts(options.hosts.read_text())
    settings = {
        "SELEX": options.selex,
        "DATA_DIRECTORY": str(options.data_directory.absolute()),
        "MARKER_DIRECTORY": str(options.data_directory.absolute()),
        "FIRST_PORT": str(options.first_port),
        "CACHE_BYTES": str(options.cache_bytes),
    }
    if options.execution_thread_count:
        settings["SELEX_EXECUTION_THREAD_COUNT"] = str(options.execution_thread_count)
    if tomllib.loads(options.workload.read_text()).get("cost", {}).get("sleep"):
        settings["SELEX_SLEEPING_EXECUTIONS"] = "true"
    directory = options.cluster
    environment = {**os.environ, **settings, "SELEX_CLUSTER": str(directory)}
    command = [MACHINE_SCRIPT, "init", "0", options.hosts, options.workload]
    subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
    if options.service_settings:
        path, line = directory / "cluster.toml", f'service = "{options.service_settings}"'
        path.write_text(re.sub("(?m)^service = .*", line, path.read_text()))
    shutil.copyfile(options.hosts, directory / "hosts")
    shutil.copyfile(options.workload, directory / "workload.toml")
    (directory / "machine.json").write_text(json.dumps(settings, indent=2) + "\n")
