"""Reading versions over HTTP."""

import asyncio
import csv
import dataclasses
import io
import json
import os
import signal
import unittest.mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gridtwin.api.subscriber import Subscriber
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.model.frame import RejectionReason
from gridtwin.model.state import REJECTION_DTYPE, Label
from tests.api.harness import AREA_COUNT, FORMULA_NAME, wait_until


async def test_before_the_first_version_the_node_is_alive_but_not_ready(cluster):
    assert (await cluster.request("GET", "/healthz", role=None)).status == 200
    assert (await cluster.request("GET", "/readyz", role=None)).status == 503
    response = await cluster.request("GET", "/v1/state")
    assert (response.status, response.headers["Retry-After"]) == (503, "1")
    assert "no version has been published" in (await response.json())["error"]["message"]


async def test_latest_state_is_labelled_and_a_stored_version_is_the_same_bytes_on_every_node(cluster):
    for _ in range(7):
        await cluster.publish()
    latest = await (await cluster.request("GET", "/v1/state")).json()
    assert latest["version"] == 7
    assert {"as_of", "stale", "stale_areas", "age_s"} <= latest.keys()
    assert len(latest["buses"]) == len(cluster.system.grid.buses)
    assert all(bus["angle_deg"]["value"] == 7 and bus["angle_deg"]["label"] == "observed" for bus in latest["buses"])

    first = await (await cluster.request("GET", "/v1/state?version=3")).text()
    await cluster.publish()
    assert await (await cluster.request("GET", "/v1/state?version=3", node=1)).text() == first
    assert json.loads(first)["buses"][0]["angle_deg"]["value"] == 3


async def test_area_filter_selects_the_rows_that_the_model_lists(cluster):
    await cluster.publish()
    client = cluster.create_client()
    model = await client.get_model()
    starts = model.areas.bus_start
    state = await client.get_state([2, 0, 2])
    expected_ids = model.buses.id[: starts[1]] + model.buses.id[starts[2] : starts[3]]
    assert [bus["id"] for bus in state["buses"]] == sorted(expected_ids)
    assert len((await client.get_update([2], version=1)).get_state(2).buses) == starts[3] - starts[2]


async def test_exports_carry_version_and_labels_and_a_formula_stays_text(cluster):
    await cluster.publish()
    client = cluster.create_client()
    parquet = pq.read_table(io.BytesIO(await client.export_state("parquet")))
    arrow = pa.ipc.open_file(await client.export_state("arrow")).read_all()
    rows = list(csv.DictReader(io.StringIO((await client.export_state("csv")).decode())))
    assert parquet.num_rows == arrow.num_rows == len(rows)
    assert all(row["version"] == "1" and row["as_of"] and row["label"] == "observed" for row in rows)
    formula_cells = {row["element_name"] for row in rows if FORMULA_NAME in row["element_name"]}
    assert formula_cells
    assert not any(cell.startswith("=") for cell in formula_cells)
    assert FORMULA_NAME in parquet["element_name"].to_pylist()
    assert b"mpc.bus" in await client.export_state("matpower")


@pytest.mark.parametrize(
    ("target", "status", "expected_text"),
    [
        ("/v1/state?areas=4", 400, "area=4 does not exist; expected 0 to 3"),
        ("/v1/state?areas=x", 400, "areas="),
        ("/v1/state?areas=", 400, "areas="),
        ("/v1/state?area=1", 400, "area is unknown"),
        ("/v1/state?format=xml", 400, "format=xml"),
        ("/v1/state?version=1&version=1", 400, "more than once"),
        ("/v1/state?version=2", 404, "version=2 is not published; expected 1 to 1"),
        ("/v1/versions/0", 404, "version=0 is not published"),
        ("/v1/violations?limit=0", 400, "limit=0"),
        ("/v1/sensors", 400, "exactly one"),
        ("/v1/sensors?bus_id=99999999999999999999", 404, "bus_id="),
        ("/v1/sensors?sensor_id=nothing", 404, "sensor_id='nothing' does not exist"),
        ("/v1/sensors?indices=-1", 404, "index=-1"),
        ("/static/..%2Fapi%2Fnode.py", 404, "does not exist"),
        ("/v2", 404, "Not Found"),
    ],
)
async def test_invalid_requests_name_their_cause(cluster, target, status, expected_text):
    await cluster.publish()
    response = await cluster.request("GET", target)
    assert response.status == status
    assert expected_text in (await response.json())["error"]["message"]


async def test_client_raises_the_servers_error(cluster):
    await cluster.publish()
    client = cluster.create_client()
    with pytest.raises(NotFoundError, match="version=9"):
        await client.get_state(version=9)
    with pytest.raises(InvalidInputError, match="area=9"):
        await client.get_status([9])


async def test_request_does_not_share_a_head_read_that_was_issued_before_it_arrived(cluster):
    """Node 0's read of K is delayed. A client sees K + 1 on node 1, and must not then get K from node 0."""
    await cluster.publish()
    cluster.links[0].is_open.clear()
    earlier_request = asyncio.create_task(cluster.request("GET", "/v1/status"))
    await wait_until(lambda: cluster.links[0].held_count and cluster.services[0].heads._pending_since_s)
    await cluster.publish()
    assert (await (await cluster.request("GET", "/v1/status", node=1)).json())["version"] == 2
    later_read = asyncio.create_task(cluster.services[0].heads.get_head())
    await asyncio.sleep(0)
    cluster.links[0].is_open.set()
    assert (await later_read).version == 2
    await earlier_request


