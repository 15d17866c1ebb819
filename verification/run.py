"""Runs one fault scenario under load, and checks the recorded history."""

import argparse
import asyncio
import dataclasses
import json
import os
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path

from arrays import replace_arrays_forever
from book import write_hot_table, write_import
from checker import Call, StatusSample, find_status_violations, find_violations
from cluster import Cluster
from legs import FullModel
from monitors import Monitors
from proofs import ProofChecker
from risk import Json
from scenarios import SCENARIOS, Scenario
from traffic import Traffic

SCENARIO_TIMEOUT_S = 40
DRAIN_TIMEOUT_S = 15

Options = argparse.Namespace


@dataclasses.dataclass
class History:
    calls: list[Call] = dataclasses.field(default_factory=list)
    # The lines of `selex history`.
    records: list[Json] = dataclasses.field(default_factory=list)
    # The firm's change feed.
    changes: list[Json] = dataclasses.field(default_factory=list)
    status_samples: list[StatusSample] = dataclasses.field(default_factory=list)
    # The failures that the calls do not show.
    failures: list[str] = dataclasses.field(default_factory=list)


def measure_sync_time(path: Path) -> float:
    started_at = time.monotonic()
    with open(path, "ab", buffering=0) as file:
        file.write(b"0")
        os.fsync(file.fileno())
    return time.monotonic() - started_at


async def report_disk_stalls(path: Path) -> None:
    """All replicas share one disk, so its stalls explain waits that no fault caused."""
    started_at = time.monotonic()
    while True:
        second = time.monotonic() - started_at
        if (sync_time_s := await asyncio.to_thread(measure_sync_time, path)) > 0.3:
            print(f"second {second:.1f}: an unrelated disk sync took {sync_time_s:.2f} s")
        await asyncio.sleep(0.1)


async def run_scenario(
    cluster: Cluster,
    scenario: Scenario,
    options: Options,
    timeout_s: float | None = SCENARIO_TIMEOUT_S,
) -> History:
    seed = options.seed
    write_import(seed, cluster.work_directory / "import")
    if options.hot_share:
        write_hot_table(cluster.work_directory / "import")
    await cluster.create_cluster("init", "--import", cluster.work_directory / "import")
    cluster.start_replicas(cluster.replicas)

    async def inject_faults() -> None:
        await asyncio.sleep(2)
        await cluster.administer_cluster("logic", "set", 2)
        if options.risk_arrays:
            # The command needs all replicas, so it precedes the faults.
            await cluster.administer_cluster("logic", "set", 3)
        targets = random.Random(seed).sample(cluster.replicas, cluster.fault_limit)
        print(f"seed {seed}: targets {targets}, faults from {time.strftime('%T')}")
        monitor = asyncio.create_task(report_disk_stalls(cluster.work_directory / "sync-probe"))
        tasks = [monitor]
        if options.risk_arrays:
            tasks.append(asyncio.create_task(replace_arrays_forever(cluster)))
        try:
            await asyncio.wait_for(scenario(cluster, targets), timeout_s)
        finally:
            for task in tasks:
                if not task.cancel():
                    task.result()

    return await record_history(cluster, options, inject_faults)


async def record_history(
    cluster: Cluster,
    options: Options,
    inject_faults: Callable[[], Awaitable[None]],
    restored: History | None = None,
) -> History:
    """Sends requests until `inject_faults` returns, and then reads all portfolios."""
    restored = restored or History()
    cluster.restart_gateway()
    cluster.start_archiver()
    await asyncio.wait_for(cluster.wait_until_repaired(), SCENARIO_TIMEOUT_S)
    seed, failures = f"{options.seed} {len(restored.calls)}", []
    initial_node_count = await cluster.count_largest_table_nodes() if options.hot_share else 0
    proofs = ProofChecker(cluster, seed)
    traffic = Traffic(cluster, seed, options.rate, options.hot_share)
    traffic.add_earlier_calls(restored.calls)
    monitors = Monitors(cluster, len(restored.records) + 1)
    sender = asyncio.create_task(traffic.send_forever())
    sampler = asyncio.create_task(monitors.sample_status())
    follower = asyncio.create_task(monitors.follow_changes())
    try:
        await inject_faults()
    except OSError as error:
        failures.append(f"scenario failed: {error!r}")
    sender.cancel()
    sampler.cancel()
    await asyncio.wait(traffic.tasks, timeout=DRAIN_TIMEOUT_S)
    await traffic.repeat_earlier_calls()
    await traffic.read_all_portfolios()
    finished, unfinished = await asyncio.wait(traffic.tasks, timeout=DRAIN_TIMEOUT_S)
    failures += [f"client failed: {task.exception()!r}" for task in finished if task.exception()]
    failures += [f"unanswered: {len(unfinished)} requests or repetitions"] if unfinished else []
    failures += [f"process exited: {name}" for name in cluster.list_exited_processes()]
    calls = traffic.calls + cluster.administrative_calls
    try:
        records = await cluster.read_archive(max(call.sequence for call in calls))
    except (ChildProcessError, subprocess.TimeoutExpired) as error:
        return History(calls, failures=[*failures, f"archive: {error}"])
    # Unlike the first reader, this one needs the replicas' whole history after the faults.
    late_monitors = Monitors(cluster, len(restored.records) + 1)
    late_follower = asyncio.create_task(late_monitors.follow_changes())
    for reader, task in ((monitors, follower), (late_monitors, late_follower)):
        try:
            await asyncio.wait_for(
                reader.wait_for_changes(records[-1]["sequence"]), DRAIN_TIMEOUT_S
            )
        except TimeoutError:
            failures.append(f"change feed: it stopped at {reader.next_sequence}: {task}")
    if late_monitors.changes != monitors.changes:
        failures.append("change feed: it has other changes when it is read again")
    failures += await proofs.find_violations(traffic.calls[len(restored.calls) :], records)
    if options.hot_share:
        node_count = await cluster.count_largest_table_nodes()
        print(f"nodes of the largest table: {initial_node_count}, then {node_count}")
        if node_count <= initial_node_count:
            failures.append("coverage: no table grew; raise --rate or --hot-share")
    changes = restored.changes + monitors.changes
    return History(calls, restored.records + records, changes, monitors.status_samples, failures)


