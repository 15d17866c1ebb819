#!/usr/bin/env python3
"""Measures backups and the restore after the loss of a whole cluster, on one machine.

The portfolios and requests are those of `full_scale`. The restored cluster's replies and objects are
checked against a serial execution of all requests to both clusters.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from schedule import format_toml

ROOT = Path(__file__).resolve().parent.parent
REPLICA_COUNT = 4
WORKER_COUNT = 2
# A worker's cores in docs/performance.md.
WORKER_CORE_COUNT = 8
BLOCK_BYTES = 512
SOURCES = "--backup backup --archive archive --source-cluster old"


class Drill:
    def __init__(self, options):
        self.options = options
        self.history_paths = []

    def create_command(self, arguments):
        return [self.options.selex, *arguments.split()]

    def run_command(self, arguments, cores=None):
        """Returns the standard output, the seconds and the resource usage."""
        prefix = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        command, started_at = prefix + self.create_command(arguments), time.monotonic()
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            raise SystemExit(f"`selex {arguments}` failed: {output}")
        return output, time.monotonic() - started_at, usage

    def measure_command(self, name, arguments, cores=None):
        output, seconds, usage = self.run_command(arguments, cores)
        print(*(line + "\n" for line in output.splitlines() if "Applied" in line), end="")
        read_mb, written_mb = (
            n * BLOCK_BYTES / 1e6 for n in (usage.ru_inblock, usage.ru_oublock)
        )
        print(
            f"{name}: {seconds:.1f} s, CPU {usage.ru_utime + usage.ru_stime:.1f} s, "
            f"read {read_mb:.0f} MB, wrote {written_mb:.0f} MB ({written_mb / seconds:.0f} MB/s), "
            f"memory {usage.ru_maxrss / 1e3:.0f} MB",
            flush=True,
        )

    @contextlib.contextmanager
    def run_in_background(self, arguments, log_name):
        """Kills the command and its children at the end."""
        with Path(log_name).open("w") as log:
            command = self.create_command(arguments)
            process = subprocess.Popen(
                command, stdout=log, stderr=log, start_new_session=True
            )
        try:
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def write_workload(self, duration_s):
        workload = tomllib.loads((ROOT / "workloads/full_scale.toml").read_text())
        del workload["fault"]
        workload["state"]["portfolio_count"] = self.options.portfolio_count
        phase = {
            "rate": self.options.rate,
            "duration_s": duration_s,
            "keyed_share": 1.0,
        }
        workload["phase"] = [workload["phase"][0] | phase]
        lines = (f"{key} = {format_toml(value)}\n" for key, value in workload.items())
        Path("workload.toml").write_text("".join(lines))

    def send_load(self, cluster, duration_s):
        """Sends and checks requests. Fails on any violation."""
        self.write_workload(duration_s)
        number = len(self.history_paths)
        report_path = Path(f"run-{number}/report.json")
        report_path.parent.mkdir()
        earlier = "".join(f" --earlier-history {path}" for path in self.history_paths)
        self.run_command(
            f"bench --cluster {cluster} --workload workload.toml --report {report_path} "
            f"--seed {self.options.seed + number} --shared-connections{earlier}"
        )
        self.history_paths += report_path.parent.glob("*.history")
        report = json.loads(report_path.read_text())
        print(
            f"load on {cluster}: p99 {report['phases'][0]['p99_ms']:.0f} ms, "
            f"{report['check']['checked_count']} replies checked, "
            f"{report['check']['violation_count']} violations",
            flush=True,
        )

    def back_up_cluster(self):
        """Returns the last accepted request."""
        self.write_workload(self.options.duration_s)
        flags = f"--replicas {REPLICA_COUNT} --standbys 0 --workload workload.toml"
        self.run_command(f"init --cluster old {flags}")
        with self.run_in_background("up --cluster old", "old.log"):
            self.run_command(
                "archive --cluster old --output archive --until-sequence 0"
            )
            # A barrier would be a request that the checker does not know.
            backup = "backup --cluster old --output backup --min-sequence 0"
            self.measure_command("first backup", backup)
            with self.run_in_background(
                f"{backup} --interval {self.options.interval_s}", "log"
            ):
                self.send_load("old", self.options.duration_s)
            for line in Path("log").read_text().splitlines():
                print("update in", line.split()[3], line.partition(". Fetched")[2])
            self.send_load("old", self.options.duration_s)
            sequence = json.loads(self.run_command("status --cluster old --json")[0])[
                "applied_sequence"
            ]
            self.run_command(
                f"archive --cluster old --output archive --until-sequence {sequence}"
            )
        for path in Path("old").glob("replica-*"):
            shutil.rmtree(path)
        return sequence

    def restore_cluster(self, sequence):
        workers = ", ".join(["'127.0.0.1'"] * WORKER_COUNT)
        replica = f"[[replicas]]\ncoordinator = '127.0.0.1'\nworkers = [{workers}]\n"
        defaults = "[defaults]\nfirst_port = 17400\ncache_bytes = 500000000\n"
        Path("hosts.toml").write_text(defaults + replica * REPLICA_COUNT)
        evict_files("backup", "archive")
        self.measure_command(
            "restore",
            f"restore {SOURCES} --cluster new --hosts hosts.toml --standbys 0 "
            f"--accept-loss-after {sequence}",
        )
        cores = sorted(os.sched_getaffinity(0))[:WORKER_CORE_COUNT]
        for replica in range(REPLICA_COUNT):
            for flag in ["", *(f" --worker {n + 1}" for n in range(WORKER_COUNT))]:
                load = f"load --cluster new --backup backup --changes new/changes --replica {replica}"
                if replica == 0:
                    evict_files("backup", "new/changes")
                    self.measure_command(
                        f"load{flag or ' of a coordinator'}", load + flag, cores
                    )
                else:
                    self.run_command(load + flag)
        shutil.copy("old/generated_state.toml", "new")
        self.send_load("new", 2)


def evict_files(*directories):
    """Removes synced files from the page cache."""
    for directory in directories:
        for path in filter(Path.is_file, Path(directory).rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--portfolio-count", type=int, default=10_000, help="of 200 KB each"
    )
    parser.add_argument("--rate", type=int, default=1000, help="requests/s")
    parser.add_argument(
        "--duration-s", type=int, default=20, help="of each of the two loads"
    )
    parser.add_argument(
        "--interval-s", type=int, default=5, help="between updates of the backup"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--selex", type=Path, default=ROOT / "target/release/selex")
    options = parser.parse_args()
    options.selex = options.selex.resolve()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        drill = Drill(options)
        drill.restore_cluster(drill.back_up_cluster())


if __name__ == "__main__":
    main()
