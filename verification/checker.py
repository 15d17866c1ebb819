"""Checks what all clients of one cluster sent and received against the promises."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from model import Json, Model

UNMODELED_FIELDS = ("sequence", "operation", "work_result", "message")


@dataclass
class Call:
    """One request. `outcomes` has its first reply or rejection, then that of each repetition."""

    route: str
    operation: Json
    sent_at: float
    accepted_at: float = math.inf
    attempt_count: int = 0
    outcomes: list[Json] = field(default_factory=list)

    @property
    def sequence(self) -> int:
        """The position in the order, or 0 without one."""
        return int(self.outcomes[0].get("sequence") or 0) if self.outcomes else 0


def find_violations(calls: list[Call], model: Model) -> Iterator[str]:
    """Yields one line per violation, which starts with its kind. `model` is the initial state."""
    for call in calls:
        if not call.sequence:
            yield f"unanswered: {call}"
        if any(outcome != call.outcomes[0] for outcome in call.outcomes):
            yield f"contradiction: {call}"
    ordered = sorted((call for call in calls if call.sequence), key=lambda call: call.sequence)
    yield from _check_sequence_numbers(ordered)
    yield from _check_real_time_order(ordered)
    yield from _check_serial_execution(ordered, model)


def _check_sequence_numbers(ordered: list[Call]) -> Iterator[str]:
    """A request that executed twice leaves a gap. One that was lost shares its number."""
    counts = Counter(call.sequence for call in ordered)
    for sequence in range(1, max(counts, default=0) + 1):
        if counts[sequence] != 1:
            yield f"exactly once: {counts[sequence]} requests have sequence {sequence}"


def _check_real_time_order(ordered: list[Call]) -> Iterator[str]:
    latest_sent_at = -math.inf
    for call in ordered:
        if call.accepted_at < latest_sent_at:
            yield f"real time: accepted before an earlier-ordered request was sent: {call}"
        latest_sent_at = max(latest_sent_at, call.sent_at)


def _check_serial_execution(ordered: list[Call], model: Model) -> Iterator[str]:
    for call in ordered:
        if call.route == "administrator":
            continue
        expected = model.execute_operation(call.operation)
        actual = {
            key: value for key, value in call.outcomes[0].items() if key not in UNMODELED_FIELDS
        }
        if actual != expected:
            yield f"wrong reply: expected {expected!s:.300}, got {call}"
