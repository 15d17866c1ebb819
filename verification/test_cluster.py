"""The model and a real cluster agree. It runs `$SELEX`, or else this checkout's debug build."""

import asyncio
import os
import subprocess
from argparse import Namespace
from pathlib import Path

import pytest

import recovery
from book import write_hot_table, write_import
from cluster import Cluster
from run import check_history, run_scenario
from scenarios import inject_no_fault

DEBUG_BUILD = Path(__file__).parents[1] / "target/debug/selex"
PROGRAM = os.environ.get("SELEX", str(DEBUG_BUILD))


def test_every_reply_equals_that_of_the_model(tmp_path: Path) -> None:
    cluster = Cluster(PROGRAM, tmp_path / "run")
    options = Namespace(seed=1, rate=100, hot_share=0, risk_arrays=False)
    history = check_history(cluster, options.seed, run_scenario(cluster, inject_no_fault, options))
    statuses = {outcome.get("status") for call in history.calls for outcome in call.outcomes}
    assert statuses >= {"applied", "insufficient_margin", "insufficient_position", "outside_band"}


def test_every_reply_names_the_risk_arrays_that_it_used(tmp_path: Path) -> None:
    async def wait_for_uploads(cluster: Cluster, targets: list[int]) -> None:
        await asyncio.sleep(10)

    cluster = Cluster(PROGRAM, tmp_path / "run", replica_count=4)
    options = Namespace(seed=1, rate=100, hot_share=0, risk_arrays=True)
    history = check_history(cluster, options.seed, run_scenario(cluster, wait_for_uploads, options))
    outcomes = [outcome for call in history.calls for outcome in call.outcomes]
    assert {outcome.get("risk_array_version") for outcome in outcomes} >= {None, 1, 2}
    applied = {it["operation"] for it in outcomes if it.get("status") == "applied"}
    assert applied >= {"book_legs", "clear_legs", "correct_legs", "list_instrument", "reserve_legs"}


@pytest.mark.parametrize(
    "faults", ["rollback wipe_in_outage --rounds=3", "clocks_ahead clocks_correct"]
)
def test_faults_at_the_first_report_of_health_lose_nothing(tmp_path: Path, faults: str) -> None:
    options = ["--replicas=4", f"--program={PROGRAM}", f"--output={tmp_path}/run"]
    recovery.main([*faults.split(), *options])


def test_book_with_a_hot_table_imports(tmp_path: Path) -> None:
    write_import(1, tmp_path / "import")
    write_hot_table(tmp_path / "import")
    command = [PROGRAM, "init", f"--cluster={tmp_path}/cluster", f"--import={tmp_path}/import"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
