"""The order of a rolling upgrade, and the commands that wait for its end."""

import pytest

from gridtwin.cluster import control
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


async def test_nodes_that_decode_versions_are_upgraded_before_the_workers(running_cluster, monkeypatch):
    """An API node of 0.4.0 rendered a version of a later worker without its new flags."""
    names, messages = ["sequencer-0", "worker-0", "api-0"], []
    monkeypatch.setattr(control, "get_release", lambda: "99.0.0")
    await control.restart_nodes(running_cluster.config, names, report_progress=messages.append)
    restarted = [message.split()[1] for message in messages if message.startswith("Restarting")]
    assert restarted == ["api-0", "1", "sequencer-0"], messages
