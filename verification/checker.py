"""Checks what all clients of one cluster sent and received against the promises.

The cluster's archive supplies what no client saw: the repeats of idempotency keys, and the requests
that took effect after their caller had given up. It is not trusted. Each of its records must be
explained by a call, and the replies and final reads must equal the model's.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from model import Model
from risk import Json

UNMODELED_FIELDS = ("sequence", "time", "operation", "work_result", "message")
# How far block time may be ahead of this machine's clock.
CLOCK_TOLERANCE_US = 250_000


@dataclass
class Call:
    """One request. `outcomes` has its first reply or rejection, then that of each repetition."""

    route: str
    client: str
    operation: Json
    sent_at: float
    accepted_at: float = math.inf
    attempt_count: int = 0
    outcomes: list[Json] = field(default_factory=list)
    idempotency_key: str | None = None
    # The outcome of another operation with the same key.
    reuse_outcome: Json | None = None
    # Why the caller gave up, such as `expired` or `outcome_unknown`. Such a call is a
    # trade whose identifier no other call has.
    failure: str | None = None
    # The wall-clock time by which the timeout of a failed call had ended.
    deadline_us: int = 0

    @property
    def sequence(self) -> int:
        """The position in the order, or 0 without one."""
        return int(self.outcomes[0].get("sequence") or 0) if self.outcomes else 0


def is_read(operation: Json) -> bool:
    return bool(operation["operation"].startswith(("get_", "check_")))


def find_violations(calls: list[Call], records: list[Json], model: Model) -> Iterator[str]:
    """Yields one line per violation, which starts with its kind.

    `records` are the lines of `selex history`, and `model` is the initial state.
    """
    for call in calls:
        if not call.sequence and not call.failure:
            yield f"unanswered: {call}"
        if any(outcome != call.outcomes[0] for outcome in call.outcomes):
            yield f"contradiction: {call}"
        if call.reuse_outcome and "code" not in call.reuse_outcome:
            yield f"idempotency: another operation with the key got a reply: {call}"
    accepted = [call for call in calls if call.sequence]
    yield from _check_sequence_numbers(accepted, records)
    executed = {call.sequence: call for call in accepted}
    yield from _explain_records(calls, records, executed)
    yield from _check_real_time_order([executed[sequence] for sequence in sorted(executed)])
    yield from _check_serial_execution(records, executed, model)


def _check_sequence_numbers(accepted: list[Call], records: list[Json]) -> Iterator[str]:
    """A request that was lost shares its number with another."""
    for sequence, count in Counter(call.sequence for call in accepted).items():
        if count > 1:
            yield f"exactly once: {count} requests have sequence {sequence}"
    last_sequence = max([len(records), *(call.sequence for call in accepted)])
    if [record["sequence"] for record in records] != list(range(1, last_sequence + 1)):
        yield f"archive: it lacks some of the requests up to {last_sequence}"


def _explain_records(
    calls: list[Call], records: list[Json], executed: dict[int, Call]
) -> Iterator[str]:
    """Checks the records that no client accepted, and adds the failed calls to `executed`."""
    failed = {call.operation["trade_id"]: call for call in calls if call.failure}
    for record in records:
        sequence, operation = record["sequence"], record.get("operation")
        if sequence in executed or not operation or "error" in record or is_read(operation):
            continue
        if "repeats_sequence" in record:
            first = executed.get(record["repeats_sequence"])
            if not first or not first.idempotency_key:
                yield f"idempotency: no call with a key has the first sequence: {record}"
        elif call := failed.pop(operation.get("trade_id"), None):
            executed[sequence] = call
            if call.failure == "expired":
                yield f"finality: reported as never taking effect, but ordered: {call}"
            if record["time_us"] > call.deadline_us + CLOCK_TOLERANCE_US:
                yield f"deadline: ordered at {record['time_us']}: {call}"
        else:
            yield f"exactly once: no call explains the write {record}"


def _check_real_time_order(ordered: list[Call]) -> Iterator[str]:
    latest_sent_at = -math.inf
    for call in ordered:
        if call.accepted_at < latest_sent_at:
            yield f"real time: accepted before an earlier-ordered request was sent: {call}"
        latest_sent_at = max(latest_sent_at, call.sent_at)


def _check_serial_execution(
    records: list[Json], executed: dict[int, Call], model: Model
) -> Iterator[str]:
    for record in records:
        if record.get("command", {}).get("command") == "set_logic_version":
            model.market.logic_version = record["command"]["version"]
        call = executed.get(record["sequence"])
        if not call or call.route == "administrator":
            continue
        expected = model.execute_operation(call.operation, call.client, record["time_us"])
        for outcome in call.outcomes[:1]:
            actual = {key: value for key, value in outcome.items() if key not in UNMODELED_FIELDS}
            if actual != expected or outcome.get("time", record["time_us"]) != record["time_us"]:
                keys = [key for key in expected | actual if expected.get(key) != actual.get(key)]
                differences = {key: (expected.get(key), actual.get(key)) for key in keys}
                yield f"wrong reply: {call.operation} has (expected, actual) {differences}: {call}"
