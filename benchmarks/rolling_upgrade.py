#!/usr/bin/env python3
"""Follows the rolling upgrade of docs/upgrades.md under load, with a rollback before the activation.

Half of the clients have the old build throughout, and half the new one. The script fails if a
reply is wrong, or if a call fails or waits too long.
"""

import argparse
import shutil
import subprocess
from pathlib import Path

from local_cluster import add_cluster_arguments, open_cluster, print_waits
from request_path import ROOT

PATCH_PATH = ROOT / "examples/next_release.patch"
MAX_WAIT_MS = 500
# The time that the load allows for each restart of a process.
RESTART_S = 4
ARCHIVER = ("archiver", None)


def build_next_release():
    """Applies the patch to a copy of the tracked files, and returns the path of that build."""
    target_directory = ROOT / "target/next-release"
    source_directory = target_directory / "source"
    shutil.rmtree(source_directory, ignore_errors=True)
    for name in subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines():
        (source_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, source_directory / name)
    subprocess.run(
        ["git", "apply", "--directory", source_directory.relative_to(ROOT), PATCH_PATH],
        cwd=ROOT,
        check=True,
    )
    command = [
        "cargo",
        "build",
        "--release",
        "-p",
        "selex",
        "--target-dir",
        target_directory,
    ]
    subprocess.run(command, cwd=source_directory, check=True)
    return target_directory / "release/selex"


def check_refusal(cluster, expected_message, *arguments, program=None):
    result = cluster.run_command(*arguments, program=program)
    assert result.returncode != 0, f"{arguments} succeeded"
    assert expected_message in result.stderr, result.stderr
    print(result.stderr.splitlines()[-1])


def stop_process(cluster, replica, worker):
    if cluster.options.drain and (not worker or cluster.options.workers > 1):
        cluster.drain_process(replica, worker)
    cluster.stop_processes([(replica, worker)])


def install_build(cluster, program, replica):
    """Even replicas restart their coordinator first, so either side of a link is the newer."""
    for worker in [None, *cluster.list_workers(replica)][:: -1 if replica % 2 else 1]:
        build = "new" if program == cluster.options.new else "old"
        name = f"worker {worker}" if worker else "coordinator"
        cluster.print_step(f"replica {replica}, {name}: {build} build")
        stop_process(cluster, replica, worker)
        cluster.start_process(replica, worker, program)
        cluster.wait_until_healthy()


def start_archiver(cluster, program):
    command = [
        program,
        "archive",
        cluster.cluster_flag,
        "--output",
        cluster.directory / "archive",
    ]
    cluster.children[ARCHIVER] = subprocess.Popen(command, stdout=subprocess.DEVNULL)


def upgrade_cluster(cluster, options):
    old, new, replicas = options.selex, options.new, cluster.replicas
    revision = str(cluster.get_status()["replicas"][0]["status"]["versions"]["revision"] + 1)
    activate = ["upgrade", "activate", revision]
    # The patch's rule refuses this weight. Client 0 is the administrator.
    update_weight = ["client", "update", "0", "--weight=101"]
    for replica in replicas[:-1]:
        install_build(cluster, new, replica)
    print(cluster.check_command("upgrade", "show", program=new))
    check_refusal(cluster, "needs an upgrade", *activate, program=new)
    if not options.force:
        install_build(cluster, new, replicas[-1])
        for program in (old, new):
            for replica in replicas[: options.rollback_count]:
                install_build(cluster, program, replica)
    cluster.check_command(*update_weight, program=new)
    cluster.stop_processes([ARCHIVER])
    start_archiver(cluster, new)
    cluster.print_step("activation")
    cluster.check_command(*activate, *(["--force"] if options.force else []), program=new)
    if options.patch_rule:
        check_refusal(cluster, "exceeds the limit", *update_weight)
    if options.force:
        assert cluster.children[replicas[-1], None].wait(RESTART_S) != 0
    for worker in [None, *cluster.list_workers(replicas[-1])]:
        cluster.stop_processes([(replicas[-1], worker)])
        arguments = cluster.list_arguments(replicas[-1], worker)
        # After a forced activation, only the coordinator has learned of it.
        if not (options.force and worker):
            check_refusal(cluster, f"revision {revision} is in force", *arguments)
        cluster.start_process(replicas[-1], worker, new)
    cluster.wait_until_healthy()
    print(cluster.check_command("upgrade", "show"))


def audit_archive(cluster, program):
    """Fails unless the archive has every request from its start, before the upgrade, until now."""
    cluster.stop_processes([ARCHIVER])
    archive, sequence = (
        cluster.directory / "archive",
        cluster.get_status()["applied_sequence"],
    )
    flags = [f"--output={archive}", f"--until-sequence={sequence}"]
    cluster.check_command("archive", *flags, program=program)
    source_flag = f"--source-cluster={cluster.directory / 'cluster'}"
    subprocess.run([program, "audit", f"--archive={archive}", source_flag], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", dest="selex", type=Path, default=ROOT / "target/release/selex")
    parser.add_argument("--new", type=Path, help=f"[default: build it with {PATCH_PATH.name}]")
    parser.add_argument(
        "--patch-rule",
        action=argparse.BooleanOptionalAction,
        default=True,
        help=f"expect the new build to have the rule of {PATCH_PATH.name}",
    )
    parser.add_argument("--build-only", action="store_true", help="print the new build's path")
    parser.add_argument("--rollback-count", type=int, default=2, help="replicas that go back")
    parser.add_argument("--drain", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--force", action="store_true", help="activate with one old replica")
    add_cluster_arguments(parser, worker_count=1, portfolio_count=50_000, rate=3000)
    options = parser.parse_args()
    options.new = options.new or build_next_release()
    if options.build_only:
        return print(options.new)
    restart_count = (options.replicas + 2 * options.rollback_count + 1) * (options.workers + 1)
    with open_cluster(options) as cluster:
        cluster.create_cluster("trading_day", options.duration_s or restart_count * RESTART_S)
        start_archiver(cluster, options.selex)
        cluster.start_load([options.selex, options.new])
        upgrade_cluster(cluster, options)
        # Only the new build can read the final state.
        report = cluster.check_load(options.new)
        audit_archive(cluster, options.new)
    failed_count, max_wait_ms = print_waits(report)
    raise SystemExit(int(failed_count > 0 or max_wait_ms > MAX_WAIT_MS))


if __name__ == "__main__":
    main()