def print_summary(history: History) -> None:
    calls = history.calls
    print("requests:", dict(Counter(call.route for call in calls)))
    print("repeated after acceptance:", sum(len(call.outcomes) > 1 for call in calls))
    print(
        "retried after a timeout:", sum(call.attempt_count > len(call.outcomes) for call in calls)
    )
    print("repeats of idempotency keys:", sum("repeats_sequence" in it for it in history.records))
    trade_ids = {record.get("operation", {}).get("trade_id") for record in history.records}
    failed = [call for call in calls if call.failure]
    print("abandoned:", dict(Counter(call.failure for call in failed)), end="; ")
    print("took effect:", sum(call.operation["trade_id"] in trade_ids for call in failed))
    print(
        "statuses:", dict(Counter(it.get("status") for call in calls for it in call.outcomes[:1]))
    )
    print("changes:", len(history.changes))
    print("serving:", dict(Counter(sample.is_serving for sample in history.status_samples)))
    waits_by_second: dict[int, float] = {}
    for call in calls:
        if (
            call.outcomes
            and call.route != "administrator"
            and call.operation["operation"] != "get_positions"
        ):
            second, wait_s = int(call.sent_at - calls[0].sent_at), call.accepted_at - call.sent_at
            waits_by_second[second] = max(waits_by_second.get(second, 0), wait_s)
    print("longest wait by second, in s:", *(f"{wait:.2f}" for wait in waits_by_second.values()))


def check_history(
    cluster: Cluster, seed: int, recording: Coroutine[None, None, History]
) -> History:
    """Runs `recording`, and saves, checks and returns its history. A violation exits with 1."""
    cluster.work_directory.mkdir(parents=True)
    try:
        history = asyncio.run(recording)
    finally:
        cluster.kill_processes(list(cluster.processes))
    with open(cluster.work_directory / "history.jsonl", "w") as file:
        file.writelines(json.dumps(dataclasses.asdict(call)) + "\n" for call in history.calls)
    with open(cluster.work_directory / "archive.jsonl", "w") as file:
        file.writelines(json.dumps(record) + "\n" for record in history.records)
    print_summary(history)
    failures = [
        *history.failures,
        *find_violations(history.calls, history.records, history.changes, FullModel(seed)),
        *find_status_violations(history.calls, history.status_samples),
    ]
    print(f"violations: {len(failures)}", *(line[:1500] for line in failures[:5]), sep="\n")
    if failures:
        sys.exit(1)
    return history


def add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--program", default="selex", help="the selex binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=200, help="requests per second")
    parser.add_argument(
        "--risk-arrays", action="store_true", help="replace risk arrays, and send options and legs"
    )
    parser.add_argument(
        "--hot-share",
        type=float,
        default=0,
        help="the extra share of requests on one portfolio, whose table must grow past one node",
    )


def add_local_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the arguments of a script that creates its cluster."""
    add_common_arguments(parser)
    parser.add_argument("--workers", type=int, default=0, help="separate workers per replica")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    add_local_arguments(parser)
    arguments = parser.parse_args()
    cluster = Cluster(arguments.program, arguments.output, worker_count=arguments.workers)
    recording = run_scenario(cluster, SCENARIOS[arguments.scenario], arguments)
    check_history(cluster, arguments.seed, recording)


if __name__ == "__main__":
    main()
