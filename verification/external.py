"""Records and checks a running cluster of ten replicas, in which the operator injects faults."""

import argparse
import asyncio
import os
import signal
import time
from pathlib import Path

from book import write_import
from cluster import Cluster
from run import History, Options, add_common_arguments, check_history, record_history

GATEWAY_RESTART_PERIOD_S = 25


async def record_until_sigterm(cluster: Cluster, options: Options) -> History:
    is_stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_stopped.set)

    async def restart_gateway_until_stopped() -> None:
        print(f"recording from {time.strftime('%T')}; end with `kill {os.getpid()}`", flush=True)
        while not is_stopped.is_set():
            try:
                await asyncio.wait_for(is_stopped.wait(), GATEWAY_RESTART_PERIOD_S)
            except TimeoutError:
                if cluster.list_exited_processes():
                    return
                cluster.restart_gateway()

    return await record_history(cluster, options, restart_gateway_until_stopped)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--write-import", action="store_true", help="only write the initial state")
    mode.add_argument("--cluster", type=Path, help="an unused cluster with that state")
    add_common_arguments(parser)
    arguments = parser.parse_args()
    if arguments.write_import:
        write_import(arguments.seed, arguments.output)
    else:
        cluster = Cluster(arguments.program, arguments.output, arguments.cluster)
        check_history(cluster, arguments.seed, record_until_sigterm(cluster, arguments))


if __name__ == "__main__":
    main()
