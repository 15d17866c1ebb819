"""Reads the counters of this machine and its processes. `time_table.py` summarizes their growth."""

import os
import re
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from profiling import get_thread_group, read_threads

METRICS_TIMEOUT_S = 2
SECTOR_BYTES = 512
DISK_PATTERN = r"(s|v|xv)d[a-z]|nvme\d+n\d+"
# Comments, the buckets of histograms, and the series of single clients.
OMITTED_PATTERN = r"^#|_bucket\{|client="
# The columns of /proc/stat. "idle" includes the wait for disks.
CPU_COLUMNS = {"busy": (1, 2, 3, 6, 7), "idle": (4, 5), "stolen": (8,)}
# The columns of /proc/net/dev.
NETWORK_COLUMNS = {"bytes_in": 1, "packets_in": 2, "bytes_out": 9, "packets_out": 10}

Counters = dict[str, float]


@dataclass(frozen=True)
class Target:
    name: str
    get_process_id: Callable[[], int | None]
    metrics_address: str | None = None


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_machine_counters() -> Counters:
    ticks, ticks_per_s = read_rows("/proc/stat")[0], os.sysconf("SC_CLK_TCK")
    counters = {
        f"{name}_s": sum(int(ticks[column]) for column in columns) / ticks_per_s
        for name, columns in CPU_COLUMNS.items()
    }
    names, values = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp")
    counters["retransmissions"] = int(values[names.index("RetransSegs")])
    disks = [row for row in read_rows("/proc/diskstats") if re.fullmatch(DISK_PATTERN, row[2])]
    counters["disk_read_bytes"] = sum(int(row[5]) for row in disks) * SECTOR_BYTES
    counters["disk_written_bytes"] = sum(int(row[9]) for row in disks) * SECTOR_BYTES
    counters["disk_busy_s"] = sum(int(row[12]) for row in disks) / 1e3
    return counters


def read_interfaces() -> dict[str, Counters]:
    return {
        row[0]: {name: int(row[column]) for name, column in NETWORK_COLUMNS.items()}
        for row in read_rows("/proc/net/dev")[2:]
        if row[0] != "lo"
    }


def read_metrics(address: str) -> Counters:
    """Returns nothing if the process does not respond."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), opener.open(f"http://{address}/metrics", None, METRICS_TIMEOUT_S) as it:
        lines = it.read().decode().splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if not re.search(OMITTED_PATTERN, line))
        return {name.removeprefix("selex_"): float(value) for name, value in pairs}
    return {}


def sample_process(process_id: int, metrics_address: str | None) -> dict[str, Any]:
    cpu_s: dict[str, float] = defaultdict(float)
    queued_s: dict[str, float] = defaultdict(float)
    for name, thread_cpu_s, thread_queued_s in read_threads(process_id).values():
        cpu_s[get_thread_group(name)] += thread_cpu_s
        queued_s[get_thread_group(name)] += thread_queued_s
    metrics = read_metrics(metrics_address) if metrics_address else {}
    return {"id": process_id, "cpu_s": cpu_s, "queued_s": queued_s, "metrics": metrics}


def take_sample(targets: list[Target]) -> dict[str, Any]:
    """Omits the processes that are not running."""
    return {
        "time": time.time(),
        "machine": read_machine_counters(),
        "interfaces": read_interfaces(),
        "processes": {
            target.name: sample_process(process_id, target.metrics_address)
            for target in targets
            if (process_id := target.get_process_id())
        },
    }
