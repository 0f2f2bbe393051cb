"""Real metadata nodes, and a client that resolves the unknown outcomes which the contract permits."""

import contextlib
import shutil

import pytest

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import UnavailableError
from tests.polling import retry_while_unavailable


@contextlib.contextmanager
def run_store_nodes(directory, system, kind):
    if kind == "etcd" and shutil.which("etcd") is None:
        pytest.skip("etcd is not on PATH; `make test` installs it")
    supervisor = Supervisor(initialize_cluster(directory, system, Layout(shard_count=1, metadata=kind)))
    try:
        supervisor.start([node.name for node in supervisor.nodes if node.role in ("etcd", "metadata")])
        supervisor.wait_until_ready()
        yield supervisor
    finally:
        supervisor.stop()
        shutil.rmtree(supervisor.config.data_directory)


class RetryingStore:
    """For one writer of each key: after a timeout, it reads the key to learn whether its write succeeded."""

    def __init__(self, store):
        self.store = store

    async def get(self, key):
        return await retry_while_unavailable(self.store.get, key)

    async def list_prefix(self, prefix):
        return await retry_while_unavailable(self.store.list_prefix, prefix)

    async def compare_and_swap(self, key, expected_revision, value):
        with contextlib.suppress(UnavailableError):
            return await self.store.compare_and_swap(key, expected_revision, value)

        async def resolve_outcome():
            entry = await self.store.get(key)
            if (entry.revision if entry else 0) == expected_revision:
                if revision := await self.store.compare_and_swap(key, expected_revision, value):
                    return revision
                raise UnavailableError("the earlier write has been applied meanwhile")
            if entry is None:
                return 1 if value is None else None
            return entry.revision if entry.value == value else None

        return await retry_while_unavailable(resolve_outcome)
