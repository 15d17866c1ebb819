"""Fault schedules. Only the three `targets` lie or lose data, until they are repaired."""

import multiprocessing
import random
import re
import shutil
import time
from asyncio import gather, open_connection, run, sleep
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import selex

from book import HOUSE, OWNER, get_portfolio_name
from cluster import FAULT_LIMIT, REPLICAS, Cluster, get_process_name
from keys import rotate_keys
from risk import Json

LIES = ("wrong_result", "wrong_object", "withhold", "equivocate")
RANDOM_FAULT_DURATION_S = 20
FAULTY_CLIENT_DURATION_S = 10
# The last one exceeds `worker_timeout_ms`. During the others, siblings run backups.
WORKER_STALL_DURATIONS_S = (0.02, 0.06, 0.06, 0.2, 0.2, 0.5)
OVERLOAD_GROUP_SIZE = 16
OVERLOAD_CALL_COUNT = 3000

Scenario = Callable[[Cluster, list[int]], Awaitable[None]]


async def inject_no_fault(cluster: Cluster, targets: list[int]) -> None:
    await sleep(4)


async def stop_ordering(cluster: Cluster, targets: list[int]) -> None:
    """Requests outlive their timeouts in paused replicas, which then resume."""
    others = [replica for replica in REPLICAS if replica not in targets]
    for replicas in ([*targets, others[0]], others, list(REPLICAS)):
        cluster.signal_replicas(replicas, SIGSTOP)
        await sleep(4)
        cluster.signal_replicas(replicas, SIGCONT)
        await sleep(3)


async def crash_and_pause(cluster: Cluster, targets: list[int]) -> None:
    cluster.kill_replicas(targets)
    await sleep(4)
    cluster.restart_gateway()
    cluster.start_replicas(targets)
    await sleep(4)
    others = [replica for replica in REPLICAS if replica not in targets][:FAULT_LIMIT]
    cluster.signal_replicas(others, SIGSTOP)
    await sleep(5)
    cluster.signal_replicas(others, SIGCONT)
    await sleep(3)
    await cluster.set_faults(targets, {"unreachable": sorted(set(REPLICAS) - set(targets))})
    await sleep(4)
    await cluster.set_faults(targets, {})


async def lie_in_each_way(cluster: Cluster, targets: list[int]) -> None:
    for kinds in [("withhold",), ("equivocate",), ("wrong_object",), ("wrong_result",), LIES]:
        await cluster.set_faults(targets, dict.fromkeys(kinds, True))
        await sleep(4)


async def lose_disks(cluster: Cluster, targets: list[int]) -> None:
    cluster.signal_replicas(targets, SIGSTOP)
    copies = {replica: cluster.work_directory / f"disk-{replica}" for replica in targets}
    for replica, copy in copies.items():
        shutil.copytree(cluster.get_data_directory(replica), copy)
    cluster.signal_replicas(targets, SIGCONT)
    await sleep(4)
    cluster.restart_with_disks(dict(copies))
    await sleep(4)
    cluster.restart_with_disks(dict.fromkeys(targets))
    await cluster.wait_until_repaired()
    others = [replica for replica in REPLICAS if replica not in targets][:FAULT_LIMIT]
    cluster.restart_with_disks(dict.fromkeys(others))
    await sleep(3)


def damage_files(directory: Path, generator: random.Random) -> None:
    """Inverts a few bytes of each numbered file, skipping the zeros of preallocated space."""
    for path in directory.glob("*[0-9]*"):
        with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
            content = file.read().rstrip(b"\0")
            for offset in generator.sample(range(len(content)), min(len(content), 8)):
                file.seek(offset)
                file.write(bytes([content[offset] ^ 0xFF]))


async def damage_disks(cluster: Cluster, targets: list[int]) -> None:
    """After the repair, three other replicas are wiped, so the repaired copies are needed."""
    generator = random.Random(str(targets))
    stores = generator.sample(["agreement", "checkpoints", "history", "objects"], len(targets))
    for replica, store in zip(targets, stores, strict=True):
        directories = sorted(cluster.get_data_directory(replica).rglob(store))
        assert directories, f"replica {replica} has no directory {store}"
        for directory in directories:
            damage_files(directory, generator)
    await sleep(2)
    cluster.kill_replicas(targets)
    cluster.start_replicas(targets)
    await sleep(6)
    print("damaged:", dict(zip(targets, stores, strict=True)))
    exited = [it for it in targets if f"replica-{it}" in cluster.list_exited_processes()]
    print("refused to start on a damaged disk, and wiped:", exited)
    cluster.restart_with_disks(dict.fromkeys(exited))
    await cluster.wait_until_repaired()
    await cluster.run_command("scrub")
    others = [replica for replica in REPLICAS if replica not in targets][:FAULT_LIMIT]
    cluster.restart_with_disks(dict.fromkeys(others))
    await sleep(3)


