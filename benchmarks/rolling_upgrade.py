#!/usr/bin/env python3
"""Follows the rolling upgrade of docs/upgrades.md under load, with a rollback before the activation.

Half of the clients have the old build throughout, and half the new one. The script fails if a
reply is wrong, or if a call fails or waits too long.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from request_path import ROOT, WARM_UP_S, create_phase_flag

PATCH_PATH = ROOT / "examples/next_release.patch"
WORKLOAD_PATH = ROOT / "workloads/trading_day.toml"
MAX_WAIT_MS = 500
STEP_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.2
# The time that the load allows for each restart of a process.
RESTART_S = 4
# The time for the load generators to connect their clients.
CONNECTION_S = 15


def build_next_release():
    """Applies the patch to a copy of the tracked files, and returns the path of that build."""
    target_directory = ROOT / "target/next-release"
    source_directory = target_directory / "source"
    shutil.rmtree(source_directory, ignore_errors=True)
    for name in subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines():
        (source_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, source_directory / name)
    subprocess.run(
        ["git", "apply", "--directory", source_directory.relative_to(ROOT), PATCH_PATH],
        cwd=ROOT,
        check=True,
    )
    command = ["cargo", "build", "--release", "-p", "selex", "--target-dir", target_directory]
    subprocess.run(command, cwd=source_directory, check=True)
    return target_directory / "release/selex"


class Cluster:
    """Runs each process with a build of its own. A process is a replica and a worker, or None."""

    def __init__(self, directory, options):
        self.directory, self.options, self.children = directory, options, {}
        self.cluster_flag = f"--cluster={directory / 'cluster'}"
        self.workers = list(range(1, options.workers + 1))
        self.started_at = time.monotonic()

    def run_command(self, program, *arguments):
        command = [program, *arguments, self.cluster_flag]
        return subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=STEP_TIMEOUT_S
        )

    def check_command(self, program, *arguments):
        result = self.run_command(program, *arguments)
        assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
        print(result.stdout, end="")

    def check_refusal(self, expected_message, program, *arguments):
        result = self.run_command(program, *arguments)
        assert result.returncode != 0, f"{arguments} succeeded"
        assert expected_message in result.stderr, result.stderr
        print(result.stderr.splitlines()[-1])

    def list_arguments(self, replica, worker):
        role = ["worker", f"--worker={worker}"] if worker else ["replica"]
        threads = ["--execution-thread-count=2"] if worker or not self.workers else []
        return [*role, f"--replica={replica}", *threads]

    def start_process(self, program, replica, worker):
        command = [program, *self.list_arguments(replica, worker), self.cluster_flag]
        with (self.directory / f"replica-{replica}-{worker or 0}.log").open("a") as log:
            self.children[replica, worker] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_process(self, replica, worker):
        if self.options.drain and (not worker or len(self.workers) > 1):
            flags = [f"--replica={replica}", *([f"--worker={worker}"] if worker else [])]
            self.check_command(self.options.old, "drain", *flags)
        child = self.children.pop((replica, worker))
        child.terminate()
        child.wait()

    def wait_until_healthy(self):
        deadline = time.monotonic() + STEP_TIMEOUT_S
        while time.monotonic() < deadline:
            for process, child in self.children.items():
                assert child.poll() is None, f"process {process} has exited"
            status = json.loads(self.run_command(self.options.old, "status", "--json").stdout)
            if status["faulty_count"] == 0 and all(
                report["status"]["worker_count"] == max(len(self.workers), 1)
                for report in status["replicas"]
            ):
                return
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(self.run_command(self.options.old, "status").stdout)

    def install_build(self, program, replica):
        """Even replicas restart their coordinator first, so either side of a link is the newer."""
        for worker in [None, *self.workers][:: -1 if replica % 2 else 1]:
            stopped_at = time.monotonic()
            self.stop_process(replica, worker)
            self.start_process(program, replica, worker)
            self.wait_until_healthy()
            print(
                f"{stopped_at - self.started_at:5.1f} s: replica {replica},",
                f"worker {worker}" if worker else "coordinator",
                f"to the {'new' if program == self.options.new else 'old'} build;",
                f"healthy after {time.monotonic() - stopped_at:.1f} s",
            )


def upgrade_cluster(cluster, options):
    old, new, replicas = options.old, options.new, range(options.replicas)
    revision = json.loads(cluster.run_command(old, "status", "--json").stdout)
    revision = str(revision["replicas"][0]["status"]["versions"]["revision"] + 1)
    # The patch's rule refuses this weight. Client 0 is the administrator.
    update_weight = ["client", "update", "0", "--weight=101"]
    for replica in replicas[:-1]:
        cluster.install_build(new, replica)
    cluster.check_command(new, "upgrade", "show")
    cluster.check_refusal("needs an upgrade", new, "upgrade", "activate", revision)
    cluster.install_build(new, replicas[-1])
    cluster.check_command(new, *update_weight)
    for program in (old, new):
        for replica in replicas[: options.rollback_count]:
            cluster.install_build(program, replica)
    cluster.check_command(new, "upgrade", "activate", revision)
    cluster.check_refusal("exceeds the limit", old, *update_weight)
    for worker in [None, *cluster.workers]:
        cluster.stop_process(0, worker)
        message = f"revision {revision} is in force"
        cluster.check_refusal(message, old, *cluster.list_arguments(0, worker))
        cluster.start_process(new, 0, worker)
        cluster.wait_until_healthy()
    cluster.check_command(old, "upgrade", "show")


def measure_upgrade(cluster, options):
    """Returns the report of a load that lasts for the whole upgrade."""
    state = f"portfolio_count = {options.portfolio_count}"
    workload_path, report_path = cluster.directory / "load.toml", cluster.directory / "report.json"
    workload_path.write_text(WORKLOAD_PATH.read_text().replace("portfolio_count = 500000", state))
    flags = [f"--replicas={options.replicas}", f"--workers={options.workers}"]
    cluster.check_command(options.old, "init", *flags, f"--workload={workload_path}")
    for replica in range(options.replicas):
        for worker in [None, *cluster.workers]:
            cluster.start_process(options.old, replica, worker)
    cluster.wait_until_healthy()
    restart_count = (options.replicas + 2 * options.rollback_count + 1) * (options.workers + 1)
    duration_s = options.duration_s or restart_count * RESTART_S
    bench = ["bench", cluster.cluster_flag, "--workload", workload_path, f"--seed={options.seed}"]
    bench += [create_phase_flag(workload_path, [options.rate], duration_s)]
    start_time = int(time.time()) + CONNECTION_S
    histories = [cluster.directory / f"share-{index}.history" for index in range(2)]
    for index, program in enumerate([options.old, options.new]):
        flags = [f"--generator={index}/2", f"--start-at={start_time}"]
        command = [program, *bench, *flags, "--report", histories[index].with_suffix(".json")]
        cluster.children[histories[index]] = subprocess.Popen(command)
    time.sleep(max(start_time + WARM_UP_S - time.time(), 0))
    cluster.started_at = time.monotonic()
    upgrade_cluster(cluster, options)
    elapsed_s = time.monotonic() - cluster.started_at
    assert elapsed_s < duration_s, f"the upgrade took {elapsed_s:.0f} s; raise --duration-s"
    for history in histories:
        assert cluster.children[history].wait() == 0, "a load generator failed"
    # Only the new build can read the final state.
    command = [options.new, *bench, "--report", report_path, "--merge", *histories]
    subprocess.run(command, check=True)
    return json.loads(report_path.read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", type=Path, default=ROOT / "target/release/selex")
    parser.add_argument("--new", type=Path, help=f"[default: build it with {PATCH_PATH.name}]")
    parser.add_argument("--build-only", action="store_true", help="print the new build's path")
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--workers", type=int, default=1, help="separate workers per replica")
    parser.add_argument("--rollback-count", type=int, default=2, help="replicas that go back")
    parser.add_argument("--portfolio-count", type=int, default=50_000)
    parser.add_argument("--rate", type=int, default=3000, help="requests per second")
    parser.add_argument("--duration-s", type=int, help="the length of the load")
    parser.add_argument("--drain", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, help="keep the cluster, logs and report there")
    options = parser.parse_args()
    options.new = options.new or build_next_release()
    if options.build_only:
        return print(options.new)
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.output or Path(directory), options)
        cluster.directory.mkdir(exist_ok=True)
        try:
            report = measure_upgrade(cluster, options)
        finally:
            for child in cluster.children.values():
                child.kill()
                child.wait()
    phase, check = report["phases"][-1], report["check"]
    failed_count = report["failed_count"] + report["unanswered_count"]
    print("longest wait in each second, ms:", *(f"{it['max_ms']:.0f}" for it in report["seconds"]))
    print(
        f"{check['checked_count']} replies checked, {check['violation_count']} violations, "
        f"{failed_count} failed calls; p50/p99 {phase['p50_ms']:.0f}/{phase['p99_ms']:.0f} ms, "
        f"longest wait {phase['max_ms']:.0f} ms"
    )
    raise SystemExit(int(failed_count > 0 or phase["max_ms"] > MAX_WAIT_MS))


if __name__ == "__main__":
    main()
