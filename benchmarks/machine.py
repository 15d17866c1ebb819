#!/usr/bin/env python3
"""This machine's part of a measurement on many machines. See README.md in this directory."""

import argparse
import subprocess
import time
from pathlib import Path

from checking import check_runs
from cluster import HOST_NAME, Cluster, create_cluster
from processes import reset_machine, start_processes, stop_processes
from run import Run, list_observations, run_concurrently, show_run
from schedule import match_argument, parse_fault, parse_phase
from startup import start_cluster


def parse_profile(text):
    return match_argument("(.+):(.+)", text, "replica-0:selex")


def add_list_option(parser, flag, metavar, help_text, parse=str):
    parser.add_argument(
        flag, nargs="+", action="extend", default=[], type=parse, metavar=metavar, help=help_text
    )


def add_init_options(parser):
    add = parser.add_argument
    add("hosts", type=Path)
    add("workload", type=Path)
    add("--selex", default="selex", help="the binary's path, on every machine")
    add("--data-directory", type=Path, default="/var/lib/selex", help="for state, logs and runs")
    add("--first-port", type=int, default=7400, help="a run also uses the port before it")
    add("--cache-bytes", type=int, default=8_000_000_000, help="of each worker")
    add("--execution-thread-count", type=int, help="of each worker; the default is its cores")
    add("--service-settings", metavar="HEX", help="`service` of another cluster.toml")


def add_observation_options(parser):
    add_list_option(parser, "--threads", "PROCESS", "print CPU time by thread; * and ? match")
    add_list_option(parser, "--profile", "PROCESS:THREAD", "print a perf profile", parse_profile)
    parser.add_argument("--observe-for", type=float, default=3, metavar="SECONDS")
    parser.add_argument("--profile-line-count", type=int, default=30, metavar="COUNT")


def add_report_options(parser):
    parser.add_argument("name", help="the run's name")
    parser.add_argument("--seconds", type=int, metavar="STEP", help="print a line per STEP seconds")


def add_run_options(parser):
    add = parser.add_argument
    add_report_options(parser)
    add_observation_options(parser)
    add("--observe-at", type=float, metavar="SECONDS", help="default: amid the last phase")
    add("--workload", type=Path, help="default: that of `init`")
    help_text = "replaces the phases and faults, with the first phase's traffic"
    add_list_option(parser, "--phases", "RATExSECONDS/TIMEOUT_MS", help_text, parse_phase)
    add_list_option(parser, "--faults", "KIND:REPLICAS@AT+SECONDS", "replaces faults", parse_fault)
    add_list_option(parser, "--set", "KEY=VALUE", "as in `selex bench`")
    add("--max-waiting-count", type=int, metavar="COUNT", help="as in `selex bench`")
    add("--shared-connections", action="store_true", help="as in `selex bench`")
    add("--start-delay", type=float, default=20, metavar="SECONDS", help="for clients to connect")
    add_rendezvous_options(parser)


def add_rendezvous_options(parser):
    add = parser.add_argument
    add("--all-machines", action="store_true", help="every machine joins, and waits for the end")
    add("--timeout", type=float, default=300, metavar="SECONDS", help="for machines")
    help_text = "go on without the last 10%% of the machines after this time, and without health"
    add("--straggler-timeout", type=float, metavar="SECONDS", help=help_text)
    add("--health-timeout", type=float, default=60, metavar="SECONDS")
    add("--unhealthy-count", type=int, default=0, metavar="COUNT", help="tolerated at the start")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster directory")
    add = parser.add_subparsers(dest="command", required=True).add_parser
    add_init_options(add("init", help="write the cluster directory, to copy to every machine"))
    help_text = "start this machine's processes, and load their state the first time"
    add_rendezvous_options(add("start", help=help_text))
    add("stop", help="kill them")
    add("reset", help="kill them, and delete their state, logs and runs")
    add_run_options(add("run", help="wait for health, send traffic and print a summary"))
    add_report_options(add("show", help="print a run's summary again"))
    add_observation_options(add("observe", help="print where processes spend their time now"))
    check = add("check", help="check the replies of all runs since the state was loaded")
    check.add_argument("name", help="the latest run's name")
    extent = check.add_mutually_exclusive_group()
    extent.add_argument("--shard", metavar="I/N", help="check only this share")
    help_text = "divide the check between this many machines; run it on all"
    extent.add_argument("--machine-count", type=int, default=1, metavar="COUNT", help=help_text)
    check.add_argument("--timeout", type=float, default=60, metavar="SECONDS", help="for machines")
    return parser.parse_args()


def run_command(options):
    if options.command == "init":
        create_cluster(options)
        return
    cluster = Cluster(options.cluster)
    if HOST_NAME not in cluster.list_hosts():
        raise SystemExit(f"HOSTS lacks {HOST_NAME}; set HOST_NAME to this machine's name there")
    match options.command:
        case "start" if options.all_machines:
            start_cluster(cluster, options)
        case "start":
            start_processes(cluster)
        case "stop":
            stop_processes(cluster)
        case "reset":
            reset_machine(cluster)
        case "run":
            Run(cluster, options).join_run()
        case "show":
            show_run(cluster, options)
        case "observe":
            print(run_concurrently(list_observations(cluster, options, time.time())), end="")
        case "check":
            check_runs(cluster, options)


if __name__ == "__main__":
    try:
        run_command(parse_options())
    except (OSError, subprocess.CalledProcessError) as error:
        raise SystemExit(error) from None
