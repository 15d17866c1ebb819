"""The Python package against a running cluster."""

import asyncio
import os
import pickle
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from traceback import walk_tb

import pytest
from harness import SELEX, Cluster

import selex

DEPOSIT = selex.AdjustCollateral(portfolio=0, amount=1)


def get_collateral(client: selex.Client) -> int:
    return int(client.call(selex.GetMargin(portfolio=0)).margin.collateral)


def test_every_operation_has_a_typed_reply(cluster: Cluster, client: selex.Client) -> None:
    scenarios = selex.SetScenarios(risk_class=0, shocks_bp=[-1000, 1000])
    listing = selex.ListInstrument(
        instrument="ZN", type="future", price=100, multiplier=1, risk_class=0
    )
    floor = selex.SetPriceFloor(instrument="ZN", price_floor=10)
    assert {client.call(operation).status for operation in (scenarios, listing, floor)} == {
        "applied"
    }
    assert client.call(selex.GetInstrument(instrument="ZN")).price_floor == 10
    assert client.call(selex.GetMarket()).risk_classes[0].shocks_bp[:2] == [-1000, 1000]
    for portfolio in "AB":
        assert client.call(selex.OpenPortfolio(portfolio=portfolio, owner="firm-100")).owner == 100
        margin = client.call(selex.AdjustCollateral(portfolio=portfolio, amount=1000)).margin
        assert margin is not None and margin.excess == 1000

    assert client.call(selex.CheckOrder(portfolio="A", instrument="ZN", quantity=5)).would_pass
    reservation = selex.ReserveMargin(portfolio="A", order_id=1, instrument="ZN", quantity=5)
    assert client.call(reservation).margin.reserved == 50
    assert client.call(selex.ReleaseMargin(portfolio="A", order_id=1)).margin.reserved == 0
    trade = selex.BookTrade(portfolio="A", trade_id=1, instrument="ZN", quantity=5, price=100)
    assert [client.call(trade).status for _ in range(2)] == ["applied", "duplicate_trade"]
    lots = client.call(selex.GetPositions(portfolio="A")).lots
    assert lots == [selex.Lot(instrument="ZN", quantity=5, price=100, trade_id=1)]
    transfer = selex.TransferPosition(source="A", destination="B", instrument="ZN", quantity=5)
    assert client.call(transfer).source_margin.requirement == 0
    assert client.call(selex.GetGroupMargin(portfolios=("A", "B"))).margin.collateral == 2000

    clearing = selex.ClearTrade(
        buyer="A", seller="B", trade_id=2, instrument="ZN", quantity=1, price=100
    )
    buyer_margin = client.call(clearing).buyer_margin
    assert buyer_margin is not None and buyer_margin.requirement == 10
    correction = selex.CorrectTrade(
        portfolio="A", counterparty="B", trade_id=2, quantity=2, price=100
    )
    assert client.call(correction).margin.requirement == 20
    assert (
        client.call(selex.CancelTrade(portfolio="A", counterparty="B", trade_id=2)).status
        == "applied"
    )
    cancelled = client.call(selex.GetTrade(portfolio="A", trade_id=2)).trade
    assert cancelled is not None and cancelled.is_cancelled

    with selex.Client(cluster.directory, cluster.get_key_path("prices")) as publisher:
        update = selex.UpdatePrices(prices=[selex.PriceUpdate(instrument="ZN", price=101)])
        assert publisher.call(update).status == "applied"
    assert client.call(selex.SettlePortfolio(portfolio="B")).amount == 5
    settlement_id = client.call(selex.StartSettlement()).settlement_id
    report = client.call(selex.ReportSettlement(portfolio="B", settlement_id=settlement_id))
    assert report.margin is not None and (report.amount, report.margin.collateral) == (0, 1005)
    assert client.call(selex.FinishSettlement(settlement_id=settlement_id)).status == "applied"
    ported = client.call(selex.PortPortfolio(source="B", destination="A")).destination_margin
    assert ported is not None and ported.collateral == 2005
    requirement = client.call(selex.GetMargin(portfolio="A")).margin.requirement
    closed = client.call(selex.CloseOut(portfolio="A", destination="B"))
    assert closed.destination_margin is not None
    assert (closed.margin.requirement, closed.destination_margin.requirement) == (0, requirement)


