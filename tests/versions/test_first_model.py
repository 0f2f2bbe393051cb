"""A node starts before the metadata store, and lacks the model that it had before its stop."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.model.storage import save_system
from gridtwin.versions.models import follower
from gridtwin.versions.models.store import ModelStore

STORE_ERROR = UnavailableError("the metadata store is not running", 0.0)


def create_manifest(model_hash):
    return SimpleNamespace(model_hash=model_hash, activation=None, history_id="", version=1)


@pytest.fixture
def node_follower(small_system, tmp_path):
    save_system(small_system, tmp_path / "model")
    follower.save_restored_pointer(tmp_path, create_manifest("earlier"))
    result = follower.ModelFollower(SimpleNamespace(data_directory=tmp_path))
    config = SimpleNamespace(data_directory=tmp_path / "data", model_path=tmp_path / "model")
    result._store = ModelStore(config, None, False)
    return result


async def test_node_waits_for_the_store_to_name_a_later_model(node_follower, small_system):
    heads = [STORE_ERROR, TimeoutError(), create_manifest(small_system.content_hash)]
    node_follower.read_head = AsyncMock(side_effect=heads)
    await node_follower._start()
    assert node_follower.system.content_hash == small_system.content_hash


async def test_node_fails_once_the_store_names_the_missing_model(node_follower):
    node_follower.read_head = AsyncMock(side_effect=[create_manifest("earlier")])
    with pytest.raises(InvalidInputError, match="the cluster has model_hash=earlier"):
        await node_follower._start()


async def test_node_fails_if_the_store_stays_unavailable(node_follower, monkeypatch):
    monkeypatch.setattr(follower, "MISSING_MODEL_TIMEOUT_S", 0.0, raising=False)
    node_follower.read_head = AsyncMock(side_effect=STORE_ERROR)
    with pytest.raises(InvalidInputError, match="model_hash=earlier"):
        await node_follower._start()
