"""Datasets are uploaded, listed and removed by both clients."""

import asyncio
from pathlib import Path

import pytest
from harness import Cluster

import selex

# The BLAKE3 hash of "abc".
DIGEST = "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85"


def test_only_a_valid_upload_of_an_administrator_takes_effect(
    cluster: Cluster, client: selex.Client, tmp_path: Path
) -> None:
    path, key_path = tmp_path / "risk", cluster.get_key_path("administrator")
    path.write_bytes(b"abc")
    with selex.Client(cluster.directory, key_path) as administrator:
        version = administrator.upload_dataset("risk", path)
        assert version == selex.DatasetVersion(number=1, digest=DIGEST, byte_count=3)
        path.write_bytes(b"")
        with pytest.raises(selex.RejectedError, match="has 0 bytes"):
            administrator.upload_dataset("risk", path)
        path.write_bytes(b"abcd")
        with pytest.raises(selex.RejectedError, match="not an administrator"):
            client.upload_dataset("risk", path)
        assert client.list_datasets() == [selex.Dataset("risk", active=version, staged=None)]
        administrator.remove_dataset("risk")

    async def replace_dataset() -> None:
        async with selex.AsyncClient(cluster.directory, key_path) as administrator:
            assert await administrator.list_datasets() == []
            assert (await administrator.upload_dataset("risk", path)).number == 2
            await administrator.remove_dataset("risk")

    asyncio.run(replace_dataset())
    assert client.list_datasets() == []
