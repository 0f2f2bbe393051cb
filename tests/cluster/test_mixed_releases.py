"""Commands that change stored data wait for the end of a rolling upgrade."""

import pytest

from gridtwin.cluster.control import connect_to_nodes
from gridtwin.errors import InvalidInputError
from gridtwin.runtime import status


async def test_action_is_refused_while_a_node_has_another_release(running_cluster, monkeypatch):
    config = running_cluster.config
    async with connect_to_nodes(config) as peers:
        await status.require_one_release(config, peers, "change the model")
        monkeypatch.setattr(status, "get_release", lambda: "99.0.0")
        with pytest.raises(InvalidInputError, match=r"expected 99\.0\.0 on every node to change the model"):
            await status.require_one_release(config, peers, "change the model")
