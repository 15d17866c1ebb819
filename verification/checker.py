"""Checks what all clients of one cluster sent and received against the promises.

The cluster's archive supplies what no client saw: the repeats of idempotency keys, and the requests
that took effect after their caller had given up. It is not trusted. Each of its records must be
explained by a call, and the replies and final reads must equal the model's.
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import accumulate, pairwise, zip_longest

from book import OWNER, generate_arrays
from ledger import Ledger
from model import Model, has_required_role, list_portfolio_names
from risk import Json

UNMODELED_FIELDS = ("sequence", "time", "operation", "work_result", "message")
# How far block time may be ahead of this machine's clock.
CLOCK_TOLERANCE_US = 250_000
# The status may lag by the 2 s that define an outage, plus this for reports and a client's retry.
STATUS_WINDOW_S = 4
# The shortest time without an accepted request that justifies the report of an outage.
MIN_OUTAGE_S = 0.25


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
    # The earlier release that may have stored the key, if any.
    old_release: str | None = None
    # The outcome of another operation with the same key.
    reuse_outcome: Json | None = None
    # Why the caller gave up, such as `expired` or `outcome_unknown`. Such a call is a
    # trade whose identifier no other call has.
    failure: str | None = None
    # The wall-clock time by which the timeout of a failed call had ended.
    deadline_us: int = 0
    # The timeout that a call with only one attempt was sent with.
    timeout_s: float | None = None

    @property
    def sequence(self) -> int:
        """The position in the order, or 0 without one."""
        return int(self.outcomes[0].get("sequence") or 0) if self.outcomes else 0


@dataclass
class StatusSample:
    """One run of `selex status`."""

    started_at: float
    ended_at: float
    is_serving: bool
    error: str = ""


def is_read(operation: Json) -> bool:
    return bool(operation["operation"].startswith(("get_", "check_", "list_portfolios")))


def describe_change(model: Model, operation: Json, reply: Json) -> Json | None:
    """Returns the modeled fields of what the feed of `OWNER` shows for the model's `reply`."""
    name = operation["operation"].replace("report_settlement", "settle_portfolio")
    if name == "start_settlement" and reply.get("status") == "applied":
        return {"operation": name, "trade_id": None, "portfolios": []}
    if name == "open_portfolio" and "code" not in reply:
        margins = [None]
    elif reply.get("status") == "applied":
        margins = [it for key, it in reply.items() if key.endswith("margin") and it]
    else:
        return None
    sides = [
        {"portfolio": portfolio, "margin": margin}
        for portfolio, margin in zip(list_portfolio_names(operation), margins, strict=True)
        if model.portfolios[portfolio].owner == OWNER
    ]
    change = {"operation": name, "trade_id": operation.get("trade_id"), "portfolios": sides}
    return change if sides else None


def find_violations(
    calls: list[Call], records: list[Json], changes: list[Json], model: Model
) -> Iterator[str]:
    """Yields one line per violation, which starts with its kind.

    `records` are the lines of `selex history`, `changes` is the feed of `OWNER`,
    and `model` is the initial state.
    """
    calls = [it for call in calls for it in _split_repeated_listing(call)]
    for call in calls:
        if not call.sequence and not call.failure and not _is_rejected_for_its_role(call):
            yield f"unanswered: {call}"
        # A key's rejection is repeated with a new sequence number.
        outcomes = [
            it | {"sequence": None} if call.idempotency_key and "code" in it else it
            for it in call.outcomes
        ]
        if any(outcome != outcomes[0] for outcome in outcomes):
            yield f"contradiction: {call}"
        if call.reuse_outcome and "code" not in call.reuse_outcome:
            yield f"idempotency: another operation with the key got a reply: {call}"
    accepted = [call for call in calls if call.sequence]
    yield from _check_sequence_numbers(accepted, records)
    executed = {call.sequence: call for call in accepted}
    yield from _explain_records(calls, records, executed)
    yield from _check_real_time_order([executed[sequence] for sequence in sorted(executed)])
    expected_changes: list[Json] = []
    yield from _check_serial_execution(records, executed, model, expected_changes)
    yield from _check_changes(changes, expected_changes)


def find_status_violations(calls: list[Call], samples: list[StatusSample]) -> Iterator[str]:
    """Compares each status with the times at which requests were accepted around it."""
    times = sorted(call.accepted_at for call in calls if call.sequence)
    pairs = pairwise([-math.inf, *times, math.inf])
    gaps = [(start, end) for start, end in pairs if end - start > MIN_OUTAGE_S]
    for sample in samples:
        earliest = sample.started_at - STATUS_WINDOW_S
        if sample.is_serving:
            latest = sample.ended_at + STATUS_WINDOW_S
            if any(start < earliest and latest < end for start, end in gaps):
                yield f"status: serving, but no request was accepted: {sample}"
        elif not any(
            earliest < end and start < sample.ended_at + MIN_OUTAGE_S for start, end in gaps
        ):
            yield f"status: not serving, but requests were accepted throughout: {sample}"


