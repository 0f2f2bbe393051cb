import asyncio
from types import SimpleNamespace

import pytest

from gridtwin.metadata.revision_witness import MAX_UNANSWERED_COUNT, RevisionWitness
from gridtwin.protocol.rpc import RpcPool, RpcServer
from gridtwin.runtime.config import Address, ClusterConfig, NodeConfig
from tests.log.harness import SECURITY


@pytest.fixture
async def witness(tmp_path, monkeypatch):
    """Its only peer has no handler, like a member of release 0.1.0."""
    monkeypatch.setattr("gridtwin.metadata.revision_witness.RETRY_INTERVAL_S", 0.0)
    peer, own_server = (RpcServer(Address("127.0.0.1", 0), SECURITY) for _ in range(2))
    await peer.start()
    nodes, peers = (NodeConfig("a", "etcd", 1), NodeConfig("b", "etcd", peer.address.port)), RpcPool(SECURITY)
    config = ClusterConfig(1, nodes)
    yield RevisionWitness(
        SimpleNamespace(config=config, node=nodes[0], data_directory=tmp_path, peers=peers, server=own_server)
    )
    peers.close()
    peer.close()


async def test_member_waits_for_a_running_peer_but_not_for_its_upgrade(witness):
    is_running_answers = [False] * 20 + [True] * MAX_UNANSWERED_COUNT

    async def is_any_peer_running():
        return is_running_answers.pop(0)

    assert not await asyncio.wait_for(witness.is_disk_old(is_any_peer_running), 120)
    assert is_running_answers == []
