"""Every method of OperatorClient that returns live data says when it is stale."""

import time
from types import SimpleNamespace

import msgspec
import pytest

from gridtwin.cli.history import _format_heading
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


async def test_get_state_expires_the_breakers_of_an_old_latest_version_only(cluster):
    await cluster.publish(age_s=60)
    client = cluster.create_client()
    for version, expected in ((None, (None, "unknown", "expired")), (1, ("closed", "observed", "fresh"))):
        breakers = (await client.get_state(version=version))["breakers"]
        assert {(row["position"]["value"], row["position"]["label"], row["evidence"]) for row in breakers} == {expected}


async def test_history_up_to_a_stale_latest_version_is_marked(cluster, monkeypatch):
    async def dispatch_query(context, query, response_type):
        fields = {"version": query.version, "as_of": "", "element_kind": "bus", "element_id": 1, "quantity": ""}
        lists = ("readings", "adjacent_readings", "silent_sensor_ids", "points", "events", "groups")
        return msgspec.json.encode(
            {**fields, **dict.fromkeys(lists, ()), "values": {}, "event_count": 0, "group_count": 0}
        )

    monkeypatch.setattr("gridtwin.api.routes.history.dispatch_query", dispatch_query)
    await cluster.publish(age_s=60)
    client, bus_id, start_us = cluster.create_client(), int(cluster.system.grid.buses.id[0]), cluster.manifest.as_of_us
    for version in (None, 1):
        for answer in (
            await client.get_provenance(bus_id=bus_id, version=version),
            await client.get_series("voltage_pu", start_us - 1000, bus_id=bus_id, known_at=version),
            await client.list_breaker_events(start_us, known_at=version),
        ):
            assert ("STALE" in _format_heading(answer)) == (version is None)
