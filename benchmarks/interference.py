#!/usr/bin/env python3
"""Measures what lagging watchers or a sweep do to the live requests of a cluster on this machine.

Build first: cargo build --release --bin selex --example measure_watchers
"""

import argparse
import json
import re
import resource
import signal
import statistics
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parent.parent
WATCHER_PROGRAM = ROOT / "target/release/examples/measure_watchers"
HOST_COUNT = 6
WATCHERS_PER_HOST = 500


class Phase(NamedTuple):
    name: str
    duration_s: int
    rate: int


class Run:
    """Runs `selex bench` in the background, and samples the metrics between its phases."""

    def __init__(self, stack: ExitStack, arguments: argparse.Namespace) -> None:
        self.stack, self.arguments = stack, arguments
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.selex, self.cluster = arguments.selex, self.directory / "cluster"
        self.report_path = self.directory / "report.json"
        self.samples: list[tuple[float, dict[str, float]]] = []

    def start_process(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        """Its output goes to the file `name`."""
        with (self.directory / name).open("w") as output:
            process = subprocess.Popen(
                list(map(str, command)), stdout=output, stderr=output
            )
        self.stack.enter_context(process)
        self.stack.callback(process.send_signal, signal.SIGINT)
        return process

    def start_load(
        self, workload_name: str, portfolio_count: int, phases: list[Phase]
    ) -> None:
        """Returns once the first request is ordered."""
        text = (
            (ROOT / f"workloads/{workload_name}.toml").read_text().split("[[fault]]")[0]
        )
        header, template = text.split("[[phase]]")
        lines = template.splitlines()
        traffic = "\n".join(
            x for x in lines if not x.startswith(("duration_s", "rate", "load"))
        )
        tables = [
            f"[[phase]]\nduration_s = {p.duration_s}\nrate = {p.rate}{traffic}"
            for p in phases
        ]
        workload = self.directory / "workload.toml"
        header = re.sub(
            "portfolio_count.*", f"portfolio_count = {portfolio_count}", header
        )
        header = re.sub("seed.*", f"seed = {self.arguments.seed}", header)
        workload.write_text("\n".join([header, *tables]))
        flags = ["--cluster", str(self.cluster), "--workload", str(workload)]
        subprocess.check_output(
            [self.selex, "init", *flags, f"--replicas={self.arguments.replicas}"]
        )
        self.phases, self.bench_command = phases, [self.selex, "bench", *flags]
        # A numbered generator leaves the report and the check to a merge.
        generator_flags = ["--generator=0/1", f"--start-at={int(time.time()) + 6}"]
        self.bench = self.start_process(
            "bench.log",
            *(*self.bench_command, "--report", self.report_path),
            *(generator_flags if self.arguments.skip_check else []),
        )
        while self.bench.poll() is None:
            with suppress(OSError, KeyError):
                if self.fetch_metrics()["selex_applied_sequence"] > 0:
                    self.samples.append((time.monotonic(), self.fetch_metrics()))
                    return
            time.sleep(0.05)
        raise SystemExit((self.directory / "bench.log").read_text())

    def fetch_metrics(
        self, combine: Callable[[list[float]], float] = statistics.median
    ) -> dict[str, float]:
        """Returns each metric, combined over the replicas."""
        values = defaultdict(list)
        for path in self.cluster.glob("replica-*/replica.toml"):
            address = tomllib.loads(path.read_text())["metrics_address"]
            with urllib.request.urlopen(
                f"http://{address}/metrics", timeout=10
            ) as response:
                for line in response.read().decode().splitlines():
                    if not line.startswith("#") and "{" not in line:
                        name, value = line.split()
                        values[name].append(float(value))
        return {name: combine(samples) for name, samples in values.items()}

    def wait_for_phases(self, phase_count: int) -> None:
        """Waits until the first `phase_count` phases have ended."""
        while len(self.samples) <= phase_count:
            end_s = sum(phase.duration_s for phase in self.phases[: len(self.samples)])
            # The cluster stops soon after the last phase.
            time.sleep(max(0, self.samples[0][0] + end_s - 0.2 - time.monotonic()))
            self.samples.append((time.monotonic(), self.fetch_metrics()))

    def print_report(self) -> None:
        self.wait_for_phases(len(self.phases))
        self.bench.wait()
        if self.arguments.skip_check:
            flags = [
                f"--merge={self.report_path.with_suffix('.history')}",
                "--skip-check",
            ]
            subprocess.check_output(
                [*self.bench_command, *flags, "--report", self.report_path]
            )
        report = json.loads(self.report_path.read_text())
        print(
            "phase            live/s  ordered/s  p50 ms  p99 ms  executed/s  cores  overloaded"
        )
        for index, (phase, live) in enumerate(
            zip(self.phases, report["phases"], strict=True)
        ):
            (start_s, before), (end_s, after) = self.samples[index : index + 2]
            rates = {
                name: (after[name] - before.get(name, 0)) / (end_s - start_s)
                for name in after
            }
            print(
                f"{phase.name:16}{live['accepted_per_s']:7.0f}"
                f"{rates['selex_applied_sequence']:11.0f}{live['p50_ms']:8.1f}{live['p99_ms']:8.1f}"
                f"{live['executions_per_request'] * live['accepted_per_s']:12.0f}"
                f"{rates['process_cpu_seconds_total']:7.2f}{after['selex_overloaded']:12.0f}"
            )
        print(
            "p99 ms by second:",
            *(round(second["p99_ms"]) for second in report["seconds"]),
        )
        print(
            "peak RSS MiB:",
            max(second["rss_bytes_max"] for second in report["seconds"]) >> 20,
        )
        print("unanswered:", report["unanswered_count"], *report["errors"], flush=True)
        if not self.arguments.skip_check:
            print("violations:", report["check"]["violation_count"])


def measure_watchers(run: Run) -> None:
    arguments = run.arguments
    durations_s = {
        "connecting": 16,
        "paused": arguments.lag_s - 10,
        "resuming": 10,
        "following": 6,
    }
    run.start_load(
        "many_objects", 60_000, [Phase(*item, 15_000) for item in durations_s.items()]
    )
    hosts = {
        f"watchers-{index}.json": run.start_process(
            f"watchers-{index}.json",
            *(WATCHER_PROGRAM, run.cluster),
            *("--source-address", f"127.0.0.{index + 2}"),
            *(
                "--first-firm",
                index * WATCHERS_PER_HOST,
                "--firm-count",
                WATCHERS_PER_HOST,
            ),
            *("--first-pause-s", 6, "--last-pause-s", 6 + arguments.spread_s),
            *(
                "--resume-s",
                6 + arguments.lag_s,
                "--end-s",
                sum(durations_s.values()) - 0.5,
            ),
        )
        for index in range(HOST_COUNT)
    }
    run.print_report()
    watchers: list[Any] = []
    for name, process in hosts.items():
        exit_code, output = process.wait(), (run.directory / name).read_text()
        if exit_code != 0:
            raise SystemExit(output)
        watchers += map(json.loads, output.splitlines())
    times_s = sorted(watcher["catch_up_s"] or float("inf") for watcher in watchers)
    print(
        f"{len(watchers)} watchers got {sum(w['change_count'] for w in watchers)} changes; "
        f"caught up after {statistics.median(times_s):.1f} s (median), {times_s[-1]:.1f} s (last); "
        f"largest final lag {max(w['final_lag_s'] for w in watchers):.1f} s"
    )


def measure_catch_up(run: Run) -> None:
    """Times an archiver and a watcher on a backlog. Each keeps up with the rate that it reaches."""
    phases = [Phase("backlog", run.arguments.lag_s, 4_000), Phase("idle", 15, 2)]
    run.start_load("trading_day", 20_000, phases)
    flags = ["--cluster", run.cluster]
    archive: list[Any] = [
        run.selex,
        "archive",
        *flags,
        "--output",
        run.directory / "archive",
    ]
    subprocess.check_output([*archive, "--until-sequence=0"])
    first = int(next((run.directory / "archive").glob("*.history")).stem)
    run.wait_for_phases(1)
    time.sleep(5)
    last = int(run.fetch_metrics()["selex_applied_sequence"]) - 10
    watch: list[Any] = [
        run.selex,
        "watch",
        *flags,
        "--as=firm-100",
        f"--from-sequence={first}",
    ]
    for name, command in [("archiver", archive), ("watcher", watch)]:
        started_at, start_cpu_s = time.monotonic(), get_children_cpu_s()
        start_replica_s = run.fetch_metrics(sum)["process_cpu_seconds_total"]
        subprocess.check_output([*command, f"--until-sequence={last}"])
        duration_s, record_count = time.monotonic() - started_at, last - first
        replica_s = (
            run.fetch_metrics(sum)["process_cpu_seconds_total"] - start_replica_s
        )
        print(
            f"{name}: {record_count} records at {record_count / duration_s:.0f}/s; us per record: "
            f"{(get_children_cpu_s() - start_cpu_s) / record_count * 1e6:.1f} in it, "
            f"{replica_s / record_count * 1e6:.1f} in all replicas"
        )
    run.print_report()


def get_children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_sweep(run: Run) -> None:
    """The sweep is not in the load generator's history, so no reply is checked."""
    run.arguments.skip_check = True
    rate = run.arguments.live_rate
    phases = [
        Phase("start", 2, 20),
        Phase("sweep alone", 3, 20),
        Phase("transition", 3, 20),
        Phase("warm-up", 3, rate),
        Phase("live alone", 4, rate),
        Phase("transition", 2, rate),
        Phase("live and sweep", 6, rate),
        Phase("transition", 7, rate),
        Phase("transition", 2, 2200),
        Phase("saturated", 4, 2200),
    ]
    run.start_load("peak", 8000, phases)
    for sweep_number, index in enumerate([0, 5], start=1):
        run.wait_for_phases(index)
        flags = ["--id", str(sweep_number)] if run.arguments.kind == "settle" else []
        run.start_process(
            f"sweep-{index}.log",
            run.selex,
            run.arguments.kind,
            "--cluster",
            run.cluster,
            *flags,
        )
    run.print_report()
    for path in sorted(run.directory.glob("sweep-*.log")):
        print(*path.read_text().splitlines()[-1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["watchers", "catch-up", "deficits", "settle"])
    parser.add_argument("--selex", type=Path, default=ROOT / "target/release/selex")
    parser.add_argument("--replicas", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--skip-check", action="store_true", help="check no reply")
    parser.add_argument(
        "--lag-s", type=int, default=60, help="the longest pause of a watcher"
    )
    parser.add_argument(
        "--spread-s", type=int, default=0, help="the range of those pauses"
    )
    parser.add_argument(
        "--live-rate", type=int, default=900, help="requests/s beside a sweep"
    )
    arguments = parser.parse_args()
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with ExitStack() as stack:
        measures = {"watchers": measure_watchers, "catch-up": measure_catch_up}
        measures.get(arguments.kind, measure_sweep)(Run(stack, arguments))


if __name__ == "__main__":
    main()
