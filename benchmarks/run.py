"""This machine's part of one run: its shares of the traffic, its faults and its observations."""

import itertools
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
from rendezvous import Collector, Rendezvous
from sampling import Target, take_sample
from schedule import create_phases, format_toml
from summary import print_seconds, print_summary
from time_table import SAMPLES_SUFFIX, print_time_table

# A generator waits 10 s for unhealthy replicas, and then for its queries to them to time out.
UNHEALTHY_EXTRA_DELAY_S = 15
# A sample precedes the end of a phase by this time, since a fault may then end the process.
SAMPLE_LEAD_S = 0.3


def create_rendezvous(cluster, step_name, timeout_s, straggler_timeout_s):
    address = (cluster.generator_hosts[0], int(cluster.settings["FIRST_PORT"]) - 1)
    absence_path = cluster.data_directory / "absent-hosts"
    return Rendezvous(address, step_name, timeout_s, straggler_timeout_s, absence_path)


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
        options = self.options
        rendezvous = create_rendezvous(
            self.cluster, f"run {options.name}", options.timeout, options.straggler_timeout
        )
        if rendezvous.is_collector():
            with Collector(rendezvous, self.list_hosts()) as collector:
                self.lead_run(collector)
            return
        channel = rendezvous.join_step()
        self.run_local_part(*channel.receive_message())
        channel.send_files({path.name: path for path in self.directory.iterdir()})
        shutil.rmtree(self.directory)
        channel.wait_for_end()

    def lead_run(self, collector):
        options, absent_hosts = self.options, collector.absent_hosts
        if self.directory.exists():
            raise SystemExit(f"run {options.name} exists; choose another name")
        unhealthy_count = self.cluster.wait_until_healthy(options, absent_hosts)
        delay_s = options.start_delay + (UNHEALTHY_EXTRA_DELAY_S if unhealthy_count else 0)
        start_time = math.ceil(time.time() + delay_s)
        generator_hosts = [it for it in self.cluster.generator_hosts if it not in absent_hosts]
        print(
            f"run {options.name} starts at {start_time}, with {unhealthy_count} unhealthy replicas"
        )
        collector.call_each(lambda _, channel: channel.send_message([start_time, generator_hosts]))
        self.run_local_part(start_time, generator_hosts)

        def receive_files(host, channel):
            # Another generator may still wait for replies.
            is_dispensable = options.straggler_timeout is not None and host not in generator_hosts
            channel.connection.settimeout(
                options.straggler_timeout if is_dispensable else options.timeout
            )
            channel.receive_files(self.directory)

        collector.call_each(receive_files)
        shutil.copyfile(self.workload_path, self.directory / "workload.toml")
        (self.directory / "flags.json").write_text(json.dumps(self.flags))
        command = [*get_merge_command(self.cluster, self.directory, "report.json"), "--skip-check"]
        merge = subprocess.run(command, capture_output=True, text=True)
        if not (self.directory / "report.json").exists():
            logs = [path.read_text()[-400:] for path in sorted(self.directory.glob("*.log"))]
            raise SystemExit("\n".join([*logs, merge.stderr]))
        show_run(self.cluster, options)
        if merge.returncode:
            raise SystemExit(merge.stderr)

    def run_local_part(self, start_time, generator_hosts):
        self.directory.mkdir(parents=True)
        durations_s = [phase["duration_s"] for phase in self.phases]
        default_offset_s = sum(durations_s) - (durations_s[-1] + self.options.observe_for) / 2
        offset_s = default_offset_s if self.options.observe_at is None else self.options.observe_at
        tasks = list_observations(self.cluster, self.options, start_time + offset_s)
        targets = []
        for process in list_local_processes(self.cluster):
            tasks.append(partial(process.inject_faults, self.faults, start_time))
            address = self.cluster.get_metrics_address(process.role)
            targets.append(Target(process.role.name, process.get_id, address))
        for index, host in enumerate(generator_hosts):
            if host == HOST_NAME:
                generator = self.start_generator(index, len(generator_hosts), start_time)
                tasks.append(partial(self.wait_for_generator, index, generator))
                targets.append(Target(f"generator-{index}", lambda it=generator: it.pid))
        boundaries = itertools.accumulate(durations_s, initial=start_time - SAMPLE_LEAD_S)
        tasks.append(partial(self.record_samples, targets, boundaries))
        (self.directory / f"{HOST_NAME}.txt").write_text(run_concurrently(tasks))

    def record_samples(self, targets, unix_times):
        samples = []
        for unix_time in unix_times:
            sleep_until(unix_time)
            samples.append(take_sample(targets))
        (self.directory / f"{HOST_NAME}{SAMPLES_SUFFIX}").write_text(json.dumps(samples))

    def start_generator(self, index, generator_count, start_time):
        flags = [*self.flags, f"--generator={index}/{generator_count}", f"--start-at={start_time}"]
        if self.options.shared_connections:
            flags.append("--shared-connections")
        command = self.cluster.get_command("generator", index, self.workload_path, *flags)
        report_path = self.directory / f"share-{index}.json"
        environment = {**self.cluster.environment, "REPORT": str(report_path)}
        with report_path.with_suffix(".log").open("w") as log:
            return subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def wait_for_generator(self, index, generator):
        generator.wait()
        history_path = self.directory / f"share-{index}.history"
        # The checker cannot read an unfinished history. It reports the requests that it then lacks.
        if not history_path.with_suffix(".samples").exists():
            history_path.unlink(missing_ok=True)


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
    print_time_table(directory, report)
