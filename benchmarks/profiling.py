"""Where a running process spends its CPU time."""

import os
import re
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path

MIN_LISTED_CORES = 0.01
SAMPLES_PER_S = 1999


def read_threads(process_id: int) -> dict[str, tuple[str, float, float]]:
    """Returns each thread's name, and its seconds on a core and in the run queue, by identifier."""
    threads = {}
    for path in Path(f"/proc/{process_id}/task").glob("*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            cpu_ns, queued_ns, _ = map(int, (path / "schedstat").read_text().split())
            name = (path / "comm").read_text().strip()
            threads[path.name] = (name, cpu_ns / 1e9, queued_ns / 1e9)
    return threads


def get_thread_group(name: str) -> str:
    return re.sub(r"-\d+$", "", name)


def read_machine_cpu_s():
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def summarize_threads(process_id, duration_s):
    """Returns one line: for each thread name, the cores used and, after a +, the run queue time."""
    earlier, earlier_machine_s = read_threads(process_id), read_machine_cpu_s()
    time.sleep(duration_s)
    machine_cores = (read_machine_cpu_s() - earlier_machine_s) / duration_s
    cores, queued = defaultdict(float), defaultdict(float)
    for thread_id, (name, cpu_s, queued_s) in read_threads(process_id).items():
        _, earlier_cpu_s, earlier_queued_s = earlier.get(thread_id, (name, 0, 0))
        group = get_thread_group(name)
        cores[group] += (cpu_s - earlier_cpu_s) / duration_s
        queued[group] += (queued_s - earlier_queued_s) / duration_s
    listed = [
        f"{group} {cores[group]:.2f}+{queued[group]:.2f}"
        for group in sorted(cores, key=cores.get, reverse=True)
        if cores[group] >= MIN_LISTED_CORES
    ]
    totals = f"{sum(cores.values()):.2f} cores, machine {machine_cores:.1f}/{os.cpu_count()}"
    return f"{totals}: {', '.join(listed)}"


def profile_threads(process_id, name_pattern, duration_s, line_count):
    """Returns the functions in which the threads that match `name_pattern` spend the most time."""
    names = {thread_id: thread[0] for thread_id, thread in read_threads(process_id).items()}
    thread_ids = ",".join(key for key, name in names.items() if fnmatch(name, name_pattern))
    if not thread_ids:
        return f"no thread matches {name_pattern}; the threads are {sorted(set(names.values()))}"
    record = f"perf record -o perf.data -N -F {SAMPLES_PER_S} -t {thread_ids} sleep {duration_s}"
    report = "nice -n 19 perf report -i perf.data --stdio --quiet --sort symbol"
    with tempfile.TemporaryDirectory() as directory:
        for command in (record, report):
            result = subprocess.run(command.split(), cwd=directory, capture_output=True, text=True)
            if result.returncode:
                return f"`{command}` failed: {result.stderr}"
    lines = [" ".join(line.split()).rstrip("- ")[:150] for line in result.stdout.splitlines()]
    return "\n".join([f"profile of {name_pattern}", *filter(None, lines[:line_count])])
