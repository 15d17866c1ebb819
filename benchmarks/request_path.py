#!/usr/bin/env python3
"""Measures the request path on one machine, and checks every reply.

Flags that are not listed here go to `selex bench`.
"""

import argparse
import json
import subprocess
import tempfile
import tomllib
from pathlib import Path

from schedule import format_toml

ROOT = Path(__file__).resolve().parent.parent
WARM_UP_S = 3
COORDINATOR_FLAGS = ["--replicas=4", "--workers=1", "--coordinator-threads=8", "--no-pin"]
# A weight of 1 allows only 100 idempotency keys per second in the long run.
ONE_FIRM_STATE = ["firm_count=1", "firm_weight=256", "portfolio_count=50000"]
# Each setup's workload, flags and default rates. Without rates, it searches for the capacity.
SETUPS = {
    "coordinator": ("many_firms", COORDINATOR_FLAGS, [20000, 35000, 50000]),
    "one-client": (
        "many_firms",
        [*COORDINATOR_FLAGS, *(f"--set=state.{value}" for value in ONE_FIRM_STATE)],
        [40000, 60000],
    ),
    "trading-day": ("trading_day", ["--shared-connections"], None),
}
# Smaller shares of the CPU time are not printed.
MIN_THREAD_US = 0.5


def create_phase_flag(workload_path, rates, duration_s):
    """Returns the override for a warm-up, and then one phase at each of `rates`."""
    template = tomllib.loads(workload_path.read_text())["phase"][0]
    steps = [(rates[0] / 2, WARM_UP_S), *((rate, duration_s) for rate in rates)]
    phases = [template | {"rate": rate, "duration_s": duration_s} for rate, duration_s in steps]
    return f"--set=phase={format_toml(phases)}"


def print_phase(phase):
    cpu_us = phase["cpu_us_per_request"]
    print(
        f"offered {phase['offered_per_s']:.0f}/s, accepted {phase['accepted_per_s']:.0f}/s, "
        f"p50/p99 {phase['p50_ms']:.0f}/{phase['p99_ms']:.0f} ms "
        f"(send delay {phase['send_delay_ms'][1]:.0f}); us: coordinator "
        f"{cpu_us['coordinator']:.1f}, workers {cpu_us['workers']:.1f}, generator "
        f"{cpu_us['generator']:.1f}; KB: disk {phase['disk_bytes_per_request'] / 1e3:.1f}, "
        f"network {phase['network_bytes_per_request'] / 1e3:.1f}"
    )


def print_figures(report):
    phases = report["phases"][1:]
    if "capacity_per_s" in report:
        capacity = report["capacity_per_s"]
        phases = [min(phases, key=lambda p: abs(p["offered_per_s"] - capacity)), phases[-1]]
        print(f"p99 <= 50 ms up to {capacity:.0f}/s, saturated {report['saturated_per_s']:.0f}/s")
    for phase in phases:
        print_phase(phase)
    threads = phases[-1]["cpu_us_per_request"]["by_thread"].items()
    print("threads, us:", *(f"{name} {us:.1f}," for name, us in threads if us >= MIN_THREAD_US))
    seconds, check = report["seconds"], report["check"]
    print(
        f"{report['connected_client_count']} connected, longest sync "
        f"{max(second['agreement_sync_ms_max'] for second in seconds):.0f} ms, "
        f"{sum(second['stolen_ms'] for second in seconds)} ms stolen, "
        f"{check['checked_count']} replies checked, {check['violation_count']} violations"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("setup", choices=SETUPS)
    parser.add_argument("--rates", type=int, nargs="+", help="the requests/s of each phase")
    parser.add_argument("--duration-s", type=int, default=6, help="the length of each phase")
    parser.add_argument("--selex", default=ROOT / "target/release/selex")
    parser.add_argument("--report", type=Path, help="keep the report and the history there")
    options, extra_flags = parser.parse_known_args()
    name, flags, default_rates = SETUPS[options.setup]
    workload_path, rates = (ROOT / "workloads" / f"{name}.toml", options.rates or default_rates)
    load_flag = (
        create_phase_flag(workload_path, rates, options.duration_s) if rates else "--find-capacity"
    )
    # A flag of the caller replaces the setup's.
    extra_names = {flag.partition("=")[0] for flag in extra_flags} - {"--set"}
    flags = [flag for flag in flags if flag.partition("=")[0] not in extra_names]
    with tempfile.TemporaryDirectory() as directory:
        report_path = options.report or Path(directory) / "report.json"
        report_path.unlink(missing_ok=True)
        command = [options.selex, "bench", "--workload", workload_path, "--report", report_path]
        exit_code = subprocess.run([*command, *flags, load_flag, *extra_flags]).returncode
        if report_path.exists():
            print_figures(json.loads(report_path.read_text()))
    raise SystemExit(exit_code)


if __name__ == "__main__":
    main()
