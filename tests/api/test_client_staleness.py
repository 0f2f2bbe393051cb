"""Every method of OperatorClient that returns live data says when it is stale."""

import time
from types import SimpleNamespace

import msgspec
import pytest

from gridtwin.client.operator_transport import Response
from gridtwin.protocol.alarms import AlarmList
from tests.api.harness import AREA_COUNT


def delay_responses(client, monkeypatch, delay_s):
    """Advance the client's monotonic clock by `delay_s` during each request."""
    offset_s, request = 0.0, client.request

    async def request_slowly(*arguments):
        nonlocal offset_s
        response = await request(*arguments)
        offset_s += delay_s
        return response

    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + offset_s)
    monkeypatch.setattr("gridtwin.client.operator_update.time", clock)
    monkeypatch.setattr(client, "request", request_slowly)


@pytest.mark.parametrize("areas", [None, [1]])
async def test_a_delayed_response_for_the_latest_version_is_stale_in_every_area(cluster, monkeypatch, areas):
    await cluster.publish()
    client = cluster.create_client()
    delay_responses(client, monkeypatch, 12.0)
    results = [
        await client.get_status(areas),
        SimpleNamespace(**await client.get_state(areas)),
        await client.list_violations(areas),
        await client.list_rejections(areas),
        getattr(await client.export_state("csv", areas), "status", None),
    ]
    for result in results:
        assert (result.stale, result.stale_areas) == (True, areas or list(range(AREA_COUNT)))
        assert result.age_s >= 12


async def test_a_report_on_a_stored_version_has_no_age(cluster, monkeypatch):
    await cluster.publish()
    client = cluster.create_client()
    delay_responses(client, monkeypatch, 12.0)
    assert (await client.list_violations(version=1)).age_s is None
    assert (await client.export_state("csv", version=1)).status.age_s is None
    document = await client.request_json("GET", "/v1/violations", {"version": 1})
    assert not {"stale", "stale_areas", "age_s"} & set(document)


@pytest.mark.parametrize("delay_s", [0.0, 12.0])
async def test_the_age_of_an_alarm_list_includes_its_delay(cluster, monkeypatch, delay_s):
    async def return_list(*_):
        listing = AlarmList(revision=1, version=1, as_of="", age_s=0.25, stale=False, is_complete=True, alarms=[])
        return Response(msgspec.json.encode(listing), {})

    client = cluster.create_client()
    monkeypatch.setattr(client, "request", return_list)
    delay_responses(client, monkeypatch, delay_s)
    listing = await client.list_alarms()
    assert (listing.stale, listing.age_s >= 0.25 + delay_s) == (delay_s > 5, True)
