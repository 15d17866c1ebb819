"""The checker accepts a serial history, and rejects each kind of tampering."""

import copy
import random
from functools import cache
from operator import itemgetter

import pytest

from book import FIRM, HOUSE, Portfolio
from checker import (
    Call,
    StatusSample,
    describe_change,
    find_status_violations,
    find_violations,
    is_read,
)
from model import Model
from operations import OperationGenerator
from risk import Json
from run import History

SEED = 1
REQUEST_INTERVAL_US = 1_000_000


def append_record(history: History, operation: Json, **fields: object) -> int:
    sequence = len(history.records) + 1
    time = sequence * REQUEST_INTERVAL_US
    record = {"sequence": sequence, "time_us": time, "running_time_us": time}
    history.records.append(record | {"operation": operation} | fields)
    return sequence


def append_change(history: History, model: Model, operation: Json, reply: Json) -> None:
    """Adds the latest record to the change feed, if it changed a portfolio."""
    if change := describe_change(model, operation, copy.deepcopy(reply)):
        history.changes.append(history.records[-1] | {"change": change})


@cache
def generate_history() -> History:
    model, operations, history = Model(SEED), OperationGenerator(random.Random(SEED)), History()

    def append_call(client: str, operation: Json) -> None:
        sequence = append_record(history, operation)
        model.running_time = sequence * REQUEST_INTERVAL_US
        reply = model.execute_operation(operation, client, sequence * REQUEST_INTERVAL_US)
        append_change(history, model, operation, reply)
        operations.observe_reply(reply)
        outcomes = [reply | {"sequence": sequence}]
        history.calls.append(
            Call("python", client, operation, sequence, sequence + 0.5, 1, outcomes)
        )

    for _ in range(500):
        append_call(*operations.generate_operation())
    # The random operations may include no close-out that moves a position.
    trades = (call.operation for call in history.calls if is_applied(call, "clear_trade"))
    portfolio, destination = itemgetter("buyer", "seller")(list(trades)[-1])
    close_out = {"operation": "close_out", "portfolio": portfolio, "destination": destination}
    append_call(HOUSE, close_out)
    # A real run ends with a read of every portfolio.
    portfolio = find_applied_trade(history).operation["portfolio"]
    append_call(HOUSE, {"operation": "get_margin", "portfolio": portfolio})
    return history


@pytest.fixture
def history() -> History:
    return copy.deepcopy(generate_history())


def list_violation_kinds(history: History) -> set[str]:
    violations = find_violations(history.calls, history.records, history.changes, Model(SEED))
    return {line.partition(":")[0] for line in violations}


def is_applied(call: Call, operation_name: str) -> bool:
    is_named = call.operation["operation"] == operation_name
    return bool(is_named and call.outcomes[0].get("status") == "applied")


def find_applied_trade(history: History) -> Call:
    return next(call for call in history.calls if is_applied(call, "book_trade"))


def append_abandoned_trade(history: History, failure: str, lateness_s: int) -> None:
    """The trade is declined, so the change feed stays as it is."""
    terms = {"trade_id": "abandoned", "quantity": 1_000_000}
    operation = find_applied_trade(history).operation | terms
    deadline_us = (append_record(history, operation) - lateness_s) * REQUEST_INTERVAL_US
    history.calls.append(Call("http", FIRM, operation, 0, failure=failure, deadline_us=deadline_us))


def test_serial_history_is_accepted(history: History) -> None:
    append_abandoned_trade(history, "outcome_unknown", lateness_s=0)
    keyed = find_applied_trade(history)
    keyed.idempotency_key = "key"
    append_record(history, keyed.operation, repeats_sequence=keyed.sequence)
    assert list_violation_kinds(history) == set()


def test_listing_may_be_read_again_but_must_equal_the_model(history: History) -> None:
    operation = {"operation": "list_portfolios", "owner": "firm-100", "limit": 10_000}
    rejection = Model(SEED).execute_operation(operation, "firm-101", 0)
    outcomes = [rejection | {"sequence": append_record(history, operation)} for _ in range(2)]
    history.calls.append(Call("python", "firm-101", operation, 1000, 1001, 2, outcomes))
    assert list_violation_kinds(history) == set()
    outcomes[1] = {"sequence": outcomes[1]["sequence"], "portfolios": []}
    assert list_violation_kinds(history) == {"wrong reply"}


