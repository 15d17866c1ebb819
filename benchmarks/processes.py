"""Starts, stops and fails the coordinators and workers of this machine."""

import fcntl
import os
import shutil
import signal
import subprocess
import time

from cluster import HOST_NAME

POLL_INTERVAL_S = 0.05
# Bad settings and used ports end a process within this time.
STARTUP_S = 0.3
PROCESS_FAULT_KINDS = ("pause", "kill", "wipe")


class Process:
    """A process holds a lock on its identifier's file, so a reused identifier gets no signal."""

    def __init__(self, cluster, role):
        self.cluster, self.role = cluster, role
        self.data_directory = cluster.data_directory / role.name
        self.id_path = self.data_directory.with_suffix(".pid")
        self.log_path = self.data_directory.with_suffix(".log")

    def get_id(self):
        """Returns None unless the process is running."""
        if not self.id_path.exists():
            return None
        with self.id_path.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return int(file.read())
        return None

    def start(self):
        if self.get_id():
            return
        self.cluster.data_directory.mkdir(parents=True, exist_ok=True)
        with self.id_path.open("w") as id_file, self.log_path.open("a") as log:
            fcntl.flock(id_file, fcntl.LOCK_EX)
            child = subprocess.Popen(
                self.cluster.get_command(self.role.kind, self.role.index),
                env=self.cluster.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[id_file.fileno()],
                start_new_session=True,
            )
            id_file.write(str(child.pid))

    def wait_until_loaded(self):
        marker = self.cluster.data_directory / f"loaded-{self.role.kind}-{self.role.index}"
        while self.get_id() and not marker.exists():
            time.sleep(POLL_INTERVAL_S)

    def send_signal(self, number):
        if process_id := self.get_id():
            os.killpg(process_id, number)

    def stop(self):
        self.send_signal(signal.SIGKILL)
        while self.get_id():
            time.sleep(POLL_INTERVAL_S)

    def inject_faults(self, faults, start_time):
        """Injects those of `faults` that name this replica, one after another."""
        for fault in sorted(select_faults(faults, self.role), key=lambda fault: fault["at_s"]):
            sleep_until(start_time + fault["at_s"])
            if fault["kind"] == "pause":
                self.send_signal(signal.SIGSTOP)
            else:
                self.stop()
            if fault["kind"] == "wipe":
                shutil.rmtree(self.data_directory)
            sleep_until(start_time + fault["at_s"] + fault["duration_s"])
            self.send_signal(signal.SIGCONT)
            self.start()


def select_faults(faults, role):
    """Returns the faults that the machine of `role` injects. The load generator sets the others."""
    faults = [fault for fault in faults if fault["kind"] in PROCESS_FAULT_KINDS]
    return [fault for fault in faults if role.replica in fault["replicas"]]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def list_local_processes(cluster):
    return [Process(cluster, role) for role in cluster.roles if role.host == HOST_NAME]


def start_processes(cluster):
    processes = list_local_processes(cluster)
    for process in processes:
        process.start()
    for process in processes:
        process.wait_until_loaded()
    time.sleep(STARTUP_S)
    for process in processes:
        if not process.get_id():
            raise SystemExit(f"{process.role.name} exited: {process.log_path.read_text()[-500:]}")


def stop_processes(cluster):
    for process in list_local_processes(cluster):
        process.stop()


def reset_machine(cluster):
    stop_processes(cluster)
    for pattern in ("loaded-*", "replica-*", "runs", "absent-hosts"):
        for path in cluster.data_directory.glob(pattern):
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