def test_rejections_have_a_sequence_only_if_ordered(client: selex.Client) -> None:
    with pytest.raises(selex.RejectedError, match="portfolio ABSENT") as unknown:
        client.call(selex.GetMargin(portfolio="ABSENT"))
    assert unknown.value.sequence is not None
    for invalid in (selex.GetMargin(portfolio=-1), selex.GetGroupMargin(portfolios=[0])):
        with pytest.raises(selex.RejectedError) as rejection:
            client.call(invalid)
        assert rejection.value.sequence is None


def test_misuse_has_clear_errors(cluster: Cluster, client: selex.Client, tmp_path: Path) -> None:
    with pytest.raises(selex.ConfigurationError, match=r"has no cluster\.toml"):
        selex.Client(tmp_path, cluster.get_key_path())
    with pytest.raises(TypeError, match="expected an operation"):
        client.call("get_margin")  # type: ignore[call-overload]
    with pytest.raises(ValueError, match="timeout is -1"):
        client.call(DEPOSIT, timeout=-1)
    client.close()
    with pytest.raises(RuntimeError, match="closed"):
        client.call(DEPOSIT)


def test_unregistered_key_is_unauthorized(cluster: Cluster, tmp_path: Path) -> None:
    key_path = tmp_path / "unregistered.key"
    key_path.touch(mode=0o600)
    key_path.write_text(re.sub("[0-9a-f]{64}", "7" * 64, cluster.get_key_path().read_text()))
    with pytest.raises(selex.UnauthorizedError):
        selex.Client(cluster.directory, key_path).call(DEPOSIT)


def test_forked_process_cannot_reuse_the_session(client: selex.Client) -> None:
    process_id = os.fork()
    if process_id == 0:
        try:
            client.call(DEPOSIT, timeout=1)
        except RuntimeError:
            client.close()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0


def test_threads_share_a_client(client: selex.Client) -> None:
    collateral = get_collateral(client)
    with ThreadPoolExecutor(8) as pool:
        sequences = set(pool.map(lambda _: client.call(DEPOSIT).sequence, range(64)))
    assert (len(sequences), get_collateral(client)) == (64, collateral + 64)


def test_concurrent_asyncio_calls_execute_once(cluster: Cluster, client: selex.Client) -> None:
    async def deposit_concurrently() -> set[int]:
        async with selex.AsyncClient(cluster.directory, cluster.get_key_path()) as client:
            replies = await asyncio.gather(*(client.call(DEPOSIT) for _ in range(200)))
            return {int(reply.margin.collateral) for reply in replies if reply.margin}

    for _ in range(2):
        collateral = get_collateral(client)
        assert asyncio.run(deposit_concurrently()) == set(range(collateral + 1, collateral + 201))


def test_burst_over_the_reply_quota_completes(cluster: Cluster) -> None:
    async def list_concurrently() -> list[selex.PositionsReply]:
        async with selex.AsyncClient(cluster.directory, cluster.get_key_path("firm-101")) as client:
            listing = selex.GetPositions(portfolio=1, limit=2000)
            return await asyncio.gather(*(client.call(listing) for _ in range(200)))

    assert len({reply.sequence for reply in asyncio.run(list_concurrently())}) == 200


def test_unknown_outcome_is_resolved_by_the_same_request(
    cluster: Cluster, client: selex.Client
) -> None:
    collateral = get_collateral(client)
    with cluster.pause_replicas([0, 1]), pytest.raises(selex.OutcomeUnknownError) as unknown:
        client.call(DEPOSIT, timeout=0.3)
    assert client.call(unknown.value.request) == client.call(unknown.value.request)
    assert get_collateral(client) == collateral + 1


def test_float_of_over_15_digits_is_refused(client: selex.Client) -> None:
    deposit = {"operation": "adjust_collateral", "portfolio": 0, "amount": 98765432109876.19}
    with pytest.raises(selex.RejectedError, match="more than 15 digits"):
        client.call(deposit)
    with pytest.raises(selex.ConfigurationError, match="more than 15 digits"):
        client.call(deposit, idempotency_key="rounded")


