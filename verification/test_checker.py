"""The checker accepts a serial history, and rejects each kind of tampering."""

import random

import pytest

from checker import Call, find_violations
from model import Model
from traffic import generate_operation

SEED = 1


@pytest.fixture
def calls() -> list[Call]:
    model, generator = Model(SEED), random.Random(SEED)
    history = []
    for sequence in range(1, 501):
        operation = generate_operation(generator)
        outcome = {"sequence": sequence, **model.execute_operation(operation)}
        history.append(Call("python", operation, sequence, sequence + 0.5, 1, [outcome]))
    return history


def list_violation_kinds(calls: list[Call]) -> set[str]:
    return {line.partition(":")[0] for line in find_violations(calls, Model(SEED))}


def find_applied_trade(calls: list[Call]) -> Call:
    trades = (call for call in calls if call.operation["operation"] == "book_trade")
    return next(call for call in trades if call.outcomes[0]["status"] == "applied")


def test_serial_history_is_accepted(calls: list[Call]) -> None:
    assert list_violation_kinds(calls) == set()


def test_wrong_margin_is_rejected(calls: list[Call]) -> None:
    find_applied_trade(calls).outcomes[0]["margin"]["requirement"] += 1
    assert list_violation_kinds(calls) == {"wrong reply"}


def test_different_reply_to_a_repetition_is_rejected(calls: list[Call]) -> None:
    calls[0].outcomes.append({**calls[0].outcomes[0], "sequence": 2})
    assert list_violation_kinds(calls) == {"contradiction"}


def test_request_ordered_before_an_accepted_one_is_rejected(calls: list[Call]) -> None:
    calls[0].sent_at, calls[0].accepted_at = 3, 4
    assert list_violation_kinds(calls) == {"real time"}


def test_effect_without_a_request_is_rejected(calls: list[Call]) -> None:
    calls.remove(find_applied_trade(calls))
    assert list_violation_kinds(calls) == {"exactly once", "wrong reply"}


def test_lost_write_is_rejected(calls: list[Call]) -> None:
    model, lost = Model(SEED), find_applied_trade(calls)
    for call in calls:
        if call is not lost:
            call.outcomes[0].update(model.execute_operation(call.operation))
    assert list_violation_kinds(calls) == {"wrong reply"}


def test_reused_sequence_number_is_rejected(calls: list[Call]) -> None:
    calls[-1].outcomes[0]["sequence"] -= 1
    assert list_violation_kinds(calls) == {"exactly once"}


def test_request_without_a_reply_is_rejected(calls: list[Call]) -> None:
    calls[-1].outcomes.clear()
    assert list_violation_kinds(calls) == {"unanswered"}
