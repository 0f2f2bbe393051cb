import pytest

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from tests.api.harness import ApiCluster, create_system


@pytest.fixture(scope="session")
def api_system():
    return create_system()


@pytest.fixture
def config_path(api_system, tmp_path):
    return initialize_cluster(tmp_path / "cluster", api_system, Layout(shard_count=2, api_count=2))


@pytest.fixture
async def cluster(config_path, tmp_path):
    async with ApiCluster(config_path, tmp_path) as cluster:
        yield cluster
