#!/usr/bin/env python3
"""Counts the TCP packets per request of separately connected firms, and checks every reply.

It runs ten replicas in a new network namespace, so it needs root, `unshare`, `tc` and `ss`.
"""

import argparse
import itertools
import json
import math
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import traffic_control
from processes import sleep_until
from schedule import Table, create_phases, format_workload, parse_fault, parse_phase

ROOT = Path(__file__).resolve().parent.parent
REPLICA_COUNT = 10
# The time for the cluster to start and for the clients to connect.
START_DELAY_S = 8
# It is set once the script has executed itself in its own network namespace.
NAMESPACE_VARIABLE = "PACKETS_HAS_NAMESPACE"


@dataclass(frozen=True)
class Sample:
    packet_counts: Counter[tuple[str, str]]
    drop_count: int


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--selex", default=ROOT / "target/release/selex", help="the build to measure")
    add("--report-selex", help="the build that merges and checks; 0.5 reports no mean wait")
    add("--workload", type=Path, default=ROOT / "workloads/connected_firms.toml")
    phases = [parse_phase(text) for text in ("800x3", "800x10")]
    add("--phases", nargs="+", type=parse_phase, default=phases, metavar="RATExSECONDS/TIMEOUT_MS")
    add("--faults", nargs="+", type=parse_fault, default=[], metavar="KIND:REPLICAS@AT+SECONDS")
    add("--firm-count", type=int, help="default: the workload's")
    add("--cost-ms", type=float, help="the time for which each execution sleeps")
    add("--execution-thread-count", type=int, default=2, help="of each worker")
    add("--workers", type=int, default=0, help="separate, per replica")
    add("--round-trip-ms", type=float, help="between any two replicas, and to the clients")
    add("--packet-limit-per-s", type=int, help="of each coordinator's clients, in each direction")
    add("--queue-ms", type=int, default=250, help="the queue's capacity at that limit")
    add("--limit-peers", action="store_true", help="also queue its packets to peers and workers")
    add("--seed", type=int, default=1)
    add("--output", type=Path, help="keep the cluster, logs and report in this new directory")
    return parser.parse_args()


def create_workload(options: argparse.Namespace) -> Table:
    workload = tomllib.loads(options.workload.read_text())
    phases = create_phases(workload, options.phases)
    workload |= {"seed": options.seed, "phase": phases, "fault": options.faults}
    if options.firm_count:
        workload["state"]["firm_count"] = options.firm_count
    if options.cost_ms:
        workload["cost"] = {"min_ms": options.cost_ms, "max_ms": options.cost_ms, "sleep": True}
    if options.round_trip_ms:
        replicas = list(range(REPLICA_COUNT))
        workload["site"] = [{"replicas": replicas, "round_trip_ms": options.round_trip_ms}]
    return workload


def record_samples(options: argparse.Namespace, start_time: int) -> list[Sample]:
    """Returns a sample for the start of each phase, and one for the end of the last."""
    samples = []
    durations_s = (phase["duration_s"] for phase in options.phases)
    for unix_time in itertools.accumulate(durations_s, initial=start_time):
        sleep_until(unix_time)
        samples.append(Sample(traffic_control.read_counters(), traffic_control.read_drop_count()))
        if options.packet_limit_per_s and unix_time == start_time:
            limit_per_s = options.packet_limit_per_s
            traffic_control.limit_packets(limit_per_s, options.queue_ms, options.limit_peers)
    return samples


def print_phase(phase: Table, first: Sample, last: Sample) -> None:
    mean = f"{phase['mean_ms']:.0f}" if "mean_ms" in phase else "?"
    print(
        f"{phase['start_s']:g}+{phase['duration_s']:g} s:"
        f" accepted {phase['accepted_per_s']:.0f} of {phase['offered_per_s']:.0f}/s;"
        f" wait mean {mean}, p50 {phase['p50_ms']:.0f}, p99 {phase['p99_ms']:.0f},"
        f" longest {phase['max_ms']:.0f} ms; refused {phase['refused_share']:.0%},"
        f" failed {phase['failed_share']:.0%}; {last.drop_count - first.drop_count} packets dropped"
    )
    request_count = max(phase["offered_per_s"] * phase["duration_s"], 1)
    accepted_count = max(phase["accepted_per_s"] * phase["duration_s"], 1)
    counts = last.packet_counts - first.packet_counts
    for direction in traffic_control.DIRECTION_SELECTORS:
        kinds = (kind for kind, _, _ in traffic_control.KIND_FLAGS)
        ratios = {kind: counts[direction, kind] / request_count for kind in kinds}
        parts = ", ".join(f"{kind} {ratio:.2f}" for kind, ratio in ratios.items())
        total = sum(ratios.values())
        print(
            f"  packets per request {direction:3} {total:5.2f}: {parts};"
            f" per accepted one {total * request_count / accepted_count:.2f}"
        )


def run_measurement(options: argparse.Namespace, directory: Path) -> int:
    """Returns the exit code of the check."""
    workload_path, report_path = directory / "workload.toml", directory / "report.json"
    workload_path.write_text(format_workload(create_workload(options)))
    flags = [f"--cluster={directory / 'cluster'}", f"--workload={workload_path}"]
    os.environ["SELEX_EXECUTION_THREAD_COUNT"] = str(options.execution_thread_count)
    os.environ |= {"SELEX_PROTOCOL_THREAD_COUNT": "1", "SELEX_CACHE_BYTES": str(64 << 20)}
    traffic_control.install_counters()
    topology = [f"--replicas={REPLICA_COUNT}", f"--workers={options.workers}"]
    subprocess.run(
        [options.selex, "init", *flags, *topology], check=True, stdout=subprocess.DEVNULL
    )
    flags = ["bench", *flags, "--no-pin", "--stall-timeout-s=20"]
    start_time, log_path = math.ceil(time.time() + START_DELAY_S), directory / "bench.log"
    share = ["--generator=0/1", f"--start-at={start_time}", f"--report={directory / 'share.json'}"]
    merge = [f"--report={report_path}", "--merge", str(directory / "share.history")]
    with log_path.open("w") as log:
        with subprocess.Popen([options.selex, *flags, *share], stdout=log, stderr=log):
            samples = record_samples(options, start_time)
        command = [options.report_selex or options.selex, *flags, *merge]
        exit_code = subprocess.run(command, stdout=log, stderr=log).returncode
    if report_path.exists():
        report = json.loads(report_path.read_text())
        for phase, pair in zip(report["phases"], itertools.pairwise(samples), strict=True):
            print_phase(phase, *pair)
        print(
            f"{report['polled_share']:.0%} polled, {report['unanswered_count']} unanswered,"
            f" {report['check']['checked_count']} replies checked,"
            f" {report['check']['violation_count']} violations"
        )
    if exit_code:
        print(log_path.read_text()[-3000:], file=sys.stderr)
    return exit_code


def main() -> None:
    options = parse_options()
    if not os.environ.get(NAMESPACE_VARIABLE):
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as directory:
        if options.output:
            options.output.mkdir(parents=True)
        raise SystemExit(run_measurement(options, options.output or Path(directory)))


if __name__ == "__main__":
    main()
