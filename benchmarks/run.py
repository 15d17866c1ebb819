"""This machine's part of one run: its shares of the traffic, its faults and its observations."""

import json
import math
import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from functools import partial

from cluster import HOST_NAME
from processes import list_local_processes, select_faults, sleep_until
from profiling import profile_threads, summarize_threads
from rendezvous import Collector, Participant
from schedule import create_phases, format_toml
from summary import print_seconds, print_summary

# A generator connects its clients, and reads its keys and the replicas' clocks, in this time.
START_DELAY_S = 20
# It first waits for unhealthy replicas, and for its queries to them to time out.
UNHEALTHY_START_DELAY_S = 40


def list_observers(role_name, options):
    """Returns the functions that describe the process `role_name`, given its identifier."""
    observers = [
        partial(profile_threads, name_pattern=thread, line_count=options.profile_line_count)
        for process, thread in options.profile
        if fnmatch(role_name, process)
    ]
    if any(fnmatch(role_name, pattern) for pattern in options.threads):
        observers.insert(0, summarize_threads)
    return [partial(observer, duration_s=options.observe_for) for observer in observers]


def observe_process(name, get_process_id, observer, unix_time):
    sleep_until(unix_time)
    process_id = get_process_id()
    return f"{name} {observer(process_id) if process_id else 'is not running'}\n"


def list_observations(cluster, options, unix_time):
    return [
        partial(observe_process, process.role.name, process.get_id, observer, unix_time)
        for process in list_local_processes(cluster)
        for observer in list_observers(process.role.name, options)
    ]


def run_concurrently(tasks):
    """Returns the concatenated texts that `tasks` return."""
    with ThreadPoolExecutor(len(tasks) or 1) as pool:
        return "".join(pool.map(lambda task: task() or "", tasks))


class Run:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.directory = get_run_directory(cluster, options.name)
        self.workload_path = options.workload or cluster.directory / "workload.toml"
        workload = tomllib.loads(self.workload_path.read_text())
        self.phases, self.faults = workload["phase"], workload.get("fault", [])
        if options.phases:
            self.phases, self.faults = create_phases(workload, options.phases), []
        self.faults = options.faults or self.faults
        if any(override.startswith("fault") for override in options.set):
            raise SystemExit("--set cannot change a fault; use --faults")
        overrides = [f"phase={format_toml(self.phases)}", f"fault={format_toml(self.faults)}"]
        self.flags = [f"--set={override}" for override in overrides + options.set]
        if options.max_waiting_count:
            self.flags.append(f"--max-waiting-count={options.max_waiting_count}")

    def list_hosts(self):
        return set(self.cluster.generator_hosts) | {
            role.host
            for role in self.cluster.roles
            if self.options.all_machines
            or select_faults(self.faults, role)
            or list_observers(role.name, self.options)
        }

    def join_run(self):
        if HOST_NAME not in self.list_hosts():
            return
        first_host = self.cluster.generator_hosts[0]
        port = int(self.cluster.settings["FIRST_PORT"]) - 1
        if first_host == HOST_NAME:
            self.lead_run(port)
            return
        participant = Participant((first_host, port), self.options.name, self.options.timeout)
        self.run_local_part(participant.receive_start_time())
        participant.send_files(self.directory)
        shutil.rmtree(self.directory)
        participant.wait_for_end()

    def lead_run(self, port):
        options = self.options
        collector = Collector(port, options.name, self.list_hosts() - {HOST_NAME}, options.timeout)
        if self.directory.exists():
            raise SystemExit(f"run {options.name} exists; choose another name")
        unhealthy_count = self.cluster.wait_until_healthy(options.timeout, options.unhealthy_count)
        delay_s = UNHEALTHY_START_DELAY_S if unhealthy_count else START_DELAY_S
        start_time = math.ceil(time.time() + delay_s)
        collector.send_start_time(start_time)
        self.run_local_part(start_time)
        collector.receive_files(self.directory)
        shutil.copyfile(self.workload_path, self.directory / "workload.toml")
        (self.directory / "flags.json").write_text(json.dumps(self.flags))
        command = [*get_merge_command(self.cluster, self.directory, "report.json"), "--skip-check"]
        merge = subprocess.run(command, capture_output=True, text=True)
        if not (self.directory / "report.json").exists():
            logs = [path.read_text()[-400:] for path in sorted(self.directory.glob("*.log"))]
            raise SystemExit("\n".join([merge.stderr, *logs]))
        show_run(self.cluster, options)
        if merge.returncode:
            raise SystemExit(merge.stderr)

    def run_local_part(self, start_time):
        self.directory.mkdir(parents=True)
        durations_s = [phase["duration_s"] for phase in self.phases]
        default_offset_s = sum(durations_s) - (durations_s[-1] + self.options.observe_for) / 2
        offset_s = default_offset_s if self.options.observe_at is None else self.options.observe_at
        tasks = list_observations(self.cluster, self.options, start_time + offset_s)
        for process in list_local_processes(self.cluster):
            tasks.append(partial(process.inject_faults, self.faults, start_time))
        for index, host in enumerate(self.cluster.generator_hosts):
            if host == HOST_NAME:
                tasks.append(partial(self.run_generator, index, start_time, start_time + offset_s))
        (self.directory / f"{HOST_NAME}.txt").write_text(run_concurrently(tasks))

    def run_generator(self, index, start_time, observation_time):
        """Returns the summary of the generator's threads."""
        share = f"{index}/{len(self.cluster.generator_hosts)}"
        flags = [*self.flags, f"--generator={share}", f"--start-at={start_time}"]
        if self.options.shared_connections:
            flags.append("--shared-connections")
        command = self.cluster.get_command("generator", index, self.workload_path, *flags)
        report_path = self.directory / f"share-{index}.json"
        environment = {**self.cluster.environment, "REPORT": str(report_path)}
        with (
            report_path.with_suffix(".log").open("w") as log,
            subprocess.Popen(command, env=environment, stdout=log, stderr=log) as generator,
        ):
            try:
                exit_code = generator.wait(observation_time - time.time())
            except subprocess.TimeoutExpired:
                threads = summarize_threads(generator.pid, self.options.observe_for)
                return f"generator-{index} {threads}\n"
            return f"generator-{index} exited early with code {exit_code}\n"


def get_run_directory(cluster, name):
    return cluster.data_directory / "runs" / name


def find_finished_run(cluster, name):
    directory = get_run_directory(cluster, name)
    if not (directory / "report.json").exists():
        raise SystemExit(f"{directory} has no report; {cluster.generator_hosts[0]} has the runs")
    return directory


def get_merge_command(cluster, directory, report_name):
    return [
        *(cluster.selex, "bench", "--cluster", cluster.directory),
        *("--workload", directory / "workload.toml", "--report", directory / report_name),
        *json.loads((directory / "flags.json").read_text()),
        *("--merge", *directory.glob("share-*.history")),
    ]


def show_run(cluster, options):
    directory = find_finished_run(cluster, options.name)
    report = json.loads((directory / "report.json").read_text())
    for path in sorted(directory.glob("*.txt")):
        print(path.read_text(), end="")
    if options.seconds:
        print_seconds(report, options.seconds)
    print_summary(report)
