"""Times one firm's listings through each interface, on four replicas with a generated book.

Usage: SELEX=PROGRAM python measure_listing.py FIRM_COUNT PORTFOLIO_COUNT
"""

import asyncio
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness import Cluster, start_cluster
from test_gateway import post_operation, send_request

import selex

WORKLOAD = """name = "listing"
seed = 1
[state]
firm_count = {}
portfolio_count = {}
instrument_count = 1000
portfolio_bytes_mean = 128
portfolio_bytes_sigma = 0.0
[cost]
min_ms = 0
max_ms = 0
[[phase]]
duration_s = 1
rate = 1
zipf_exponent = 0.8
popularity_seed = 1
mix = {{ get_margin = 1 }}
"""
REPEAT_COUNT = 3


def fetch_pages(fetch_page: Callable[[int], tuple[int, dict[str, Any]]]) -> None:
    cursor = 0
    while cursor is not None:
        status, page = fetch_page(cursor)
        assert status == 200, page
        cursor = page["next_cursor"]


def print_durations(cluster: Cluster, port: int, client: selex.Client) -> None:
    async_client = selex.AsyncClient(cluster.directory, cluster.get_key_path("firm-100"))
    listings: dict[str, Callable[[], object]] = {
        "portfolios, command": lambda: run_command("portfolios"),
        "portfolios, HTTP": lambda: fetch_pages(
            lambda cursor: post_operation(port, {"operation": "list_portfolios", "cursor": cursor})
        ),
        "portfolios, Python": client.list_portfolios,
        "deficits, command": lambda: run_command("deficits"),
        "deficits, HTTP": lambda: fetch_pages(
            lambda cursor: send_request(port, f"/v1/deficits?cursor={cursor}", None, {})
        ),
        "deficits, Python": client.list_deficits,
        "deficits, asyncio": lambda: asyncio.run(async_client.list_deficits()),
    }

    def run_command(name: str) -> None:
        cluster.run_command(name, "--as", "firm-100").check_returncode()

    print(len(client.list_portfolios()), "portfolios of the firm")
    for name, run_listing in listings.items():
        durations_s = []
        for _ in range(REPEAT_COUNT):
            started_at = time.monotonic()
            run_listing()
            durations_s.append(time.monotonic() - started_at)
        print(f"{name}: median {statistics.median(durations_s):.3f} s, max {max(durations_s):.3f}")


def main() -> None:
    with TemporaryDirectory() as directory:
        workload_path = Path(directory, "workload.toml")
        workload_path.write_text(WORKLOAD.format(*sys.argv[1:]))
        with start_cluster(Path(directory), 4, "--workload", workload_path) as cluster:
            key_path = cluster.get_key_path("firm-100")
            with cluster.start_server("gateway", "--key-file", key_path) as port:
                print_durations(cluster, port, selex.Client(cluster.directory, key_path))


if __name__ == "__main__":
    main()
