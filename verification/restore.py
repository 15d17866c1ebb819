"""Backs up a cluster with three faulty replicas under load, and checks the restored cluster."""

import argparse
import asyncio
import random
import re
import sys
import time

from cluster import REPLICAS, Cluster
from run import History, add_local_arguments, check_history, record_history, run_scenario
from scenarios import LIES

KILLED_BACKUP_COUNT = 4


def parse_sequence(output: str) -> int:
    """Returns the last request number that a command printed."""
    return int(re.findall(r"request (\d+)", output)[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_local_arguments(parser)
    options = parser.parse_args()
    source = Cluster(options.program, options.output, worker_count=options.workers)
    backup = options.output / "backup"
    backup_started_at, backup_sequence = 0.0, 0

    async def back_up_during_faults(cluster: Cluster, targets: list[int]) -> None:
        nonlocal backup_started_at, backup_sequence
        await asyncio.sleep(3)
        cluster.restart_with_disks({targets[0]: None})
        await cluster.set_faults(targets[1:], dict.fromkeys(LIES, True))
        generator, output = random.Random(options.seed), ["--output", backup]
        for _ in range(KILLED_BACKUP_COUNT):
            continuous = ["--cluster", cluster.directory, "--interval", 1]
            cluster.start_process("backup", "backup", *output, *continuous)
            await asyncio.sleep(generator.uniform(0.1, 2.5))
            cluster.kill_processes(["backup"])
        backup_started_at = time.monotonic()
        backup_sequence = parse_sequence(await cluster.run_command("backup", "--update", *output))
        await asyncio.sleep(5)

    history = check_history(
        source, options.seed, run_scenario(source, back_up_during_faults, options)
    )
    lost_calls = [call for call in history.calls if call.sequence > backup_sequence]
    if any(call.accepted_at < backup_started_at for call in lost_calls):
        sys.exit(f"the backup at {backup_sequence} lacks a request that was accepted before it")
    sources = [
        "--backup",
        backup,
        "--source-cluster",
        source.directory,
        "--archive",
        source.archive,
    ]
    print(asyncio.run(source.run_program("audit", *sources)), end="")

    # Halfway between the backup and the end of the traffic.
    calls = [call for call in history.calls if call.route == "http"]
    last_sequence = (backup_sequence + max(call.sequence for call in calls)) // 2
    calls = [call for call in history.calls if call.sequence <= last_sequence]
    print(f"restoring the backup at request {backup_sequence}, and the archive to {last_sequence}")

    async def restore_backup(cluster: Cluster) -> History:
        limits = ["--until-sequence", last_sequence, "--accept-loss-after", last_sequence]
        await cluster.create_cluster("restore", *sources, *limits)
        cluster.start_replicas(REPLICAS)
        changes = [change for change in history.changes if change["sequence"] <= last_sequence]
        prefix = History(calls, history.records[:last_sequence], changes)
        return await record_history(cluster, options, lambda: asyncio.sleep(3), prefix)

    restored = Cluster(options.program, options.output / "restored", worker_count=options.workers)
    # A restore keeps the evidence against the replicas of its source.
    restored.faulty_replicas = source.faulty_replicas
    check_history(restored, options.seed, restore_backup(restored))


if __name__ == "__main__":
    main()
