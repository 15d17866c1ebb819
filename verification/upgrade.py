"""Upgrades a cluster of release 0.2 to 0.4 under load, and checks the record across the upgrade.

The replicas stop at different checkpoints, so each executes other requests of that release again.
"""

import argparse
import asyncio
import random

from book import FIRM, OWNER, RESTRICTED_OWNER, write_import
from checker import Call
from cluster import FAULT_LIMIT, REPLICAS, Cluster
from operations import OperationGenerator
from risk import Json
from run import (
    SCENARIO_TIMEOUT_S,
    History,
    Options,
    add_local_arguments,
    check_history,
    record_history,
)
from scenarios import LIES
from traffic import Traffic

# Without reservations and corrections, these have the same rules in all releases.
COMMON_OPERATIONS = (
    "get_margin",
    "get_group_margin",
    "check_order",
    "book_trade",
    "adjust_collateral",
    "transfer_position",
)


class CommonOperationGenerator(OperationGenerator):
    def generate_operation(self) -> tuple[str, Json]:
        while True:
            client, operation = super().generate_operation()
            is_common = operation["operation"] in COMMON_OPERATIONS
            if client == FIRM and is_common and not operation.keys() & {"order_id", "confirm"}:
                return client, operation

    def generate_trade(self) -> Json:
        """Leaves out the contract that trades around 0, whose price band changed in 0.3."""
        while True:
            if (trade := super().generate_trade())["instrument"] != "CLK7":
                return trade


class GatewayTraffic(Traffic):
    """Only the gateway's interface is the same for both releases."""

    def __init__(self, cluster: Cluster, options: Options) -> None:
        super().__init__(cluster, f"{options.seed} old", options.rate)
        self.options = options
        self.operations = CommonOperationGenerator(self.generator, options.hot_share)

    def _choose_route(self, client: str, operation: Json) -> str:
        return "http"

    def _create_call(self, client: str, operation: Json, route: str | None = None) -> Call:
        call = super()._create_call(client, operation, route)
        # A call to release 0.4 has all guarantees of a current one.
        if self.cluster.program == self.options.old_program and self.options.old_release < "0.4":
            call.old_release = self.options.old_release
        return call


async def activate_revision(cluster: Cluster) -> None:
    """Repeats `upgrade activate` while a process has not reported its versions."""
    while True:
        try:
            return await cluster.administer_cluster("upgrade", "activate", 5)
        except ChildProcessError as error:
            if "not all replicas report" not in str(error):
                raise
            # The command has sent no request.
            cluster.administrative_calls.pop()
        await asyncio.sleep(0.1)


async def upgrade_under_load(cluster: Cluster, options: Options) -> History:
    generator, import_directory = random.Random(options.seed), options.output / "import"
    write_import(options.seed, import_directory)
    if options.old_release == "0.2":
        clients = import_directory / "clients.csv"
        clients.write_text(clients.read_text().replace(",trade_source", ""))
    await cluster.create_cluster("init", "--import", import_directory)
    cluster.start_replicas(REPLICAS)
    cluster.restart_gateway()
    cluster.start_archiver()
    await asyncio.wait_for(cluster.wait_until_repaired(), SCENARIO_TIMEOUT_S)
    traffic = GatewayTraffic(cluster, options)
    sender = asyncio.create_task(traffic.send_forever())
    await asyncio.sleep(generator.uniform(2, 4))
    await cluster.run_command("backup", "--output", options.output / "backup")

    # The first f replicas lag by seconds, and the last f lie until they stop.
    replicas = generator.sample(REPLICAS, len(REPLICAS))
    correct, liars = replicas[:-FAULT_LIMIT], replicas[-FAULT_LIMIT:]
    await cluster.set_faults(liars, dict.fromkeys(LIES[: generator.randint(0, len(LIES))], True))
    for index, replica in enumerate(replicas):
        cluster.kill_replicas([replica])
        await asyncio.sleep(generator.uniform(0, 3 if index < FAULT_LIMIT else 0.03))
    cluster.kill_processes(list(cluster.processes))
    print("accepted by the old release:", sum(bool(call.sequence) for call in traffic.calls))

    cluster.program = options.program
    await cluster.run_command("migrate")
    cluster.start_replicas(correct)
    # Release 0.3 has these roles already. The commands also show the checker where the upgrade is.
    if options.old_release < "0.4":
        for owner, roles in ((OWNER, "firm"), (RESTRICTED_OWNER, "firm,reduce_only")):
            arguments = [owner, "--roles", f"{roles},trade_source"]
            await cluster.administer_cluster("client", "update", *arguments)
    cluster.restart_gateway()
    await asyncio.sleep(generator.uniform(0, 3))
    # The traffic repeats each old call with its original key, which is found if it was applied.
    await cluster.administer_cluster("finish-upgrade")
    await cluster.run_command("index-portfolios")
    cluster.kill_replicas(correct)
    cluster.start_replicas(REPLICAS)

    async def wipe_replicas() -> None:
        cluster.restart_with_disks(dict.fromkeys(generator.sample(REPLICAS, FAULT_LIMIT)))
        async with asyncio.timeout(SCENARIO_TIMEOUT_S):
            await cluster.wait_until_repaired()
            print("healthy after the wipes")
            await asyncio.gather(*traffic.tasks)

    await asyncio.wait_for(activate_revision(cluster), SCENARIO_TIMEOUT_S)
    sender.cancel()
    return await record_history(cluster, options, wipe_replicas, History(traffic.calls))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old-program", required=True, help="the selex binary of --old-release")
    parser.add_argument("--old-release", required=True, choices=["0.2", "0.3", "0.4"])
    add_local_arguments(parser)
    options = parser.parse_args()
    cluster = Cluster(options.old_program, options.output, worker_count=options.workers)
    check_history(cluster, options.seed, upgrade_under_load(cluster, options))
    sources = ["--backup", options.output / "backup", "--archive", cluster.archive]
    audit = cluster.run_program("audit", "--source-cluster", cluster.directory, *sources)
    print(asyncio.run(audit), end="")


if __name__ == "__main__":
    main()
