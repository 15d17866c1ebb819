"""Starts the processes of all machines, and reports how long that took."""

import time
from collections import defaultdict

from cluster import HOST_NAME
from processes import start_processes
from rendezvous import Collector
from run import create_rendezvous
from time_table import format_values, list_quantiles


def start_cluster(cluster, options):
    """Returns on each machine once the cluster is healthy."""
    started_at, error = time.monotonic(), None
    try:
        start_processes(cluster)
    except SystemExit as exit_error:
        error = str(exit_error)
    result = [time.monotonic() - started_at, error]
    rendezvous = create_rendezvous(cluster, "start", options.timeout, options.straggler_timeout)
    if not rendezvous.is_collector():
        rendezvous.join_step(result).wait_for_end()
        return
    with Collector(rendezvous, cluster.list_hosts()) as collector:
        print_start_times(cluster, collector.data | {HOST_NAME: result})
        unhealthy_count = cluster.wait_until_healthy(options, collector.absent_hosts)
        print(f"{unhealthy_count} unhealthy replicas after {time.monotonic() - started_at:.0f} s")


def print_start_times(cluster, results_by_host):
    durations_by_kind = defaultdict(list)
    for role in cluster.roles:
        if role.host in results_by_host:
            durations_by_kind[role.kind].append((results_by_host[role.host][0], role.host))
    for kind, durations in durations_by_kind.items():
        quantiles = format_values(list_quantiles([duration_s for duration_s, _ in durations]))
        print(
            f"{len(durations)} {kind}s: half/90%/all started after {quantiles} s,"
            f" the last on {max(durations)[1]}"
        )
    for host, (_, error) in results_by_host.items():
        if error:
            print(f"error on {host}: {error}")
