#!/usr/bin/env python3
"""Changes and fails the workers of a temporary cluster under load, and checks every reply.

maintenance: adds a worker to all replicas at once. Then, beside a continuous backup, it drains and
    removes one of each, and drains and restarts a coordinator. No call may fail, and no change of
    the workers may leave a bucket with fewer than f + 1 holders.
failures: one worker of every replica loses its disk, each as soon as the status tolerates it. No
    call may fail.
outage: kills all holders of some buckets, and restarts one of them after --outage-s. Admission must
    stay open, and the buckets must return.
"""

import argparse
import concurrent.futures
import contextlib
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

from local_cluster import add_cluster_arguments, open_cluster, print_waits
from request_path import ROOT

TIMEOUT_MS = 2000
BACKUP = ("backup", None)
# The time that the load allows for the steps on one replica.
REPLICA_S = 10
# The load goes on for this long after an outage.
RECOVERY_S = 40
SAMPLE_COUNT = 10


@contextlib.contextmanager
def require_all_holders(cluster):
    """Fails if a status during the block shows a bucket with fewer than f + 1 holders."""
    is_done = threading.Event()

    def poll_status():
        while not is_done.wait(0.2):
            status = cluster.get_status()
            assert status["min_holder_count"] > status["max_fault_count"], [
                (
                    report["state"],
                    report["demotion"],
                    report["unrecovered_bucket_count"],
                )
                for report in status["replicas"]
            ]

    with concurrent.futures.ThreadPoolExecutor() as executor:
        poller = executor.submit(poll_status)
        try:
            yield
        finally:
            is_done.set()
        poller.result()


def remove_worker_entry(cluster, replica, worker):
    path = cluster.directory / f"cluster/replica-{replica}/replica.toml"
    text, count = re.subn(rf"\[\[workers\]\]\nid = {worker}\nkey = .*\n", "", path.read_text())
    assert count == 1, f"{path} has no entry for worker {worker}"
    path.write_text(text)


def maintain_workers(cluster):
    with require_all_holders(cluster):
        cluster.print_step("adding a worker to all replicas")
        for replica in cluster.replicas:
            cluster.check_command("add-worker", f"--replica={replica}")
            cluster.start_process(replica, cluster.options.workers + 1)
        cluster.wait_until_healthy()
        # A barrier would be a request that the checker does not know.
        flags = [
            f"--output={cluster.directory / 'backup'}",
            "--interval=1",
            "--min-sequence=0",
        ]
        command = [cluster.options.selex, "backup", cluster.cluster_flag, *flags]
        with (cluster.directory / "backup.log").open("w") as log:
            cluster.children[BACKUP] = subprocess.Popen(command, stdout=log, stderr=log)
        cluster.print_step("draining worker 1 of all replicas")
        with concurrent.futures.ThreadPoolExecutor(len(cluster.replicas)) as executor:
            list(executor.map(lambda replica: cluster.drain_process(replica, 1), cluster.replicas))
        cluster.print_step("removing them")
        cluster.stop_processes([(replica, 1) for replica in cluster.replicas])
        for replica in cluster.replicas:
            remove_worker_entry(cluster, replica, 1)
        cluster.wait_until_healthy()
    cluster.print_step("draining and restarting a coordinator")
    cluster.drain_process(0, None)
    cluster.stop_processes([(0, None)])
    cluster.start_process(0, None)
    cluster.wait_until_healthy()
    lines = (cluster.directory / "backup.log").read_text().splitlines()
    assert all(line.startswith("Wrote") for line in lines), lines
    cluster.print_step(f"healthy; the backup had {len(lines)} updates")


def fail_workers(cluster):
    for replica in cluster.replicas:
        cluster.stop_processes([(replica, 1)], subprocess.Popen.kill)
        status = cluster.wait_for_status(lambda status: status["faulty_count"] > 0)
        shutil.rmtree(cluster.directory / f"cluster/replica-{replica}-worker-1/data")
        cluster.print_step(
            f"replica {replica} lost a worker: {status['faulty_replica_count']} faulty replicas, "
            f"{status['min_holder_count']} holders, {status['tolerated_fault_count']} tolerated"
        )
        cluster.wait_until_healthy()
    cluster.print_step("healthy")


def measure_memory_mb(cluster, is_worker):
    """Returns the largest resident memory of a worker or a coordinator."""
    children = (child for key, child in cluster.children.items() if bool(key[1]) == is_worker)
    texts = (Path(f"/proc/{child.pid}/status").read_text() for child in children)
    return max(int(re.search(r"VmRSS:\s*(\d+)", text)[1]) for text in texts) // 1000


def describe_backlog(cluster, status):
    reports = [report["status"] for report in status["replicas"]]
    return (
        f"{len(status['buckets_without_holder'])} buckets without a holder, "
        f"{max(own['stored_request_count'] for own in reports)} stored requests, backlog "
        f"{max(own['checkpoint_backlog_percent'] for own in reports)}%; MB: coordinator "
        f"{measure_memory_mb(cluster, False)}, worker {measure_memory_mb(cluster, True)}"
    )


def interrupt_buckets(cluster):
    status = cluster.get_status()
    cluster.print_step(describe_backlog(cluster, status))
    holders = [(replica, 1) for replica in range(status["max_fault_count"] + 1)]
    cluster.stop_processes(holders, subprocess.Popen.kill)
    for _ in range(SAMPLE_COUNT):
        time.sleep(cluster.options.outage_s / SAMPLE_COUNT)
        status = cluster.get_status()
        cluster.print_step(describe_backlog(cluster, status))
        assert status["health"]["state"] == "partial_outage", status["health"]
    print(cluster.run_command("status").stdout.splitlines()[-1])
    sequence = status["applied_sequence"]
    cluster.start_process(*holders[0])
    cluster.wait_for_status(lambda status: not status["buckets_without_holder"])
    cluster.print_step("every bucket has a holder")
    status = cluster.wait_for_status(lambda status: status["stable_sequence"] > sequence)
    cluster.print_step(f"checkpoints have caught up: {describe_backlog(cluster, status)}")


SCENARIOS = {
    "maintenance": maintain_workers,
    "failures": fail_workers,
    "outage": interrupt_buckets,
}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--selex", type=Path, default=ROOT / "target/release/selex")
    parser.add_argument("--workload", default="dead_workers", help="its state, cost and mix apply")
    parser.add_argument("--outage-s", type=int, default=300)
    add_cluster_arguments(parser, worker_count=2, portfolio_count=10_000, rate=1000)
    options = parser.parse_args()
    is_outage = options.scenario == "outage"
    duration_s = options.outage_s + RECOVERY_S if is_outage else options.replicas * REPLICA_S
    with open_cluster(options) as cluster:
        duration_s = options.duration_s or duration_s
        cluster.create_cluster(options.workload, duration_s, timeout_ms=TIMEOUT_MS, keyed_share=1.0)
        cluster.start_load([options.selex])
        SCENARIOS[options.scenario](cluster)
        report = cluster.check_load(options.selex)
    failed_count, _ = print_waits(report)
    if is_outage:
        counts = [second["accepted_count"] for second in report["seconds"][: int(duration_s)]]
        print("accepted/s:", *counts[::5])
        if 0 in counts:
            raise SystemExit(f"no call was accepted in {counts.count(0)} seconds of the load")
    raise SystemExit(int(failed_count > 0 and not is_outage))


if __name__ == "__main__":
    main()
