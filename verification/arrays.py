"""Replaces the risk arrays under load."""

import asyncio
import contextlib
import itertools

from book import generate_arrays
from cluster import Cluster


async def replace_arrays_forever(cluster: Cluster) -> None:
    """Uploads one version after another."""
    source, dataset = (cluster.work_directory / f"arrays.{it}" for it in ("csv", "bin"))
    for arrays in map(generate_arrays, itertools.count(1)):
        rows = [[name, *(f"{it / 100:.2f}" for it in row)] for name, row in arrays.profits.items()]
        header = ["instrument", *(f"profit_{index}" for index in range(1, len(rows[0])))]
        source.write_text("".join(",".join(row) + "\n" for row in [header, *rows]))
        options = ["--currency", "USD", "--tail-count", arrays.tail_count]
        await cluster.run_program("convert-arrays", source, "--output", dataset, *options)
        upload = ["dataset", "upload", "risk_arrays", dataset, "--cluster", cluster.directory]
        # The random profits do not follow the options' prices.
        upload.append("--confirm")
        # A repeat keeps the version's number.
        while True:
            await asyncio.sleep(0.5)
            with contextlib.suppress(ChildProcessError):
                await cluster.run_program(*upload, "--timeout", 5)
                break
