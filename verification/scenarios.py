"""Fault schedules. Only the three `victims` lie or lose data, until they are repaired."""

import shutil
from asyncio import sleep
from collections.abc import Awaitable, Callable
from signal import SIGCONT, SIGSTOP

from cluster import FAULT_LIMIT, REPLICAS, Cluster

LIES = ("wrong_result", "wrong_object", "withhold", "equivocate")


async def crash_and_pause(cluster: Cluster, victims: list[int]) -> None:
    cluster.kill_replicas(victims)
    await sleep(4)
    cluster.restart_gateway()
    cluster.start_replicas(victims)
    await sleep(4)
    others = [replica for replica in REPLICAS if replica not in victims][:FAULT_LIMIT]
    cluster.signal_replicas(others, SIGSTOP)
    await sleep(5)
    cluster.signal_replicas(others, SIGCONT)
    await sleep(3)
    await cluster.set_faults(victims, {"unreachable": sorted(set(REPLICAS) - set(victims))})
    await sleep(4)
    await cluster.set_faults(victims, {})


async def lie_in_each_way(cluster: Cluster, victims: list[int]) -> None:
    for kinds in [("withhold",), ("equivocate",), ("wrong_object",), ("wrong_result",), LIES]:
        await cluster.set_faults(victims, dict.fromkeys(kinds, True))
        await sleep(4)


async def lose_disks(cluster: Cluster, victims: list[int]) -> None:
    cluster.signal_replicas(victims, SIGSTOP)
    copies = {replica: cluster.work_directory / f"disk-{replica}" for replica in victims}
    for replica, copy in copies.items():
        shutil.copytree(cluster.get_data_directory(replica), copy)
    cluster.signal_replicas(victims, SIGCONT)
    await sleep(4)
    cluster.restart_with_disks(dict(copies))
    await sleep(4)
    cluster.restart_with_disks(dict.fromkeys(victims))
    await cluster.wait_until_repaired()
    others = [replica for replica in REPLICAS if replica not in victims][:FAULT_LIMIT]
    cluster.restart_with_disks(dict.fromkeys(others))
    await sleep(3)


async def replace_running_replicas(cluster: Cluster, victims: list[int]) -> None:
    for replica in victims:
        await cluster.replace_replica(replica)
        await sleep(3)


async def replace_faulty_replicas(cluster: Cluster, victims: list[int]) -> None:
    cluster.kill_replicas(victims[:2])
    await cluster.set_faults(victims[2:], dict.fromkeys(LIES, True))
    await sleep(3)
    await replace_running_replicas(cluster, victims)


async def kill_all_replicas(cluster: Cluster, victims: list[int]) -> None:
    """The second kill interrupts the recovery, and the third has liars among the survivors."""
    for uptime_s in (1.3, 5):
        cluster.kill_replicas(REPLICAS)
        await sleep(1)
        cluster.restart_gateway()
        cluster.start_replicas(REPLICAS)
        await sleep(uptime_s)
    await cluster.set_faults(victims, dict.fromkeys(LIES, True))
    await sleep(2)
    others = [replica for replica in REPLICAS if replica not in victims]
    cluster.kill_replicas(others)
    cluster.start_replicas(others)
    await sleep(6)


async def kill_all_and_lose_disks(cluster: Cluster, victims: list[int]) -> None:
    await cluster.replace_replica(victims[0])
    cluster.signal_replicas(REPLICAS, SIGSTOP)
    others = [replica for replica in REPLICAS if replica not in victims]
    cluster.kill_replicas(others)
    cluster.restart_with_disks(dict.fromkeys(victims))
    await sleep(2)
    cluster.start_replicas(others)
    await sleep(6)
    cluster.kill_replicas(REPLICAS)
    cluster.start_replicas(others)
    await sleep(6)


SCENARIOS: dict[str, Callable[[Cluster, list[int]], Awaitable[None]]] = {
    scenario.__name__: scenario
    for scenario in (
        crash_and_pause,
        lie_in_each_way,
        lose_disks,
        replace_running_replicas,
        replace_faulty_replicas,
        kill_all_replicas,
        kill_all_and_lose_disks,
    )
}
