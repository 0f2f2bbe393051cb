"""A slow request is awaited, but not one whose node has stopped answering."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.history import watchdog
from gridtwin.history.dispatch import dispatch_query
from gridtwin.history.messages import HistoryQuery


@pytest.mark.parametrize("is_responsive", [True, False])
async def test_a_request_is_abandoned_only_after_a_failed_probe(is_responsive, monkeypatch):
    monkeypatch.setattr(watchdog, "PROBE_INTERVAL_S", 0.001)
    response, timeouts_s = asyncio.get_running_loop().create_future(), []

    async def probe_node(timeout_s):
        timeouts_s.append(timeout_s)
        if len(timeouts_s) == 3:
            if not is_responsive:
                raise UnavailableError("the node is paused")
            response.set_result("answer")

    if is_responsive:
        assert await watchdog.wait_while_responsive(response, probe_node) == "answer"
    else:
        with pytest.raises(UnavailableError, match="paused"):
            await watchdog.wait_while_responsive(response, probe_node)
        assert response.cancelled()


async def test_a_refused_query_is_not_passed_to_a_worker_that_missed_its_probe():
    sent_to = []

    def create_worker(name, load):
        async def call(*_):
            if load is None:
                raise UnavailableError("the node is paused")
            return load

        def send_request(*_):
            sent_to.append(name)
            response = asyncio.get_running_loop().create_future()
            response.set_exception(UnavailableError("the history scanner exited"))
            return response

        return Mock(call=call, send_request=send_request)

    workers = {name: create_worker(name, load) for name, load in (("paused", None), ("busy", 3), ("idle", 0))}
    nodes = [SimpleNamespace(rpc_address=name) for name in workers]
    context = SimpleNamespace(peers=workers, config=SimpleNamespace(get_nodes=lambda _: nodes))
    with pytest.raises(UnavailableError, match="scanner exited"):
        await dispatch_query(context, HistoryQuery("person", 1, 1), bytes)
    assert sent_to == ["idle", "busy"]
