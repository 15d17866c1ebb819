#!/usr/bin/env python3
"""Measures one gateway's calls per second through POST /v1/batch, and checks every reply.

Callers send batches of reads and keyed deposits to a temporary cluster on this machine. Afterwards,
each portfolio's replies must show the collateral that its deposits give in sequence order.
"""

import argparse
import http.client
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
PORTFOLIO_COUNT = 50_000
WARM_UP_S = 3
READ = '{"request":{"operation":"get_margin","portfolio":%d}}'
DEPOSIT = (
    '{"request":{"operation":"adjust_collateral","portfolio":%d,"amount":1},"idempotency_key":"%x"}'
)


class Batch(NamedTuple):
    # Each call's portfolio, and whether it is a deposit.
    calls: list[tuple[int, bool]]
    response: bytes
    sent_at: float
    answered_at: float


def start_process(stack: ExitStack, *command: object) -> subprocess.Popen[str]:
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
    stack.enter_context(process)
    stack.callback(process.send_signal, signal.SIGINT)
    return process


def start_gateway(stack: ExitStack, options: argparse.Namespace) -> tuple[int, str, str]:
    """Starts a cluster. Returns the process identifier, address and token of its gateway."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    workload, cluster = directory / "workload.toml", directory / "cluster"
    text = (ROOT / "workloads/many_firms.toml").read_text()
    text = re.sub("portfolio_count.*", f"portfolio_count = {PORTFOLIO_COUNT}", text)
    workload.write_text(re.sub("firm_count.*", "firm_count = 1", text))
    selex, flag = options.selex, f"--cluster={cluster}"
    subprocess.check_output([selex, "init", flag, "--replicas=4", f"--workload={workload}"])
    start_process(stack, selex, "up", flag, "--log=error")
    key = cluster / "clients/clearing-house-1.key"
    gateway = start_process(
        stack, selex, "gateway", flag, "--key-file", key, "--listen=127.0.0.1:0"
    )
    match = re.search("http://([^/]+)", gateway.stdout.readline() if gateway.stdout else "")
    if not match:
        raise SystemExit("the gateway did not start")
    while subprocess.run([selex, "status", flag], capture_output=True).returncode:
        time.sleep(0.2)
    return gateway.pid, match[1], key.with_suffix(".token").read_text().strip()


def send_batches(
    address: str, token: str, options: argparse.Namespace, caller_index: int, end_time: float
) -> list[Batch]:
    generator = random.Random(f"{options.seed} {caller_index}")
    connection, batches = http.client.HTTPConnection(address), []
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    while time.monotonic() < end_time:
        # The square makes low portfolio numbers more popular.
        calls = [
            (
                int(generator.random() ** 2 * PORTFOLIO_COUNT),
                generator.random() < options.write_share,
            )
            for _ in range(options.batch_size)
        ]
        texts = [
            DEPOSIT % (portfolio, generator.getrandbits(96)) if is_deposit else READ % portfolio
            for portfolio, is_deposit in calls
        ]
        sent_at = time.monotonic()
        connection.request("POST", "/v1/batch", '{"calls":[' + ",".join(texts) + "]}", headers)
        batches.append(Batch(calls, connection.getresponse().read(), sent_at, time.monotonic()))
    return batches


def check_replies(batches: list[Batch]) -> int:
    """Returns the number of replies. Exits at a failed call or a wrong reply."""
    histories = defaultdict(list)
    for batch in batches:
        results = json.loads(batch.response, parse_float=Decimal)["results"]
        for (portfolio, is_deposit), result in zip(batch.calls, results, strict=True):
            if result["status"] != 200:
                raise SystemExit(f"a call on portfolio {portfolio} failed: {result}")
            body = result["body"]
            collateral = Decimal(body["margin"]["collateral"])
            histories[portfolio].append((body["sequence"], is_deposit, collateral))
    for portfolio, history in histories.items():
        history.sort()
        for (_, _, before), (sequence, is_deposit, actual) in pairwise(history):
            if actual != before + is_deposit:
                raise SystemExit(
                    f"request {sequence} shows a collateral of {actual} for portfolio {portfolio}; "
                    f"expected {before + is_deposit}"
                )
    return sum(map(len, histories.values()))


def read_cpu_time_s(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--selex", default=ROOT / "target/release/selex")
    parser.add_argument("--duration-s", type=int, default=8)
    parser.add_argument("--write-share", type=float, default=0.45, help="the share of deposits")
    parser.add_argument("--caller-count", type=int, default=16)
    parser.add_argument("--batch-size", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with ExitStack() as stack:
        process_id, address, token = start_gateway(stack, options)
        start_time = time.monotonic() + WARM_UP_S
        end_time = start_time + options.duration_s
        with ThreadPoolExecutor(options.caller_count) as pool:
            results = pool.map(
                lambda index: send_batches(address, token, options, index, end_time),
                range(options.caller_count),
            )
            batches = [batch for result in results for batch in result]
        cpu_time_s = read_cpu_time_s(process_id)
    reply_count = check_replies(batches)
    measured = [batch for batch in batches if start_time <= batch.answered_at < end_time]
    waits_ms = sorted(1e3 * (batch.answered_at - batch.sent_at) for batch in measured)
    print(
        f"{len(measured) * options.batch_size / options.duration_s:.0f} calls/s, batch p50/p99 "
        f"{waits_ms[len(waits_ms) // 2]:.0f}/{waits_ms[len(waits_ms) * 99 // 100]:.0f} ms, gateway "
        f"{1e6 * cpu_time_s / reply_count:.1f} us per call, {reply_count} replies checked"
    )


if __name__ == "__main__":
    main()
