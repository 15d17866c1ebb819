"""Where the machines' time went in each phase of a run, from the samples of `sampling.py`."""

import json
import math
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from sampling import Counters
from schedule import Table

SAMPLES_SUFFIX = ".machine.json"
# Rows whose greatest value is smaller are omitted.
MIN_LISTED_VALUE = 0.05
# The rows for the growth of a process's metrics per second.
RATE_METRICS = {
    "speculations/s": "speculated_request_total",
    "escalations/s": "escalated_request_total",
    "hedges/s": "hedged_request_total",
}
# The counters of all coordinators that are printed per accepted request.
REQUEST_METRICS = {
    "executions": "execution_total",
    "hedges": "hedged_request_total",
    "escalations": "escalated_request_total",
    "backups": "backup_task_total",
    "replays": "replayed_request_total",
    "refusals": "refused_request_total",
}


@dataclass(frozen=True)
class ProcessRates:
    """The growth per second of the counters of a process and its machine, during one phase."""

    name: str
    host: str
    machine: Counters
    cores: Counters
    queued: Counters
    metrics: Counters

    def get_kind(self) -> str:
        if self.name.startswith("generator"):
            return "generator"
        return "worker" if "worker" in self.name else "coordinator"


def compute_rates(first: Counters, last: Counters, duration_s: float) -> Counters:
    return {name: max(value - first.get(name, 0), 0) / duration_s for name, value in last.items()}


def list_process_rates(host: str, first: Table, last: Table) -> list[ProcessRates]:
    """Omits the processes that did not run from the sample `first` until `last`."""
    duration_s = last["time"] - first["time"]
    machine = compute_rates(first["machine"], last["machine"], duration_s)
    interfaces = [
        compute_rates(first["interfaces"].get(name, {}), counters, duration_s)
        for name, counters in last["interfaces"].items()
    ]
    # The interface that receives the most bytes carries the cluster's traffic. The device below a
    # tunnel can have more packets, although it receives only their acknowledgements.
    machine |= max(interfaces, key=lambda it: it["bytes_in"], default={})
    processes, machine["selex_s"] = [], 0
    for name, later in last["processes"].items():
        earlier = first["processes"].get(name, {})
        if earlier.get("id") == later["id"]:
            cores, queued, metrics = (
                compute_rates(earlier[key], later[key], duration_s) if earlier[key] else {}
                for key in ("cpu_s", "queued_s", "metrics")
            )
            machine["selex_s"] += sum(cores.values())
            processes.append(ProcessRates(name, host, machine, cores, queued, metrics))
    return processes


def compute_figures(process: ProcessRates) -> Counters:
    machine, metrics = defaultdict(float, process.machine), process.metrics
    figures = {
        "cores in selex": sum(process.cores.values()),
        "cores outside": max(machine["busy_s"] - machine["selex_s"], 0),
        "cores idle": machine["idle_s"],
        "cores stolen": machine["stolen_s"],
        "run queue s/s": sum(process.queued.values()),
        "packets/s in": machine["packets_in"],
        "packets/s out": machine["packets_out"],
        "retransmissions/s": machine["retransmissions"],
        "MB/s in": machine["bytes_in"] / 1e6,
        "MB/s out": machine["bytes_out"] / 1e6,
        "disk MB/s read": machine["disk_read_bytes"] / 1e6,
        "disk MB/s written": machine["disk_written_bytes"] / 1e6,
        "disk busy %": machine["disk_busy_s"] * 100,
    }
    for name, sum_s in metrics.items():
        match = re.fullmatch(r'request_stage_seconds_sum\{stage="(\w+)"\}', name)
        if match:
            count = metrics[name.replace("_sum", "_count")]
            figures[f"mean ms {match[1]}"] = sum_s / count * 1e3 if count else math.nan
    figures |= {label: metrics[name] for label, name in RATE_METRICS.items() if name in metrics}
    return figures | {f"thread {name}": cores for name, cores in sorted(process.cores.items())}


