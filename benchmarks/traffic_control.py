"""Counts and limits the loopback packets of this network namespace with `tc`.

Packets pass an ifb device. In an egress queue of `lo`, TCP would merge the writes that wait.
"""

import json
import re
import subprocess
from collections import Counter, defaultdict

# `selex bench` binds its separately connected clients to these addresses.
CLIENT_NETWORK = "127.1.0.0/16"
DIRECTION_SELECTORS = {"out": f"ip src {CLIENT_NETWORK}", "in": f"ip dst {CLIENT_NETWORK}"}
# The value and the mask of the TCP flags. The first match counts. On loopback, each write of less
# than 64 KiB is one segment with PSH.
KIND_FLAGS = [("data", 0x08, 0x08), ("ack", 0x00, 0x07), ("set-up", 0x00, 0x00)]
TCP_FLAGS_OFFSET = 33
# The direction and the kind of the packets that the filter with each priority counts.
COUNTERS = list(
    enumerate(((direction, kind) for direction in DIRECTION_SELECTORS for kind in KIND_FLAGS), 1)
)
REDIRECTION = "action mirred egress redirect dev ifb0"
# HTB charges each packet this size, which turns its byte rate into a packet rate.
PACKET_BYTES = 16000
BURST_PACKET_COUNT = 10


def run_command(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


def run_batch(commands: list[str]) -> None:
    subprocess.run(["tc", "-batch", "-"], input="\n".join([*commands, ""]), text=True, check=True)


def format_ingress_filter(priority: int, selector: str) -> str:
    return (
        f"filter add dev lo ingress protocol ip prio {priority} u32 match {selector} {REDIRECTION}"
    )


def install_counters() -> None:
    run_command("ip link set lo up")
    run_command("ip link add ifb0 up txqueuelen 10000 type ifb")
    # Packets without a class bypass the queues.
    commands = [
        "qdisc add dev ifb0 root handle 1: htb direct_qlen 10000",
        "qdisc add dev lo clsact",
    ]
    for priority, (direction, (_, value, mask)) in COUNTERS:
        flags = f"u8 {value:#x} {mask:#x} at {TCP_FLAGS_OFFSET}"
        selector = f"{DIRECTION_SELECTORS[direction]} match {flags}"
        commands.append(format_ingress_filter(priority, selector))
    run_batch(commands)


def read_counters() -> Counter[tuple[str, str]]:
    """Returns the clients' packets so far, by direction and kind. They include dropped ones."""
    counts = {
        entry["pref"]: action["stats"]["packets"]
        for entry in json.loads(run_command("tc -s -j filter show dev lo ingress"))
        for action in entry.get("options", {}).get("actions", [])
    }
    return Counter({(direction, kind[0]): counts[index] for index, (direction, kind) in COUNTERS})


def read_drop_count() -> int:
    return int(json.loads(run_command("tc -s -j qdisc show dev ifb0 root"))[0]["drops"])


def list_local_ports(socket_filter: str) -> dict[str, set[str]]:
    """Returns the local ports of the connections that match `socket_filter`, by process id."""
    ports = defaultdict(set)
    output = run_command(f"ss -Htnp {socket_filter}")
    for port, process_id in re.findall(r"(?m)^\D+\d+ +\d+ +\S+:(\d+) .*?pid=(\d+)", output):
        ports[process_id].add(port)
    return ports


def limit_packets(packets_per_s: int, queue_ms: int, includes_peers: bool) -> None:
    """Gives each coordinator one FIFO queue per direction for the packets of its clients.

    With `includes_peers`, the outbound queue also has those of its other current connections.
    """
    client_ports, all_ports = list_local_ports(f"dst {CLIENT_NETWORK}"), list_local_ports("")
    queues = [("dport", ports) for ports in client_ports.values()]
    queues += [
        ("sport", (all_ports if includes_peers else client_ports)[key]) for key in client_ports
    ]
    burst_bytes = BURST_PACKET_COUNT * PACKET_BYTES
    commands = []
    for index, (field, ports) in enumerate(queues, 1):
        commands += [
            f"class add dev ifb0 parent 1: classid 1:{index} htb quantum {PACKET_BYTES}"
            f" rate {packets_per_s * PACKET_BYTES}bps mpu {PACKET_BYTES}"
            f" burst {burst_bytes} cburst {burst_bytes}",
            f"qdisc add dev ifb0 parent 1:{index} pfifo limit {packets_per_s * queue_ms // 1000}",
        ]
        commands += [
            f"filter add dev ifb0 parent 1: protocol ip prio 1 u32"
            f" match ip {field} {port} 0xffff flowid 1:{index}"
            for port in ports
        ]
    if includes_peers:
        commands.append(format_ingress_filter(len(COUNTERS) + 1, "ip dst 127.0.0.0/8"))
    run_batch(commands)