def _split_repeated_listing(call: Call) -> list[Call]:
    """A late repeat of a read with a large reply reads again, so each sequence is one call."""
    if call.operation.get("operation") != "list_portfolios" or not call.sequence:
        return [call]
    outcomes: dict[int, list[Json]] = defaultdict(list)
    for outcome in call.outcomes:
        outcomes[outcome.get("sequence") or call.sequence].append(outcome)
    first, *repeats = outcomes.values()
    later_calls = [replace(call, outcomes=it, accepted_at=math.inf) for it in repeats]
    return [replace(call, outcomes=first), *later_calls]


def _is_rejected_for_its_role(call: Call) -> bool:
    """Such a request is not ordered, so it has no sequence number."""
    is_rejected = any(outcome.get("code") == "rejected" for outcome in call.outcomes)
    return is_rejected and not has_required_role(call.client, call.operation)


def _check_changes(changes: list[Json], expected_changes: list[Json]) -> Iterator[str]:
    """Reports only the first difference, since an omission shifts all later changes."""
    actual_changes = (
        {
            "sequence": change["sequence"],
            "time_us": change["time_us"],
            "operation": change["change"]["operation"],
            "trade_id": change["change"].get("trade_id"),
            "portfolios": [
                {name: side.get(name) for name in ("portfolio", "margin")}
                for side in change["change"]["portfolios"]
            ],
        }
        for change in changes
    )
    for actual, expected in zip_longest(actual_changes, expected_changes):
        if actual != expected:
            yield f"change feed: it has {actual}, expected {expected}"
            return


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
        if operation["operation"] == "index_portfolios":
            # `selex index-portfolios` sent it. The listings show whether it was right.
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


def _find_unanswered_attempts(
    records: list[Json], executed: dict[int, Call]
) -> dict[int, list[Call]]:
    """Maps each rejection that no client received to the keyed calls that may have repeated it.

    A repeated rejection has a new sequence number, and its record does not name the first.
    """
    unanswered: dict[str, list[int]] = defaultdict(list)
    calls: dict[int, list[Call]] = defaultdict(list)
    accepted = sorted((call.accepted_at, call.sequence) for call in executed.values())
    max_sequences = list(accumulate((sequence for _, sequence in accepted), max, initial=0))
    for record in filter(lambda record: "error" in record, records):
        sequences = unanswered[str([record.get(it) for it in ("client", "operation", "error")])]
        if not (call := executed.get(record["sequence"])):
            sequences.append(record["sequence"])
        elif call.idempotency_key and call.attempt_count > len(call.outcomes):
            sequence_at_send = max_sequences[bisect(accepted, (call.sent_at, 0))]
            for sequence in sequences[bisect(sequences, sequence_at_send) :]:
                calls[sequence].append(call)
    return calls


def _check_serial_execution(
    records: list[Json], executed: dict[int, Call], model: Model, changes: list[Json]
) -> Iterator[str]:
    """Also appends each write that the model applies to `changes`."""
    ledger, attempts = Ledger(model), _find_unanswered_attempts(records, executed)
    repeated_rejections = set()
    for record in records:
        match record.get("command"):
            case {"command": "set_logic_version", "version": version}:
                model.market.logic_version = version
            case {"command": "activate_dataset", "version": version} if "error" not in record:
                model.market.arrays = generate_arrays(version["number"])
            case {"command": "update_client", "roles": roles} if roles:
                # Only an upgrade sets roles, before any trade of the new release.
                model.upgrade_release(max(call.old_release or "" for call in executed.values()))
        model.running_time = record["running_time_us"]
        call = executed.get(record["sequence"])
        for retry in attempts.get(record["sequence"], []):
            if model.is_rejected(retry.operation, retry.client, record["time_us"]):
                repeated_rejections.add(retry.sequence)
        if not call or call.route == "administrator":
            continue
        if call.sequence in repeated_rejections and "code" in call.outcomes[0]:
            continue
        expected = ledger.execute_operation(call.operation, call.client, record["time_us"])
        if change := describe_change(model, call.operation, expected):
            changes.append({name: record[name] for name in ("sequence", "time_us")} | change)
        for outcome in call.outcomes[:1]:
            actual = {key: value for key, value in outcome.items() if key not in UNMODELED_FIELDS}
            if "portfolios" in actual:
                actual["portfolios"] = sorted(actual["portfolios"])
            if actual != expected or outcome.get("time", record["time_us"]) != record["time_us"]:
                keys = [key for key in expected | actual if expected.get(key) != actual.get(key)]
                differences = {key: (expected.get(key), actual.get(key)) for key in keys}
                yield f"wrong reply: {call.operation} has (expected, actual) {differences}: {call}"
    yield from ledger.violations
