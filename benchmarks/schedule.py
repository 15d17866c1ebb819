"""Phases and faults as command-line arguments, and their TOML form."""

import argparse
import json
import re
from typing import Any

Table = dict[str, Any]


def match_argument(pattern: str, text: str, example: str) -> tuple[str, ...]:
    if match := re.fullmatch(pattern, text):
        return match.groups()
    raise argparse.ArgumentTypeError(f"{text} is invalid; expected a value such as {example}")


def parse_phase(text: str) -> Table:
    rate, duration_s, timeout_ms = match_argument(r"(\d+)x(\d+)(?:/(\d+))?", text, "40000x30")
    phase = {"rate": int(rate), "duration_s": int(duration_s)}
    return phase | ({"timeout_ms": int(timeout_ms)} if timeout_ms else {})


def parse_fault(text: str) -> Table:
    pattern = r"(\w+):(\d+(?:,\d+)*)@(\d+)\+(\d+)"
    kind, names, at_s, duration_s = match_argument(pattern, text, "kill:2,5@10+30")
    replicas = [int(replica) for replica in names.split(",")]
    return {"kind": kind, "replicas": replicas, "at_s": int(at_s), "duration_s": int(duration_s)}


def create_phases(workload: Table, phases: list[Table]) -> list[Table]:
    """Completes each of `phases` with the traffic of the first phase of `workload`."""
    template = {key: value for key, value in workload["phase"][0].items() if key != "load"}
    return [template | phase for phase in phases]


def format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ",".join(f"{key}={format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def format_workload(workload: Table) -> str:
    return "".join(f"{key} = {format_toml(value)}\n" for key, value in workload.items())
