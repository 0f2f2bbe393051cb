"""Which centre an operator's client uses, with stubs for the centres' status."""

import asyncio
import contextlib

import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.client.operator_transport import OperatorTransport
from gridtwin.protocol.operator import VersionStatus
from gridtwin.runtime.config import Address
from gridtwin.runtime.profile import ConnectionProfile, PartnerProfile


@pytest.mark.parametrize(
    ("selections", "expected"), [([], "north"), ([[0]], "south"), ([[1]], "north"), ([[0], [1]], "north")]
)
async def test_the_areas_of_the_subscriptions_decide(monkeypatch, selections, expected):
    async def get_status(client, path, parameters, *_):
        stale_areas = [0] if client.centre == "north" else [1]
        is_stale = list(parameters.get("areas") or [0, 1]) == stale_areas
        return VersionStatus(version=1, as_of="", stale=is_stale, stale_areas=stale_areas, age_s=0)

    monkeypatch.setattr(OperatorTransport, "get_report", get_status)
    addresses = (Address("127.0.0.1", 1),)
    profile = ConnectionProfile(addresses, "unused", centre="north", partner=PartnerProfile("south", addresses))
    async with OperatorClient(profile) as client, contextlib.AsyncExitStack() as stack:
        for areas in selections:
            await stack.enter_async_context(client.subscribe(areas=areas))
        await asyncio.sleep(0)
        assert await client.choose_centre() == expected
