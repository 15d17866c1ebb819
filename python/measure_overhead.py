"""Measures the package on the sample state of `selex init`.

Usage: python -P measure_overhead.py CLUSTER_DIRECTORY SELEX_PROGRAM

Start it together with the `selex` package's example of the same name, whose direct calls are
the baseline for latency. Throughput is measured once that example has finished.
"""

import asyncio
import random
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import selex

LATENCY_DURATION_S = 15
PAUSE_S = 11
THROUGHPUT_DURATION_S = 3
PACED_CALLER_COUNT = 20
CONCURRENT_CALL_COUNT = 500


def choose_operation() -> selex.GetMargin:
    return selex.GetMargin(portfolio=random.randrange(100))


def repeat_blocking_calls(client: selex.Client) -> list[float]:
    end, latencies = time.perf_counter() + LATENCY_DURATION_S, []
    while time.perf_counter() < end:
        time.sleep(random.random() / 10)
        start = time.perf_counter()
        client.call(choose_operation())
        latencies.append(time.perf_counter() - start)
    return latencies


async def repeat_calls(client: selex.AsyncClient, is_paced: bool) -> list[float]:
    duration_s = LATENCY_DURATION_S if is_paced else THROUGHPUT_DURATION_S
    end, latencies = time.perf_counter() + duration_s, []
    while time.perf_counter() < end:
        if is_paced:
            await asyncio.sleep(random.random() / 10)
        start = time.perf_counter()
        await client.call(choose_operation())
        latencies.append(time.perf_counter() - start)
    return latencies


async def run_callers(client: selex.AsyncClient, is_paced: bool) -> list[list[float]]:
    count = PACED_CALLER_COUNT if is_paced else CONCURRENT_CALL_COUNT
    return await asyncio.gather(*(repeat_calls(client, is_paced) for _ in range(count)))


def print_latency(name: str, runs: list[list[float]]) -> None:
    latencies = [latency for run in runs for latency in run]
    print(f"{name}: {len(latencies)} calls, p50 {statistics.median(latencies) * 1e3:.2f}ms")


def time_command(directory: Path, program: str) -> float:
    start = time.perf_counter()
    command = [program, "call", "--cluster", str(directory), "get_margin", "0"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - start


def main(directory: Path, program: str) -> None:
    key_file = directory / "clients/clearing-house-2.key"
    blocking, client = selex.Client(directory, key_file), selex.AsyncClient(directory, key_file)
    with ThreadPoolExecutor(PACED_CALLER_COUNT) as pool:
        blocking_runs = pool.map(repeat_blocking_calls, [blocking] * PACED_CALLER_COUNT)
        print_latency("asyncio", asyncio.run(run_callers(client, is_paced=True)))
        print_latency("blocking", list(blocking_runs))
    time.sleep(PAUSE_S)
    generic = selex.AsyncClient(directory, key_file, program=program)
    for name, caller in {"asyncio": client, "asyncio with program": generic}.items():
        start = time.perf_counter()
        call_count = sum(map(len, asyncio.run(run_callers(caller, is_paced=False))))
        print(f"{name}: {call_count / (time.perf_counter() - start):.0f} requests/s")
    print_latency("command", [[time_command(directory, program) for _ in range(100)]])


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
