"""Checks the replies of all runs, on the first generator's machine or in shards on several."""

import subprocess
import tempfile
from pathlib import Path

from cluster import HOST_NAME
from rendezvous import Collector, Participant
from run import find_finished_run, get_merge_command


def check_runs(cluster, options):
    """Checks the latest run, `options.name`, with all earlier ones and the cluster's state."""
    # The workers' hosts come last in the roles, and have the most cores to spare.
    candidates = [cluster.generator_hosts[0], *(role.host for role in reversed(cluster.roles))]
    hosts = list(dict.fromkeys(candidates))[: options.machine_count]
    port = int(cluster.settings["FIRST_PORT"]) - 1
    if hosts[0] == HOST_NAME:
        lead_check(cluster, options, hosts, port)
    elif HOST_NAME in hosts:
        participant = Participant((hosts[0], port), f"check-{options.name}", options.timeout)
        check_shard(cluster, participant, f"{hosts.index(HOST_NAME)}/{len(hosts)}")


def lead_check(cluster, options, hosts, port):
    directory = find_finished_run(cluster, options.name)
    collector = Collector(port, f"check-{options.name}", hosts[1:], options.timeout)
    earlier = [path for path in directory.parent.glob("*/*.history") if path.parent != directory]
    command = get_merge_command(cluster, directory, "checked.json")
    command += ["--shard", options.shard or f"0/{len(hosts)}"]
    subprocess.run([*command, *(["--earlier-history", *earlier] if earlier else [])], check=True)
    # The merge has added the history with the final state.
    collector.send_files([*earlier, *directory.glob("*.history")])
    results = collector.receive_results()
    print(*(text for _, text in results), sep="", end="")
    failed_count = sum(not is_success for is_success, _ in results)
    if failed_count:
        raise SystemExit(f"{failed_count} of {len(hosts)} shards failed")


def check_shard(cluster, participant, shard):
    cluster.data_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=cluster.data_directory) as directory:
        participant.receive_files(Path(directory))
        command = [cluster.selex, "check", "--shard", shard, *Path(directory).iterdir()]
        result = subprocess.run(command, capture_output=True, text=True)
    text = f"shard {shard} on {HOST_NAME}: {result.stdout}{result.stderr}"
    participant.send_result(result.returncode == 0, text)