def list_quantiles(values: list[float]) -> list[float]:
    """Returns the median, the 90th percentile and the maximum."""
    return [sorted(values)[round(share * (len(values) - 1))] for share in (0.5, 0.9, 1)]


def format_values(values: list[float]) -> str:
    return "/".join(f"{it:.{2 if it < 1 else 1 if it < 20 else 0}f}" for it in values)


def is_correct(process: ProcessRates, phase: Table, faults: list[Table]) -> bool:
    match = re.match(r"replica-(\d+)", process.name)
    return not match or not any(
        int(match[1]) in fault["replicas"]
        and fault["at_s"] < phase["start_s"] + phase["duration_s"]
        and phase["start_s"] < fault["at_s"] + fault["duration_s"]
        for fault in faults
    )


def print_request_figures(phase: Table, processes: list[ProcessRates]) -> None:
    accepted_per_s = max(phase["accepted_per_s"], 1)

    def sum_metric(kind: str, name: str) -> float:
        rate = sum(it.metrics.get(name, 0) for it in processes if it.get_kind() == kind)
        return float(rate / accepted_per_s)

    machines = {it.host: it.machine for it in processes if it.get_kind() == "generator"}.values()
    packets = (
        sum(machine.get(name, 0) for machine in machines) / accepted_per_s
        for name in ("packets_out", "packets_in")
    )
    counts = (
        f"{label} {sum_metric('coordinator', it):.3f}" for label, it in REQUEST_METRICS.items()
    )
    print(
        f"{phase['start_s']:g}+{phase['duration_s']:g} s, per accepted request:"
        f" client packets out/in {'/'.join(f'{count:.2f}' for count in packets)},"
        f" fetched {sum_metric('worker', 'worker_fetched_bytes_total') / 1e3:.1f} KB,"
        f" {', '.join(counts)}"
    )


def print_kind(kind: str, columns: list[list[ProcessRates]], titles: list[str]) -> None:
    """Ends each row with the host of its greatest value."""
    columns = [[it for it in column if it.get_kind() == kind] for column in columns]
    rows: dict[str, list[list[tuple[float, str]]]] = defaultdict(lambda: [[] for _ in columns])
    for index, column in enumerate(columns):
        for process in column:
            for name, value in compute_figures(process).items():
                rows[name][index] += [] if math.isnan(value) else [(value, process.host)]
    counted_titles = (f"{title}: {len(it)}" for title, it in zip(titles, columns, strict=True))
    print(f"{kind + 's':22}", *(f"{title:18}" for title in counted_titles))
    for name, cells in rows.items():
        max_value, host = max((entry for cell in cells for entry in cell), default=(0, ""))
        if max_value >= MIN_LISTED_VALUE:
            quantiles = (list_quantiles([value for value, _ in cell] or [0]) for cell in cells)
            print(f" {name:21}", *(f"{format_values(it):18}" for it in quantiles), host)


def print_time_table(directory: Path, report: Table) -> None:
    """Of several phases, it omits the first as the warm-up."""
    samples: dict[str, list[Any]] = {
        path.name.removesuffix(SAMPLES_SUFFIX): json.loads(path.read_text())
        for path in sorted(directory.glob(f"*{SAMPLES_SUFFIX}"))
    }
    columns, titles = [], []
    for index, phase in list(enumerate(report["phases"]))[len(report["phases"]) > 1 :]:
        processes = [
            process
            for host, series in samples.items()
            for process in list_process_rates(host, series[index], series[index + 1])
        ]
        print_request_figures(phase, processes)
        columns.append([it for it in processes if is_correct(it, phase, report["faults"])])
        titles.append(f"{phase['start_s']:g}+{phase['duration_s']:g} s")
    print("median/90th percentile/maximum of the correct processes, with their count:")
    for kind in ("coordinator", "worker", "generator"):
        print_kind(kind, columns, titles)