async def replace_running_replicas(cluster: Cluster, targets: list[int]) -> None:
    for replica in targets:
        await cluster.replace_replica(replica)
        await sleep(3)


async def replace_faulty_replicas(cluster: Cluster, targets: list[int]) -> None:
    cluster.kill_replicas(targets[:2])
    await cluster.set_faults(targets[2:], dict.fromkeys(LIES, True))
    await sleep(3)
    await replace_running_replicas(cluster, targets)


async def kill_all_replicas(cluster: Cluster, targets: list[int]) -> None:
    """The second kill interrupts the recovery, and the third has liars among the survivors."""
    for uptime_s in (1.3, 5):
        cluster.kill_replicas(REPLICAS)
        await sleep(1)
        cluster.restart_gateway()
        cluster.start_replicas(REPLICAS)
        await sleep(uptime_s)
    await cluster.set_faults(targets, dict.fromkeys(LIES, True))
    await sleep(2)
    others = [replica for replica in REPLICAS if replica not in targets]
    cluster.kill_replicas(others)
    cluster.start_replicas(others)
    await sleep(6)


async def kill_all_and_lose_disks(cluster: Cluster, targets: list[int]) -> None:
    await cluster.replace_replica(targets[0])
    cluster.signal_replicas(REPLICAS, SIGSTOP)
    others = [replica for replica in REPLICAS if replica not in targets]
    cluster.kill_replicas(others)
    cluster.restart_with_disks(dict.fromkeys(targets))
    await sleep(2)
    cluster.start_replicas(others)
    await sleep(6)
    cluster.kill_replicas(REPLICAS)
    cluster.start_replicas(others)
    await sleep(6)


async def run_faulty_clients(cluster: Cluster, targets: list[int]) -> None:
    """Among three liars, clients send garbage, stall, flood reads and use an unregistered key."""
    await cluster.set_faults(targets, dict.fromkeys(LIES, True))
    generator, ends_at = random.Random(str(targets)), time.monotonic() + FAULTY_CLIENT_DURATION_S
    forged_key = cluster.work_directory / "forged.key"
    await cluster.run_program("keygen", forged_key, "--client", OWNER)
    configuration = (cluster.directory / "cluster.toml").read_text()
    ports = re.findall(r'client_address = "127.0.0.1:(\d+)"', configuration)
    assert len(ports) == len(REPLICAS), f"cluster.toml has the client ports {ports}"

    async def send_garbage(port: str) -> None:
        with ExitStack() as connections:
            while time.monotonic() < ends_at:
                _, writer = await open_connection("127.0.0.1", port)
                connections.callback(writer.close)
                writer.write(generator.randbytes(generator.choice([0, 3, 100, 70_000])))
                await sleep(0.2)

    async def send_repeatedly(key_path: Path, operation: Json) -> None:
        """Each round opens a new session, and abandons the requests that take over a second."""
        while time.monotonic() < ends_at:
            async with selex.AsyncClient(cluster.directory, key_path) as client:
                calls = (client.call(operation, 1) for _ in range(200))
                await gather(*calls, sleep(0.2), return_exceptions=True)

    portfolio = {"portfolio": get_portfolio_name(0)}
    withdrawal = portfolio | {"operation": "adjust_collateral", "amount": "-1.00"}
    await gather(
        *map(send_garbage, ports),
        send_repeatedly(forged_key, withdrawal),
        send_repeatedly(cluster.get_key_path("prices"), withdrawal),
        send_repeatedly(cluster.get_key_path(HOUSE), portfolio | {"operation": "get_margin"}),
    )


async def inject_random_faults(cluster: Cluster, targets: list[int]) -> None:
    """Any number of correct replicas crash or pause, while the targets do anything."""
    generator, ends_at = random.Random(str(targets)), time.monotonic() + RANDOM_FAULT_DURATION_S
    others = [replica for replica in REPLICAS if replica not in targets]

    async def interrupt_correct_replicas() -> None:
        while time.monotonic() < ends_at:
            replicas = generator.sample(others, generator.choice([1, 1, 2, 3, len(others)]))
            if generator.random() < 0.6:
                cluster.kill_replicas(replicas)
                await sleep(generator.uniform(0, 2))
                cluster.start_replicas(replicas)
            else:
                cluster.signal_replicas(replicas, SIGSTOP)
                await sleep(generator.uniform(0, 2))
                cluster.signal_replicas(replicas, SIGCONT)
            await sleep(generator.uniform(0, 3))

    async def corrupt_targets() -> None:
        while time.monotonic() < ends_at:
            replica = generator.choice(targets)
            match generator.choice(["lie", "lie", "lie", "wipe", "replace", "gateway"]):
                case "lie":
                    await cluster.set_faults(
                        [replica], dict.fromkeys(generator.sample(LIES, 2), True)
                    )
                case "wipe":
                    cluster.restart_with_disks({replica: None})
                case "replace":
                    await cluster.replace_replica(replica)
                case _:
                    cluster.restart_gateway()
            await sleep(generator.uniform(0.7, 1.5))

    await gather(interrupt_correct_replicas(), corrupt_targets())