def test_key_has_one_effect_across_clients(cluster: Cluster, client: selex.Client) -> None:
    async def repeat_deposit() -> selex.CollateralReply:
        async with selex.AsyncClient(cluster.directory, cluster.get_key_path()) as other:
            return await other.call(DEPOSIT, idempotency_key="a")

    collateral = get_collateral(client)
    with cluster.pause_replicas([0, 1]), pytest.raises(selex.OutcomeUnknownError) as unknown:
        client.call(DEPOSIT, timeout=0.3, idempotency_key="a")
    assert not isinstance(unknown.value, selex.ExpiredError)
    assert asyncio.run(repeat_deposit()) == client.call(unknown.value.request)
    with pytest.raises(selex.RejectedError, match="another operation"):
        client.call(selex.GetMargin(portfolio=0), idempotency_key="a")
    assert get_collateral(client) == collateral + 1


def test_key_keeps_its_rejection_in_any_notation(client: selex.Client) -> None:
    deposit = {"operation": "adjust_collateral", "portfolio": "late", "amount": 1}
    with pytest.raises(selex.RejectedError, match="does not exist"):
        client.call(deposit, idempotency_key="late")
    client.call(selex.OpenPortfolio(portfolio="late"))
    with pytest.raises(selex.RejectedError, match="does not exist"):
        client.call({**deposit, "amount": "1.0"}, idempotency_key='"late"')


def test_rejected_shared_writes_do_not_use_up_the_key_quota(cluster: Cluster) -> None:
    update = {"operation": "update_prices", "prices": [{"instrument": "absent", "price": 1}]}
    with selex.Client(cluster.directory, cluster.get_key_path("prices")) as client:
        for number in range(400):
            with pytest.raises(selex.RejectedError, match="absent"):
                client.call(update, idempotency_key=str(number))


def test_program_converts_the_operations_of_any_service(
    cluster: Cluster, client: selex.Client
) -> None:
    read = {"operation": "get_margin", "portfolio": 0}
    with selex.Client(cluster.directory, cluster.get_key_path(), program=SELEX) as generic:
        assert generic.call(read)["margin"] == client.call(read)["margin"]
        with pytest.raises(selex.RejectedError, match="unknown variant"):
            generic.call({"operation": "get_weather"})
    with pytest.raises(selex.ConfigurationError, match="cannot run"):
        selex.Client(
            cluster.directory, cluster.get_key_path(), program=cluster.directory / "absent"
        )


def test_waiting_calls_can_be_ended(cluster: Cluster, client: selex.Client) -> None:
    read = selex.GetMargin(portfolio=0)

    async def cancel_and_close() -> None:
        client = selex.AsyncClient(cluster.directory, cluster.get_key_path())
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(client.call(read), 0.05)
        asyncio.get_running_loop().call_later(0.05, client.close)
        with pytest.raises(selex.OutcomeUnknownError):
            await client.call(read)

    # A shell starts a background job with SIGINT ignored, and Python then installs no handler.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with cluster.pause_replicas([0, 1]):
        asyncio.run(cancel_and_close())
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.1, os.kill, [os.getpid(), signal.SIGINT]).start()
            client.call(read)
        closed = selex.Client(cluster.directory, cluster.get_key_path())
        threading.Timer(0.5, closed.close).start()
        with pytest.raises(selex.OutcomeUnknownError, match="shut down"):
            closed.call(read)


def test_lying_replica_changes_no_reply(cluster: Cluster, client: selex.Client) -> None:
    reads = [selex.GetMargin(portfolio=portfolio) for portfolio in range(0, 100, 10)]
    expected = [client.call(read).margin for read in reads]
    cluster.set_faults(2, wrong_result=True)
    assert [client.call(read).margin for read in reads] == expected
    cluster.set_faults(2)


