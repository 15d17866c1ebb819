from collections.abc import Iterator

import pytest
from harness import Cluster, start_cluster

import selex


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("selex"), replica_count=4) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[selex.Client]:
    with selex.Client(cluster.directory, cluster.get_key_path()) as client:
        yield client