async def interrupt_workers(cluster: Cluster, targets: list[int]) -> None:
    """Among three liars, single workers of all other replicas stall or restart."""
    assert len(cluster.workers) > 1, "this scenario needs --workers 2 or more"
    generator, ends_at = random.Random(str(targets)), time.monotonic() + RANDOM_FAULT_DURATION_S

    async def interrupt_replica(replica: int) -> None:
        while time.monotonic() < ends_at:
            await sleep(generator.uniform(0, 1))
            name = get_process_name(replica, worker := generator.choice(cluster.workers))
            cluster.processes[name].send_signal(SIGSTOP)
            await sleep(generator.choice(WORKER_STALL_DURATIONS_S))
            if generator.random() < 0.1:
                cluster.kill_processes([name])
                cluster.start_replica_process(replica, worker)
            else:
                cluster.processes[name].send_signal(SIGCONT)

    others = [replica for replica in REPLICAS if replica not in targets]
    await gather(*map(interrupt_replica, others), lie_in_each_way(cluster, targets))


async def drain_and_wipe_workers(cluster: Cluster, targets: list[int]) -> None:
    """Every replica loses a drained worker's disk at once, and the targets lose all their disks."""
    assert len(cluster.workers) > 1, "this scenario needs --workers 2 or more"
    generator = random.Random(str(targets))
    drained = {replica: generator.choice(cluster.workers) for replica in REPLICAS}
    await gather(
        *(
            cluster.run_command("drain", "--replica", replica, "--worker", worker, "--timeout", 30)
            for replica, worker in drained.items()
        )
    )
    cluster.kill_processes(get_process_name(*it) for it in drained.items())
    for replica, worker in drained.items():
        shutil.rmtree(cluster.get_data_directory(replica) / f"worker-{worker}")
        cluster.start_replica_process(replica, worker)
    cluster.restart_with_disks(dict.fromkeys(targets))
    await cluster.wait_until_repaired()


async def drain_coordinators(cluster: Cluster, targets: list[int]) -> None:
    """Beside a liar, two coordinators are drained and restarted, and the tables are compacted."""
    await cluster.set_faults(targets[:1], dict.fromkeys(LIES, True))
    for replica in targets[1:]:
        await cluster.run_command("drain", "--replica", replica, "--timeout", 30)
        await cluster.run_command("compact", "--timeout", 30)
        cluster.kill_replicas([replica])
        cluster.start_replicas([replica])
        await sleep(3)


def send_read_flood(directory: Path, key_path: Path) -> None:
    """Keeps `OVERLOAD_CALL_COUNT` reads of the hot portfolios outstanding, forever."""
    names = [get_portfolio_name(index) for index in range(OVERLOAD_GROUP_SIZE)]
    operation = {"operation": "get_group_margin", "portfolios": names}

    async def send_reads(client: selex.AsyncClient) -> None:
        while True:
            with suppress(selex.ExpiredError, selex.OverloadedError, selex.OutcomeUnknownError):
                await client.call(operation, 3)

    async def run_callers() -> None:
        async with selex.AsyncClient(directory, key_path) as client:
            await gather(*(send_reads(client) for _ in range(OVERLOAD_CALL_COUNT)))

    run(run_callers())


async def kill_all_in_overload(cluster: Cluster, targets: list[int]) -> None:
    """The flood has its own process, so that it does not delay the recorder's thread."""
    arguments = (cluster.directory, cluster.get_key_path("clearing-house-2"))
    flood = multiprocessing.get_context("spawn").Process(target=send_read_flood, args=arguments)
    flood.start()
    try:
        await sleep(6)
        await kill_all_replicas(cluster, targets)
        assert flood.is_alive(), f"the flood's process exited with {flood.exitcode}"
    finally:
        flood.kill()


async def rotate_keys_among_liars(cluster: Cluster, targets: list[int]) -> None:
    await cluster.set_faults(targets, dict.fromkeys(LIES, True))
    await rotate_keys(cluster)


SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (
        inject_no_fault,
        stop_ordering,
        crash_and_pause,
        lie_in_each_way,
        lose_disks,
        damage_disks,
        replace_running_replicas,
        replace_faulty_replicas,
        kill_all_replicas,
        kill_all_and_lose_disks,
        run_faulty_clients,
        inject_random_faults,
        interrupt_workers,
        drain_and_wipe_workers,
        drain_coordinators,
        kill_all_in_overload,
        rotate_keys_among_liars,
    )
}