def test_one_sided_close_out_is_rejected_even_if_the_model_agrees(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    move_positions = Model._move_positions
    monkeypatch.setattr(
        Model,
        "_move_positions",
        lambda model, source, _: move_positions(model, source, Portfolio("")),
    )
    assert list_violation_kinds(generate_history.__wrapped__()) == {"imbalance"}


def test_key_must_keep_its_rejection(history: History) -> None:
    call = next(call for call in history.calls if "code" in call.outcomes[0])
    call.idempotency_key = "key"
    sequence = append_record(history, call.operation, repeats_sequence=call.sequence)
    call.outcomes.append(call.outcomes[0] | {"sequence": sequence})
    assert list_violation_kinds(history) == set()
    call.outcomes[1] = {"status": "applied", "sequence": sequence}
    assert list_violation_kinds(history) == {"contradiction"}


@pytest.mark.parametrize(("key", "expected"), [("key", set()), (None, {"wrong reply"})])
def test_only_a_key_keeps_a_rejection_whose_cause_is_gone(
    key: str | None, expected: set[str]
) -> None:
    history, model = History(), Model(SEED)
    start = {"operation": "start_settlement"}
    finish = {"operation": "finish_settlement", "settlement_id": 1}
    append_record(history, finish, error="unknown settlement")
    reply = model.execute_operation(start, HOUSE, 0) | {"sequence": append_record(history, start)}
    append_change(history, model, start, reply)
    sequence = append_record(history, finish, error="unknown settlement")
    history.calls = [
        Call("python", HOUSE, start, 2, 2.5, 1, [reply]),
        Call("python", HOUSE, finish, 1, 3.5, 2, [{"code": "rejected", "sequence": sequence}], key),
    ]
    assert list_violation_kinds(history) == expected


@pytest.mark.parametrize(("amount", "expected"), [("1.00", set()), ("-1.00", {"unanswered"})])
def test_only_a_missing_role_explains_an_unordered_rejection(
    history: History, amount: str, expected: set[str]
) -> None:
    operation = {"operation": "adjust_collateral", "portfolio": "GSI-0000", "amount": amount}
    history.calls.append(Call("python", FIRM, operation, 0, outcomes=[{"code": "rejected"}]))
    assert list_violation_kinds(history) == expected


def test_wrong_margin_is_rejected(history: History) -> None:
    find_applied_trade(history).outcomes[0]["margin"]["requirement"] += "1"
    assert list_violation_kinds(history) == {"wrong reply"}


def test_different_reply_to_a_repetition_is_rejected(history: History) -> None:
    history.calls[0].outcomes.append({**history.calls[0].outcomes[0], "sequence": 2})
    assert list_violation_kinds(history) == {"contradiction"}


def test_request_ordered_before_an_accepted_one_is_rejected(history: History) -> None:
    history.calls[0].sent_at, history.calls[0].accepted_at = 3, 4
    assert list_violation_kinds(history) == {"real time"}


def test_second_execution_is_rejected(history: History) -> None:
    append_record(history, find_applied_trade(history).operation)
    assert list_violation_kinds(history) == {"exactly once"}


def test_effect_that_the_archive_hides_is_rejected(history: History) -> None:
    hidden = find_applied_trade(history)
    history.calls.remove(hidden)
    history.records[hidden.sequence - 1]["error"] = "no effect"
    assert list_violation_kinds(history) == {"wrong reply", "change feed"}


def test_reused_sequence_number_is_rejected(history: History) -> None:
    history.calls.append(history.calls[-1])
    assert list_violation_kinds(history) == {"exactly once"}


def test_request_without_a_reply_is_rejected(history: History) -> None:
    history.calls.append(Call("python", FIRM, {"operation": "get_market"}, 0))
    assert list_violation_kinds(history) == {"unanswered"}


def test_gap_in_the_archive_is_rejected(history: History) -> None:
    reads = (it for it in reversed(history.records) if is_read(it["operation"]))
    history.records.remove(next(reads))
    assert list_violation_kinds(history) == {"archive"}


def test_truncated_archive_is_rejected(history: History) -> None:
    outcomes = [{"sequence": len(history.records) + 1}]
    history.calls.append(Call("python", FIRM, {"operation": "get_market"}, 0, outcomes=outcomes))
    assert list_violation_kinds(history) == {"archive"}


def test_effect_after_the_deadline_is_rejected(history: History) -> None:
    append_abandoned_trade(history, "outcome_unknown", lateness_s=1)
    assert list_violation_kinds(history) == {"deadline"}


def test_effect_of_an_expired_request_is_rejected(history: History) -> None:
    append_abandoned_trade(history, "expired", lateness_s=0)
    assert list_violation_kinds(history) == {"finality"}


def test_repeat_of_a_request_without_a_key_is_rejected(history: History) -> None:
    call = find_applied_trade(history)
    append_record(history, call.operation, repeats_sequence=call.sequence)
    assert list_violation_kinds(history) == {"idempotency"}


def test_reply_to_another_operation_with_the_same_key_is_rejected(history: History) -> None:
    call = find_applied_trade(history)
    call.reuse_outcome = call.outcomes[0]
    assert list_violation_kinds(history) == {"idempotency"}


@pytest.mark.parametrize("index", [0, -1])
def test_omitted_change_is_rejected(history: History, index: int) -> None:
    history.changes.pop(index)
    assert list_violation_kinds(history) == {"change feed"}


def test_repeated_change_is_rejected(history: History) -> None:
    history.changes.append(history.changes[-1])
    assert list_violation_kinds(history) == {"change feed"}


def test_change_with_a_wrong_margin_is_rejected(history: History) -> None:
    history.changes[0]["change"]["portfolios"][0]["margin"]["requirement"] += "1"
    assert list_violation_kinds(history) == {"change feed"}


@pytest.mark.parametrize(
    ("time", "is_serving", "violation_count"),
    [(5, True, 0), (5, False, 1), (9.9, False, 0), (12, True, 0), (15, True, 1), (15, False, 0)],
)
def test_status_must_match_an_outage_from_second_10(
    time: float, is_serving: bool, violation_count: int
) -> None:
    times = [index / 10 for index in range(100)]
    calls = [Call("http", FIRM, {}, it, it + 0.05, 1, [{"sequence": 1}]) for it in times]
    violations = find_status_violations(calls, [StatusSample(time, time + 0.2, is_serving)])
    assert len(list(violations)) == violation_count
