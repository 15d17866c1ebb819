"""Kills a cluster of release 0.1 under load, migrates it, and repeats every request.

Only that release's gateway had the keys, so each repeat must get an unknown outcome and no effect.
"""

import argparse
import asyncio
import json
import random
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

from cluster import FAULT_LIMIT, REPLICAS, Cluster
from risk import Json
from run import add_local_arguments
from scenarios import LIES

# The sample state gives this portfolio to the gateway's firm.
PORTFOLIO = 0
ANSWER_TIMEOUT_S = 30
DEPOSIT_AMOUNT = 10**12


@dataclass
class Withdrawal:
    key: str
    amount: int
    # The reply under release 0.1, if one arrived before the kill.
    old_reply: Json | None = None

    def format_request(self) -> tuple[Json, dict[str, str]]:
        """Returns the body and the headers."""
        body = {"operation": "adjust_collateral", "portfolio": PORTFOLIO, "amount": -self.amount}
        return body, {"Idempotency-Key": self.key}


def is_upgrade_unfinished(reply: Json) -> bool:
    return reply.get("code") == "outcome_unknown" and "finish-upgrade" in reply["message"]


async def call_gateway(cluster: Cluster, body: Json, headers: dict[str, str]) -> Json | None:
    with suppress(OSError):
        status, reply = await cluster.send_gateway_request("POST /v1/call", body, headers)
        if status not in (429, 503, 504) or is_upgrade_unfinished(json.loads(reply)):
            return dict(json.loads(reply))
    return None


async def repeat_call(cluster: Cluster, body: Json, headers: dict[str, str]) -> Json:
    while True:
        if reply := await call_gateway(cluster, body, headers):
            return reply
        await asyncio.sleep(0.1)


async def read_collateral(cluster: Cluster) -> int:
    reply = await repeat_call(cluster, {"operation": "get_margin", "portfolio": PORTFOLIO}, {})
    return int(reply["margin"]["collateral"])


def find_old_violations(
    withdrawals: list[Withdrawal], collateral: int, migrated_collateral: int
) -> Iterator[str]:
    """Each accepted withdrawal is in the collateral, and each unanswered one at most once."""
    replies = [(it.amount, it.old_reply) for it in withdrawals]
    accepted = sum(amount for amount, reply in replies if reply and reply["status"] == "applied")
    unanswered = sum(amount for amount, reply in replies if not reply)
    if not 0 <= collateral - accepted - migrated_collateral <= unanswered:
        yield f"exactly once: {migrated_collateral=}, {collateral=}, {accepted=}, {unanswered=}"


def find_new_violations(
    withdrawals: list[Withdrawal], replies: list[Json], collateral: int, final_collateral: int
) -> Iterator[str]:
    pairs = list(zip(withdrawals, replies, strict=True))
    yield from (f"no reply: {it}: {reply}" for it, reply in pairs if "status" not in reply)
    pairs = [(withdrawal, reply) for withdrawal, reply in pairs if "status" in reply]
    for withdrawal, reply in sorted(pairs, key=lambda pair: pair[1]["sequence"]):
        if reply["status"] == "applied":
            collateral -= withdrawal.amount
            if reply["margin"]["collateral"] != collateral:
                yield f"exactly once: expected the collateral {collateral} in {reply}"
    if collateral != final_collateral:
        yield f"exactly once: the final collateral is {final_collateral}, expected {collateral}"


async def migrate_under_load(cluster: Cluster, options: argparse.Namespace) -> list[str]:
    generator = random.Random(options.seed)
    targets = generator.sample(REPLICAS, FAULT_LIMIT)
    await cluster.create_cluster("init")
    cluster.start_replicas(REPLICAS)
    cluster.restart_gateway()
    collateral = await read_collateral(cluster)
    await cluster.set_faults(targets, dict.fromkeys(LIES, True))
    withdrawals: list[Withdrawal] = []

    async def send_old_request(withdrawal: Withdrawal) -> None:
        withdrawal.old_reply = await call_gateway(cluster, *withdrawal.format_request())

    async with asyncio.TaskGroup() as tasks:
        for index in range(int(options.rate * generator.uniform(3, 5))):
            withdrawals.append(Withdrawal(f"old-{index}", generator.randint(1, 9)))
            tasks.create_task(send_old_request(withdrawals[-1]))
            await asyncio.sleep(generator.expovariate(options.rate))
        cluster.kill_processes(list(cluster.processes))
    print("answered before the kill:", Counter(bool(it.old_reply) for it in withdrawals))

    cluster.program = options.program
    await cluster.run_command("migrate")
    cluster.start_replicas(replica for replica in REPLICAS if replica not in targets)
    cluster.restart_gateway()
    async with asyncio.timeout(ANSWER_TIMEOUT_S):
        migrated_collateral = await read_collateral(cluster)
        violations = list(find_old_violations(withdrawals, collateral, migrated_collateral))
        # Otherwise the current margin model declines every withdrawal, which hides a second effect.
        deposit = ("adjust_collateral", PORTFOLIO, "--amount", DEPOSIT_AMOUNT)
        await cluster.run_command("call", *deposit)
        repeats = await asyncio.gather(
            *(repeat_call(cluster, *it.format_request()) for it in withdrawals)
        )
        violations += [f"not unknown: {it}" for it in repeats if not is_upgrade_unfinished(it)]
        await cluster.administer_cluster("finish-upgrade")
        withdrawals = [Withdrawal(f"new-{index}", generator.randint(1, 9)) for index in range(100)]
        replies = await asyncio.gather(
            *(repeat_call(cluster, *it.format_request()) for it in withdrawals)
        )
        cluster.kill_replicas(replica for replica in REPLICAS if replica not in targets)
        cluster.start_replicas(REPLICAS)
        final_collateral = await read_collateral(cluster)
        await cluster.wait_until_repaired()
    print("replies:", Counter((it.get("logic_version"), it.get("status")) for it in replies))
    collateral = migrated_collateral + DEPOSIT_AMOUNT
    violations += find_new_violations(withdrawals, replies, collateral, final_collateral)
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old-program", required=True, help="the selex binary of release 0.1")
    add_local_arguments(parser)
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    cluster = Cluster(options.old_program, options.output, worker_count=options.workers)
    try:
        violations = asyncio.run(migrate_under_load(cluster, options))
    finally:
        cluster.kill_processes(list(cluster.processes))
    print(f"violations: {len(violations)}", *violations[:5], sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
