import pytest

from tests.ingest.harness import start_shard


@pytest.fixture
async def shard(tmp_path):
    async with start_shard(tmp_path) as running_shard:
        yield running_shard