async def test_without_a_quorum_the_latest_is_refused_and_stored_versions_are_served(cluster):
    await cluster.publish()
    assert (await cluster.request("GET", "/v1/status")).status == 200
    cluster.store.is_available = False
    response = await cluster.request("GET", "/v1/status")
    assert response.status == 503
    assert (await response.json())["error"]["retry_after_s"] > 0
    assert (await cluster.request("GET", "/readyz", role=None)).status == 503
    assert (await cluster.request("GET", "/v1/versions/1")).status == 200


async def test_old_head_is_stale_in_json_and_in_headers(cluster):
    await cluster.publish(age_s=6)
    response = await cluster.request("GET", "/v1/state")
    state = await response.json()
    assert (state["stale"], state["stale_areas"]) == (True, list(range(AREA_COUNT)))
    assert state["age_s"] >= 6
    assert (await cluster.request("GET", "/v1/state?format=csv")).headers["Gridtwin-Stale"] == "true"


async def test_area_without_a_frame_is_stale_and_the_rest_is_current(cluster):
    await cluster.publish(age_s=-1000, frameless_areas=[1])
    client = cluster.create_client()
    status = await client.get_status()
    assert (status.stale, status.stale_areas) == (False, [1])
    assert (await client.get_status([1])).stale


async def test_violations_are_ranked_by_their_certain_excess(cluster):
    def edit_states(states):
        loading = states[0].branches[:, 4]
        loading["value"][:4], loading["sigma"][:4] = [110, 150, 99.9, 95], [1, 40, 1, 1]
        voltage = states[0].buses[:, 0]
        voltage["value"][:2] = [0.5, 0.0]
        states[0].energized["value"][1] = 0
        voltage[2] = (np.nan, np.nan, Label.UNKNOWN, 0, 0)

    await cluster.publish(edit_states=edit_states)
    report = await cluster.create_client().list_violations()
    assert [(item.kind, item.value) for item in report.violations] == [
        ("undervoltage", 0.5),
        ("overload", 110),
        ("overload", 99.9),
        ("overload", 150),
    ]
    assert [item.probability for item in report.violations] == pytest.approx([1, 1, 0.46, 0.89], abs=0.01)
    assert report.violations[0].element_id == cluster.system.grid.buses.id[0]
    assert (report.version, report.violation_count, report.unknown_count) == (1, 4, 1)


async def test_rejected_sensors_are_listed_with_reasons(cluster):
    def edit_states(states):
        rejections = np.array(
            [(1000, 3, RejectionReason.REVERSED), (2000, 5, RejectionReason.OUTVOTED)], REJECTION_DTYPE
        )
        states[0] = dataclasses.replace(states[0], rejections=rejections)

    await cluster.publish(edit_states=edit_states)
    report = await cluster.create_client().list_rejections()
    sensor_ids = cluster.system.sensors.id
    expected = [(sensor_ids[5].decode(), "outvoted"), (sensor_ids[3].decode(), "reversed")]
    assert [(item.sensor.sensor_id, item.reason) for item in report.sensors] == expected


async def test_sensors_of_a_tie_branch_come_from_both_areas(cluster):
    system = cluster.system
    areas = np.searchsorted(system.partition.bus_start, system.grid.branches.to_bus_index, side="right") - 1
    branch = int(np.flatnonzero(areas[: system.partition.branch_start[1]] != 0)[0])
    expected = system.sensors.id[(system.sensors.kind >= 4) & (system.sensors.element_index == branch)]
    sensors = await cluster.create_client().list_sensors(branch_id=int(system.grid.branches.id[branch]))
    assert [sensor.sensor_id.encode() for sensor in sensors] == expected.tolist()
    assert {sensor.side for sensor in sensors} == {"from", "to"}


async def test_export_succeeds_after_the_render_process_was_killed(cluster):
    await cluster.publish()
    client = cluster.create_client()
    await client.get_state()
    for render_process in cluster.services[0].renderer._processes:
        if render_process.pid is not None:
            os.kill(render_process.pid, signal.SIGKILL)
    await cluster.stop_node(1)
    assert (await client.get_state())["version"] == 1


async def test_openapi_document_is_public_and_complete(cluster):
    response = await cluster.request("GET", "/openapi.json", role=None)
    document = await response.json()
    operation = document["paths"]["/v1/state"]["get"]
    assert {parameter["name"] for parameter in operation["parameters"]} == {"version", "areas", "format"}
    operations = [operation for path in document["paths"].values() for operation in path.values()]
    assert all(operation["summary"] and operation["x-rate-limit"]["requests_per_s"] for operation in operations)
    assert len({operation["operationId"] for operation in operations}) == len(operations)
    for reference in (await response.text()).split('"$ref":"#/components/')[1:]:
        section, name = reference.partition('"')[0].split("/")
        assert name in document["components"][section]


@pytest.mark.parametrize("method_name", ["list_violations", "list_rejections"])
async def test_subscription_never_yields_a_version_below_a_report(cluster, method_name):
    await cluster.publish()
    client = cluster.create_client()
    async with client.subscribe([0]) as subscription:
        await wait_until(lambda: subscription.latest is not None)
        # The report sees the new head, while the subscription still holds version 1.
        with unittest.mock.patch.object(Subscriber, "create_update", return_value=None):
            await cluster.publish()
            report = await getattr(client, method_name)()
            next_update = asyncio.ensure_future(anext(subscription))
            await asyncio.sleep(0)
        await cluster.publish()
        assert (await next_update).version >= report.version == 2