def test_timeout_starts_before_the_operation_is_encoded(
    cluster: Cluster, client: selex.Client
) -> None:
    class SlowAmount:
        def __index__(self) -> int:
            time.sleep(1.1)
            return 1

    deposit = selex.AdjustCollateral(portfolio=0, amount=SlowAmount())  # type: ignore[arg-type]

    async def send_deposit() -> None:
        async with selex.AsyncClient(cluster.directory, cluster.get_key_path()) as other:
            await other.call(deposit, timeout=1)

    collateral = get_collateral(client)
    with pytest.raises(selex.ExpiredError):
        client.call(deposit, timeout=1)
    with pytest.raises(selex.ExpiredError):
        asyncio.run(send_deposit())
    assert get_collateral(client) == collateral


def test_traceback_of_a_cancelled_call_holds_no_request(cluster: Cluster) -> None:
    async def cancel_call() -> BaseException:
        async with selex.AsyncClient(cluster.directory, cluster.get_key_path()) as client:
            call = client.call(selex.GetMargin(portfolio=0))
            call.send(None)
            with pytest.raises(asyncio.CancelledError) as cancellation:
                call.throw(asyncio.CancelledError())
            return cancellation.value

    for frame, _ in walk_tb(asyncio.run(cancel_call()).__traceback__):
        for value in frame.f_locals.values():
            referents = [value, getattr(value, "_native", None), *getattr(value, "args", ())]
            assert not any(isinstance(referent, selex._native.Request) for referent in referents)


def test_owner_is_resolved_without_its_key_file(
    cluster: Cluster, client: selex.Client, tmp_path: Path
) -> None:
    operation = {"operation": "open_portfolio", "portfolio": "NAMED", "owner": "firm-100"}
    expected = client.call(operation, idempotency_key="open")
    shutil.copy(cluster.directory / "cluster.toml", tmp_path)
    for program in (None, SELEX):
        with selex.Client(tmp_path, cluster.get_key_path(), program=program) as other:
            assert other.call(operation, idempotency_key="open") == expected
            with pytest.raises(selex.RejectedError, match="not a registered client"):
                other.call({**operation, "portfolio": "UNOWNED", "owner": 5000})


def test_outdated_notation_is_a_rejection_only_without_a_key(
    cluster: Cluster, tmp_path: Path
) -> None:
    program = tmp_path / "program"
    program.write_text("""#!/bin/sh\nwhile read _; do echo '{"OutdatedNotation":"old"}'; done\n""")
    program.chmod(0o700)
    with selex.Client(cluster.directory, cluster.get_key_path(), program=program) as client:
        with pytest.raises(selex.ConfigurationError, match="old"):
            client.call(DEPOSIT, idempotency_key="outdated")
        with pytest.raises(selex.RejectedError, match="old"):
            client.call(DEPOSIT)


def test_killed_codec_process_is_restarted_without_sigpipe(
    cluster: Cluster, tmp_path: Path
) -> None:
    program, pid_path = tmp_path / "program", tmp_path / "pid"
    program.write_text(f'#!/bin/sh\necho $$ > "{pid_path}"\nexec "{SELEX}" "$@"\n')
    program.chmod(0o700)
    signals: list[int] = []
    handler = signal.signal(signal.SIGPIPE, lambda number, _: signals.append(number))
    with selex.Client(cluster.directory, cluster.get_key_path(), program=program) as client:
        reply = client.call(DEPOSIT, idempotency_key="codec")
        process_id = int(pid_path.read_text())
        os.kill(process_id, signal.SIGKILL)
        os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)
        assert client.call(DEPOSIT, idempotency_key="codec") == reply
    signal.signal(signal.SIGPIPE, handler)
    assert not signals


def test_unknown_outcome_survives_pickling(cluster: Cluster, client: selex.Client) -> None:
    with cluster.pause_replicas([0, 1]), pytest.raises(selex.OutcomeUnknownError) as unknown:
        client.call(selex.GetMargin(portfolio=0), timeout=0.3)
    copy = pickle.loads(pickle.dumps(unknown.value))
    assert (type(copy), str(copy)) == (type(unknown.value), str(unknown.value))
    assert hasattr(unknown.value, "request") and not hasattr(copy, "request")
