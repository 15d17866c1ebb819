"""Open bugs that need an old release's program. The others have `should_panic` tests in Rust."""

import asyncio
import json
import os
from pathlib import Path

import pytest

from cluster import Cluster
from test_cluster import PROGRAM


class ArchiveGapError(Exception):
    """The archiver has reported a gap."""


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
    cluster.start_replicas(cluster.replicas)
    await cluster.wait_until_repaired()
    await archive_until(cluster, await deposit_collateral(cluster))
    sequence = await deposit_collateral(cluster)
    if is_archive_complete:
        await archive_until(cluster, sequence)
    # The next release rebuilds only the records after the stable checkpoint.
    await asyncio.sleep(5)
    cluster.kill_replicas(cluster.replicas)
    cluster.program = PROGRAM
    await cluster.run_command("migrate")
    cluster.start_replicas(cluster.replicas)
    await cluster.wait_until_repaired()
    await archive_until(cluster, await deposit_collateral(cluster))


GAP_MARK = pytest.mark.xfail(
    raises=ArchiveGapError, strict=True, reason="journal/operator-2-archive-of-release-0-1.md"
)


@pytest.mark.skipif("SELEX_0_1" not in os.environ, reason="SELEX_0_1 must name release 0.1")
@pytest.mark.parametrize("is_archive_complete", [True, pytest.param(False, marks=GAP_MARK)])
def test_archive_of_release_0_1_continues(tmp_path: Path, is_archive_complete: bool) -> None:
    cluster = Cluster(os.environ["SELEX_0_1"], tmp_path, replica_count=4)
    try:
        asyncio.run(
            asyncio.wait_for(continue_archive_after_upgrade(cluster, is_archive_complete), 180)
        )
    finally:
        cluster.kill_processes(list(cluster.processes))
