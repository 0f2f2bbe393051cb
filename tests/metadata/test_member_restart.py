"""The restart of an etcd member whose certificate checks have changed."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from gridtwin.metadata import etcd_access, etcd_member
from gridtwin.metadata.etcd_access import AccessRules, wait_for_other_rules
from gridtwin.runtime.config import NodeConfig
from tests.polling import TIMEOUT_S


@pytest.fixture
def wait_for_turn(monkeypatch):
    """Of the second member, whose turn comes after four polls."""
    monkeypatch.setattr(etcd_access, "POLL_INTERVAL_S", 2**-8)
    monkeypatch.setattr(etcd_access, "RESTART_INTERVAL_S", 2**-7)
    nodes = [NodeConfig(f"etcd-{index}", "etcd", 7400 + 4 * index) for index in range(3)]
    context = SimpleNamespace(
        config=SimpleNamespace(get_nodes=lambda _: nodes), node=nodes[1], security=SimpleNamespace(node_tokens=True)
    )
    rules = AccessRules([], frozenset({"1"}))
    return lambda probe: asyncio.wait_for(wait_for_other_rules(context, rules, probe), TIMEOUT_S)


async def test_a_member_keeps_running_while_an_earlier_one_restarts(wait_for_turn):
    probe = AsyncMock(side_effect=[True, True, *itertools.repeat(False, 10), True, True])
    await wait_for_turn(probe)
    assert probe.await_count == 14


async def test_a_member_that_stays_down_does_not_prevent_the_restart(wait_for_turn, monkeypatch):
    monkeypatch.setattr(etcd_access, "MAX_QUORUM_WAIT_S", 0.05)
    await wait_for_turn(probe := AsyncMock(return_value=False))
    probe.assert_awaited()


async def test_a_process_that_exits_at_the_stop_timeout_does_not_end_the_node(monkeypatch):
    process = await asyncio.create_subprocess_exec("sleep", "600")

    async def time_out_after_exit(waiting, _timeout_s):
        await waiting
        await asyncio.sleep(0)
        raise TimeoutError

    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "wait_for", time_out_after_exit)
        await etcd_member._stop_process(process)
    assert process.returncode < 0
