"""Proofs of results, and the evidence of demotions."""

import asyncio
import shutil
from pathlib import Path

import pytest
from harness import SELEX, Cluster, wait_until

import selex


def test_proof_is_verified_with_only_the_cluster_file(cluster: Cluster, tmp_path: Path) -> None:
    operation = {"operation": "get_margin", "portfolio": 0}
    with selex.Client(cluster.directory, cluster.get_key_path("firm-100")) as firm:
        reply = firm.call(operation)
        proof = firm.fetch_proof(reply["sequence"])
        with pytest.raises(selex.RejectedError) as rejection:
            firm.call(selex.GetMargin(portfolio=1))
        failure_proof = firm.fetch_proof(rejection.value.sequence or 0)
        with pytest.raises(TimeoutError, match="the latest checkpoint ends"):
            firm.fetch_proof(2**64 - 1, timeout=3)
    with pytest.raises(selex.ConfigurationError):
        selex.verify_proof(tmp_path, proof)
    shutil.copy(cluster.directory / "cluster.toml", tmp_path)
    for program in (None, SELEX):
        result = selex.verify_proof(tmp_path, proof, program=program)
        assert (result.client, result.operation, result.reply) == (100, operation, reply)
    result = selex.verify_proof(tmp_path, failure_proof)
    assert result.reply is None and "portfolio 1" in str(result.error)
    with pytest.raises(selex.InvalidProofError, match="truncated"):
        selex.verify_proof(tmp_path, proof[:-1])

    other_firm = selex.AsyncClient(cluster.directory, cluster.get_key_path("firm-101"))
    with other_firm, pytest.raises(selex.UnauthorizedError, match="another client"):
        asyncio.run(other_firm.fetch_proof(reply["sequence"]))


def test_demotion_names_the_request_of_a_proof(cluster: Cluster, client: selex.Client) -> None:
    def is_demoted() -> bool:
        for portfolio in range(20):
            client.call(selex.GetMargin(portfolio=portfolio))
        return bool(client.list_wrong_results())

    assert client.list_wrong_results() == []
    cluster.set_faults(2, wrong_result=True)
    wait_until(is_demoted)
    demotion = client.list_wrong_results()[0]
    assert (demotion.replica, len(demotion.reports)) == (2, 2)
    for receipt in demotion.reports.values():
        assert receipt and receipt.wrong_digest != receipt.certified_digest
        result = selex.verify_proof(cluster.directory, client.fetch_proof(receipt.sequence))
        assert result.request_digest == receipt.request_digest
