"""The order of a rolling upgrade, and the commands that wait for its end."""

import asyncio
from types import SimpleNamespace

import pytest

from gridtwin.cluster import control, upgrade_order
from gridtwin.cluster.control import connect_to_nodes
from gridtwin.errors import InvalidInputError
from gridtwin.runtime import status
from tests.polling import TIMEOUT_S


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


async def test_a_worker_does_not_start_while_a_node_of_an_earlier_release_decodes_versions(
    running_cluster, monkeypatch
):
    """A506."""
    config, providers, has_status = running_cluster.config, {}, asyncio.Event()

    def add_status(name, provider):
        providers[name] = provider
        has_status.set()

    monkeypatch.setattr(upgrade_order, "get_release", lambda: "99.0.0")
    async with connect_to_nodes(config) as peers, asyncio.timeout(TIMEOUT_S):
        context = SimpleNamespace(config=config, peers=peers, add_status=add_status, status_providers=providers)
        task = asyncio.create_task(upgrade_order.wait_for_decoders(context))
        await has_status.wait()
        assert not task.done()
        assert {config.get_node(name).role for name in providers["outdated_nodes"]()} <= {"api", "history", "whatif"}
        monkeypatch.setattr(upgrade_order, "get_release", lambda: "0.0.1")
        await task
        assert not providers


def create_context(releases, on_request):
    """`releases` has one node for each role, whose name and address are the role."""

    def get_client(address):
        async def call(*_):
            on_request(address)
            return SimpleNamespace(release=releases[address])

        return SimpleNamespace(call=call)

    providers = {}
    return SimpleNamespace(
        config=SimpleNamespace(get_nodes=lambda role: [SimpleNamespace(name=role, rpc_address=role)]),
        peers=SimpleNamespace(get=get_client),
        add_status=providers.__setitem__,
        status_providers=providers,
    )


@pytest.mark.parametrize(
    ("outdated_roles", "expected_count"), [(("sequencer", "worker"), 3), (("api", "worker"), 3), ((), 0)]
)
async def test_a_worker_does_not_start_beside_workers_of_an_earlier_release(
    monkeypatch, outdated_roles, expected_count
):
    """C771. Each node is upgraded before it answers its third request."""
    roles = (*upgrade_order.DECODING_ROLES, "sequencer", "worker")
    releases, requests = {role: "0.0.1" if role in outdated_roles else status.get_release() for role in roles}, []

    def record_request(role):
        requests.append(role)
        if requests.count(role) == 3:
            releases[role] = status.get_release()

    monkeypatch.setattr(upgrade_order, "POLL_INTERVAL_S", 0.0)
    await upgrade_order.wait_for_upgrade(context := create_context(releases, record_request))
    assert requests.count("worker") == expected_count
    assert not context.status_providers
