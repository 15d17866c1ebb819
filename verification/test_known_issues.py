"""Cases that need an old release or minutes of load. Other open bugs have `should_panic` tests."""

import asyncio
import json
import os
import subprocess
import sys
from collections.abc import Awaitable
from pathlib import Path

import pytest

from cluster import Cluster
from test_cluster import PROGRAM


class ArchiveGapError(Exception):
    """The archiver has reported a gap."""


async def start_cluster(cluster: Cluster) -> None:
    cluster.start_replicas(cluster.replicas)
    await cluster.wait_until_repaired()


async def upgrade_cluster(cluster: Cluster) -> None:
    cluster.kill_replicas(cluster.replicas)
    cluster.program = PROGRAM
    await cluster.run_command("migrate")
    await start_cluster(cluster)


def run_scenario(cluster: Cluster, scenario: Awaitable[None]) -> None:
    try:
        asyncio.run(asyncio.wait_for(scenario, 180))
    finally:
        cluster.kill_processes(list(cluster.processes))


async def deposit_collateral(cluster: Cluster) -> int:
    """Returns the sequence number."""
    output = await cluster.run_command("call", "--json", "adjust_collateral", 0, "--amount", 1)
    return int(json.loads(output)["sequence"])


async def archive_until(cluster: Cluster, sequence: int) -> None:
    try:
        await cluster.run_command(
            "archive", "--output", cluster.archive, "--until-sequence", sequence
        )
    except ChildProcessError as error:
        if "GAP IN THE ARCHIVE" in str(error):
            raise ArchiveGapError(error) from error
        raise


async def continue_archive_after_upgrade(cluster: Cluster, is_archive_complete: bool) -> None:
    await cluster.create_cluster("init")
    await start_cluster(cluster)
    await archive_until(cluster, await deposit_collateral(cluster))
    sequence = await deposit_collateral(cluster)
    if is_archive_complete:
        await archive_until(cluster, sequence)
    # The next release rebuilds only the records after the stable checkpoint.
    await asyncio.sleep(5)
    await upgrade_cluster(cluster)
    await archive_until(cluster, await deposit_collateral(cluster))


GAP_MARK = pytest.mark.xfail(
    raises=ArchiveGapError, strict=True, reason="journal/bugs/operator-2-archive-of-release-0-1.md"
)


@pytest.mark.skipif("SELEX_0_1" not in os.environ, reason="SELEX_0_1 must name release 0.1")
@pytest.mark.parametrize("is_archive_complete", [True, pytest.param(False, marks=GAP_MARK)])
def test_archive_of_release_0_1_continues(tmp_path: Path, is_archive_complete: bool) -> None:
    cluster = Cluster(os.environ["SELEX_0_1"], tmp_path, replica_count=4)
    run_scenario(cluster, continue_archive_after_upgrade(cluster, is_archive_complete))


async def repeat_rejected_deposit_after_upgrade(cluster: Cluster, expected_error: str) -> None:
    await cluster.create_cluster("init")
    await start_cluster(cluster)
    deposit = ("call", "--idempotency-key", "first", "adjust_collateral", "NEW", "--amount", 1)
    with pytest.raises(ChildProcessError, match="does not exist"):
        await cluster.run_command(*deposit)
    await upgrade_cluster(cluster)
    await cluster.run_command("call", "open_portfolio", "NEW")
    with pytest.raises(ChildProcessError, match=expected_error):
        await cluster.run_command(*deposit)


# Release 0.2 did not retain this rejection.
@pytest.mark.parametrize(
    ("variable", "expected_error"),
    [("SELEX_0_3", "does not exist"), ("SELEX_0_2", "outcome unknown.*finish-upgrade")],
)
def test_rejected_call_has_no_effect_after_an_upgrade(
    tmp_path: Path, variable: str, expected_error: str
) -> None:
    if variable not in os.environ:
        pytest.skip(f"{variable} must name that release")
    cluster = Cluster(os.environ[variable], tmp_path, replica_count=4)
    run_scenario(cluster, repeat_rejected_deposit_after_upgrade(cluster, expected_error))


@pytest.mark.skipif("SELEX_LONG_TESTS" not in os.environ, reason="it needs 32 cores for 8 minutes")
def test_other_buckets_are_served_during_and_after_a_long_outage() -> None:
    script = Path(__file__).parents[1] / "benchmarks/workers.py"
    command = [sys.executable, str(script), "outage", f"--selex={PROGRAM}", "--seed=510751"]
    command += ["--workload=trading_day", "--portfolio-count=500000", "--rate=15000"]
    command += ["--duration-s=350", "--settings", "stored_request_bytes=20000000000"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
