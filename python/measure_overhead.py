"""Measures the package on the sample state of `selex init`, like the gateway's example of the same
name. Usage: python -P measure_overhead.py CLUSTER_DIRECTORY
"""

import asyncio
import contextlib
import random
import statistics
import sys
import time
from pathlib import Path

import selex

DURATION_S = 2
CONCURRENT_CALL_COUNT = 500
# Replicas answer an invalid request without ordering it.
INVALID = selex.GetGroupMargin(portfolios=[])


async def measure_latency(client: selex.Client | selex.AsyncClient) -> float:
    end, latencies = time.perf_counter() + DURATION_S, []
    while (start := time.perf_counter()) < end:
        with contextlib.suppress(selex.RejectedError):
            if isinstance(client, selex.AsyncClient):
                await client.call(INVALID)
            else:
                client.call(INVALID)
        latencies.append(time.perf_counter() - start)
    return statistics.median(latencies)


async def count_calls(client: selex.AsyncClient) -> int:
    end, call_count = time.perf_counter() + DURATION_S, 0
    while time.perf_counter() < end:
        await client.call(selex.GetMargin(portfolio=random.randrange(100)))
        call_count += 1
    return call_count


async def main(directory: Path) -> None:
    key_file = directory / "clients/clearing-house-2.key"
    with selex.Client(directory, key_file) as blocking:
        print(f"blocking: unordered p50 {await measure_latency(blocking) * 1e6:.0f} us")
    async with selex.AsyncClient(directory, key_file) as client:
        print(f"asyncio: unordered p50 {await measure_latency(client) * 1e6:.0f} us")
        start = time.perf_counter()
        counts = await asyncio.gather(*(count_calls(client) for _ in range(CONCURRENT_CALL_COUNT)))
        print(f"asyncio: {sum(counts) / (time.perf_counter() - start):.0f} requests/s")


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
