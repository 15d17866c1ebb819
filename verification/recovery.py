"""Injects each fault at the moment when status first shows that the previous one is repaired.

The archiver is stopped throughout, so the archive is what the replicas' history retained.
"""

import argparse
import asyncio
import itertools
import random
import re
import shutil
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from cluster import Cluster
from run import SCENARIO_TIMEOUT_S, Options, add_local_arguments, check_history, run_scenario
from scenarios import LIES

STATUS_POLL_INTERVAL_S = 0.01
# Requests change the state for this long between the first copies of the disks and the first fault.
MIN_ROLLBACK_AGE_S = 4
LIE_DURATION_RANGE_S = (1, 4)
# Three times the retention of idempotency keys, trade identifiers and the history.
CLOCK_OFFSET_S = 72 * 3600
DISK_FAULTS = ("rollback", "wipe", "replace", "absence", "rollback_in_outage", "wipe_in_outage")
# The offsets that the replicas' clocks get in turn, at a start of all replicas.
CLOCK_FAULTS = {
    "clocks_ahead": [CLOCK_OFFSET_S],
    "clocks_behind": [-CLOCK_OFFSET_S],
    "clocks_split": [0, CLOCK_OFFSET_S],
    "clocks_correct": [0],
}


class FaultSchedule:
    def __init__(self, cluster: Cluster, options: Options) -> None:
        self.cluster, self.options = cluster, options
        self.generator = random.Random(options.seed)

    async def inject_faults(self, targets: list[int]) -> None:
        cluster = self.cluster
        cluster.kill_processes(["archive"])
        for replica in cluster.replicas:
            self._set_repair_rate(replica)
            cluster.signal_replicas([replica], SIGSTOP)
            disk = cluster.get_data_directory(replica)
            await asyncio.to_thread(shutil.copytree, disk, self._get_old_disk(replica))
            cluster.signal_replicas([replica], SIGCONT)
        await asyncio.sleep(MIN_ROLLBACK_AGE_S)
        await self._wait_until_healthy("copies of the disks")
        for fault in self.options.faults * self.options.rounds:
            if fault in CLOCK_FAULTS:
                self._restart_with_clocks(CLOCK_FAULTS[fault])
                await self._wait_until_healthy(fault)
            else:
                others = [replica for replica in cluster.replicas if replica not in targets]
                targets = self.generator.sample(others, cluster.fault_limit)
                liars = targets[: self.options.liars]
                await cluster.set_faults(liars, dict.fromkeys(LIES, True))
                await self._inject_disk_fault(fault, targets[len(liars) :], liars)
                if liars:
                    await asyncio.sleep(self.generator.uniform(*LIE_DURATION_RANGE_S))
                    await cluster.set_faults(liars, {})
                await self._wait_until_healthy(f"{fault} {targets}")

    async def _wait_until_healthy(self, step: str) -> None:
        print(step, end=": ", flush=True)
        started_at = time.monotonic()
        async with asyncio.timeout(SCENARIO_TIMEOUT_S):
            await self.cluster.wait_until_repaired(STATUS_POLL_INTERVAL_S)
        print(f"healthy after {time.monotonic() - started_at:.1f} s")

    async def _inject_disk_fault(self, fault: str, targets: list[int], liars: list[int]) -> None:
        """The disk that a target loses becomes the old disk of its next rollback."""
        cluster = self.cluster
        if fault == "replace":
            for replica in targets:
                await cluster.replace_replica(replica)
                shutil.rmtree(self._get_old_disk(replica))
                self._get_old_disk(replica).mkdir()
            return
        if fault == "absence":
            cluster.kill_replicas(targets)
            await asyncio.sleep(self.options.absence_s)
            cluster.start_replicas(targets)
            return
        others = [replica for replica in cluster.replicas if replica not in liars]
        stopped = others if fault.endswith("_in_outage") else targets
        cluster.kill_replicas(stopped)
        for replica in targets:
            disk, old_disk = cluster.get_data_directory(replica), self._get_old_disk(replica)
            lost_disk = disk.rename(disk.with_name("lost"))
            if fault.startswith("rollback"):
                old_disk.rename(disk)
            else:
                shutil.rmtree(old_disk)
            lost_disk.rename(old_disk)
        cluster.start_replicas(stopped)

    def _restart_with_clocks(self, offsets_s: list[int]) -> None:
        replicas = self.generator.sample(self.cluster.replicas, len(self.cluster.replicas))
        self.cluster.kill_replicas(replicas)
        for replica, offset_s in zip(replicas, itertools.cycle(offsets_s)):
            self.cluster.start_replicas([replica], offset_s)

    def _get_old_disk(self, replica: int) -> Path:
        return self.cluster.work_directory / f"disk-{replica}"

    def _set_repair_rate(self, replica: int) -> None:
        """Takes effect at the replica's next start."""
        if rate := self.options.repair_bytes_per_second:
            for worker in self.cluster.workers or [0]:
                path = self.cluster.get_settings_path(replica, worker)
                pattern = r"(?<=repair_bytes_per_second = )\d+"
                settings, count = re.subn(pattern, str(rate), path.read_text())
                assert count == 1, f"{path} has no repair_bytes_per_second"
                path.write_text(settings)


def main(arguments: list[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=[*DISK_FAULTS, *CLOCK_FAULTS])
    parser.add_argument("--rounds", type=int, default=1, help="repetitions of the list of faults")
    parser.add_argument("--replicas", type=int, default=10, help="3f + 1")
    parser.add_argument(
        "--repair-bytes-per-second", type=int, help="a low rate lengthens each refill"
    )
    parser.add_argument(
        "--liars", type=int, default=0, help="how many of the f targets lie and keep their disks"
    )
    parser.add_argument("--absence-s", type=float, default=8, help="the duration of `absence`")
    add_local_arguments(parser)
    options = parser.parse_args(arguments)
    cluster = Cluster(
        options.program,
        options.output,
        replica_count=options.replicas,
        worker_count=options.workers,
    )
    schedule = FaultSchedule(cluster, options)
    recording = run_scenario(
        cluster, lambda _, targets: schedule.inject_faults(targets), options, timeout_s=None
    )
    check_history(cluster, options.seed, recording)


if __name__ == "__main__":
    main()
