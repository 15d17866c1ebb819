"""A cluster on this machine whose processes a script starts and stops as an operator would."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from request_path import ROOT, WARM_UP_S
from schedule import format_workload

STEP_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.1
# The time for the load generators to connect their clients.
CONNECTION_S = 10


class Cluster:
    """A process is a replica and a worker, or None for the coordinator. Each may have its own build."""

    def __init__(self, directory, options):
        self.directory, self.options, self.children = directory, options, {}
        self.cluster_flag = f"--cluster={directory / 'cluster'}"
        self.replicas = range(options.replicas)
        self.workload_path = directory / "load.toml"
        self.generators = {}
        self.started_at = time.monotonic()

    def run_command(self, *arguments, program=None):
        command = [program or self.options.selex, *arguments, self.cluster_flag]
        return subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=STEP_TIMEOUT_S
        )

    def check_command(self, *arguments, program=None):
        result = self.run_command(*arguments, program=program)
        assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def print_step(self, text):
        print(f"{time.monotonic() - self.started_at:5.1f} s: {text}", flush=True)

    def list_workers(self, replica):
        return sorted(worker for other, worker in self.children if other == replica and worker)

    def list_arguments(self, replica, worker):
        role = ["worker", f"--worker={worker}"] if worker else ["replica"]
        threads = ["--execution-thread-count=2"] if worker or not self.options.workers else []
        # Coordinators that each use all cores would pin their threads to the same ones.
        core_count = max(len(os.sched_getaffinity(0)) // self.options.replicas, 1)
        return [*role, f"--replica={replica}", f"--core-count={core_count}", *threads]

    def start_process(self, replica, worker, program=None):
        command = [program or self.options.selex, *self.list_arguments(replica, worker)]
        with (self.directory / f"replica-{replica}-{worker or 0}.log").open("a") as log:
            child = subprocess.Popen([*command, self.cluster_flag], stdout=log, stderr=log)
        self.children[replica, worker] = child

    def drain_process(self, replica, worker):
        self.check_command(
            "drain", f"--replica={replica}", *([f"--worker={worker}"] if worker else [])
        )

    def stop_processes(self, processes, stop=subprocess.Popen.terminate):
        children = [self.children.pop(process) for process in processes]
        for child in children:
            stop(child)
        for child in children:
            child.wait()

    def wait_for_status(self, predicate):
        """Returns the first status that satisfies `predicate`."""
        deadline = time.monotonic() + STEP_TIMEOUT_S
        while time.monotonic() < deadline:
            for process, child in self.children.items():
                assert child.poll() is None, f"process {process} has exited"
            if predicate(status := self.get_status()):
                return status
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(self.run_command("status").stdout)

    def wait_until_healthy(self):
        def has_workers(report):
            expected_count = max(len(self.list_workers(report["replica"])), 1)
            own = report["status"]
            return own["worker_count"] == expected_count and own["incomplete_bucket_count"] == 0

        self.wait_for_status(
            lambda status: status["faulty_count"] == 0 and all(map(has_workers, status["replicas"]))
        )

    def create_cluster(self, workload_name, duration_s, **phase_keys):
        """Starts the processes, with the state of a load that is to last for `duration_s`."""
        workload = tomllib.loads((ROOT / f"workloads/{workload_name}.toml").read_text())
        workload["state"]["portfolio_count"] = self.options.portfolio_count
        phase = workload["phase"][0] | phase_keys | {"rate": self.options.rate}
        phase.pop("load", None)
        phases = [phase | {"duration_s": seconds} for seconds in (WARM_UP_S, duration_s)]
        workload |= {"phase": phases, "fault": []}
        self.workload_path.write_text(format_workload(workload))
        flags = [
            f"--replicas={self.options.replicas}",
            f"--workers={self.options.workers}",
        ]
        self.check_command("init", *flags, f"--workload={self.workload_path}")
        for replica in self.replicas:
            path = self.directory / f"cluster/replica-{replica}/replica.toml"
            path.write_text("\n".join([*self.options.settings, path.read_text()]))
            for worker in [None, *range(1, self.options.workers + 1)]:
                self.start_process(replica, worker)
        self.wait_until_healthy()

    def list_bench_arguments(self):
        workload_flag = f"--workload={self.workload_path}"
        return [
            "bench",
            self.cluster_flag,
            workload_flag,
            f"--seed={self.options.seed}",
        ]

    def start_load(self, programs):
        """Starts one load generator with each of `programs`, and waits for the end of the warm-up."""
        start_time = int(time.time()) + CONNECTION_S
        for index, program in enumerate(programs):
            report_path = self.directory / f"share-{index}.json"
            flags = [f"--generator={index}/{len(programs)}", f"--start-at={start_time}"]
            command = [
                program,
                *self.list_bench_arguments(),
                *flags,
                f"--report={report_path}",
            ]
            with report_path.with_suffix(".log").open("w") as log:
                self.generators[report_path] = subprocess.Popen(command, stdout=log, stderr=log)
        time.sleep(max(start_time + WARM_UP_S - time.time(), 0))
        self.started_at = time.monotonic()

    def check_load(self, program):
        """Waits for the load, checks every reply with `program`, and returns the report."""
        is_running = all(generator.poll() is None for generator in self.generators.values())
        for path, generator in self.generators.items():
            assert generator.wait() == 0, path.with_suffix(".log").read_text()[-2000:]
        assert is_running, "the load has ended before the last step; raise --duration-s"
        histories = [path.with_suffix(".history") for path in self.generators]
        report_path = self.directory / "report.json"
        command = [program, *self.list_bench_arguments(), f"--report={report_path}"]
        subprocess.run([*command, "--merge", *histories], check=True)
        return json.loads(report_path.read_text())


def add_cluster_arguments(parser, worker_count, portfolio_count, rate):
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--workers", type=int, default=worker_count, help="separate, per replica")
    parser.add_argument("--portfolio-count", type=int, default=portfolio_count)
    parser.add_argument("--rate", type=int, default=rate, help="requests per second")
    parser.add_argument("--duration-s", type=int, help="the length of the load")
    parser.add_argument("--settings", nargs="+", default=[], help="KEY=VALUE of replica.toml")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, help="keep the cluster, logs and report there")


@contextlib.contextmanager
def open_cluster(options):
    """Kills all its processes at the end."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.output or Path(directory), options)
        cluster.directory.mkdir(exist_ok=True)
        try:
            yield cluster
        finally:
            for child in [*cluster.children.values(), *cluster.generators.values()]:
                child.kill()
                child.wait()


def print_waits(report):
    """Returns the number of failed calls, and the longest wait after the warm-up in ms."""
    phase, check = report["phases"][-1], report["check"]
    failed_count = report["failed_count"] + report["unanswered_count"]
    waits_ms = enumerate((second["max_ms"] for second in report["seconds"]), -WARM_UP_S)
    longest = sorted(sorted(waits_ms, key=lambda wait: wait[1])[-8:])
    print(
        "longest waits:",
        *(f"{wait_ms:.0f} ms at {second} s," for second, wait_ms in longest),
    )
    print(
        f"{check['checked_count']} replies checked, {check['violation_count']} violations, "
        f"{failed_count} failed calls; p50/p99 {phase['p50_ms']:.0f}/{phase['p99_ms']:.0f} ms, "
        f"longest wait {phase['max_ms']:.0f} ms"
    )
    return failed_count, phase["max_ms"]
