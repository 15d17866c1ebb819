"""Checks the replies of all runs, on the first generator's machine or in shards on several."""

import subprocess
import tempfile
from pathlib import Path

from cluster import HOST_NAME
from rendezvous import Collector
from run import create_rendezvous, find_finished_run, get_merge_command


def check_runs(cluster, options):
    """Checks the latest run, `options.name`, with all earlier ones and the cluster's state."""
    # The workers' hosts come last in the roles, and have the most cores to spare.
    candidates = [cluster.generator_hosts[0], *(role.host for role in reversed(cluster.roles))]
    hosts = list(dict.fromkeys(candidates))[: options.machine_count]
    rendezvous = create_rendezvous(cluster, f"check {options.name}", options.timeout, None)
    if rendezvous.is_collector():
        with Collector(rendezvous, hosts) as collector:
            lead_check(cluster, options, collector, len(hosts))
    elif HOST_NAME in hosts:
        check_shard(cluster, rendezvous.join_step(), f"{hosts.index(HOST_NAME)}/{len(hosts)}")


def lead_check(cluster, options, collector, shard_count):
    directory = find_finished_run(cluster, options.name)
    earlier = [path for path in directory.parent.glob("*/*.history") if path.parent != directory]
    command = get_merge_command(cluster, directory, "checked.json")
    command += ["--shard", options.shard or f"0/{shard_count}"]
    subprocess.run([*command, *(["--earlier-history", *earlier] if earlier else [])], check=True)
    # The merge has added the history with the final state.
    paths = enumerate([*earlier, *directory.glob("*.history")])
    paths_by_name = {f"{index}-{path.name}": path for index, path in paths}

    def request_check(_, channel):
        channel.send_files(paths_by_name)
        return channel.receive_message()

    results = collector.call_each(request_check).values()
    print(*(text for _, text in results), sep="", end="")
    failed_count = shard_count - 1 - sum(is_success for is_success, _ in results)
    if failed_count:
        raise SystemExit(f"{failed_count} of {shard_count} shards failed")


def check_shard(cluster, channel, shard):
    cluster.data_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=cluster.data_directory) as directory:
        channel.receive_files(Path(directory))
        command = [cluster.selex, "check", "--shard", shard, *Path(directory).iterdir()]
        result = subprocess.run(command, capture_output=True, text=True)
    text = f"shard {shard} on {HOST_NAME}: {result.stdout}{result.stderr}"
    channel.send_message([result.returncode == 0, text])
