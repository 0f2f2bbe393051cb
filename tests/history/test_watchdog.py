"""A slow request is awaited, but not one whose node has stopped answering."""

import asyncio

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.history import watchdog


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
