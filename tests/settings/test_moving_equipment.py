"""Equipment moves under a running cluster. pandapower supplies the readings, and the result of each what-if."""

import asyncio
import json
import math

import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.times import parse_time
from gridtwin.protocol.what_if import Action
from gridtwin.runtime.profile import load_profile
from tests.console.cluster import run_cluster
from tests.console.field import Field
from tests.polling import TIMEOUT_S
from tests.settings.network import (
    MODEL_SETTINGS,
    SHUNT_ID,
    TAP_ID,
    create_network,
    expect_settings,
    get_settings,
    is_estimate_right,
    list_points,
    solve_network,
    write_model,
)

pytestmark = pytest.mark.filterwarnings("ignore")
LOST_LINE_ID = 1
STEPS = [
    ({"tap": -2}, True),
    ({"shifter": 3, "capacitor": 3}, True),
    ({"generator": 0}, True),
    ({"generator": 1}, True),
    ({"tap": 2}, False),
    ({"tap": 2, "capacitor": 0}, True),
    ({"capacitor": 2}, False),
    ({"shifter": -2}, False),
    ({"capacitor": 2, "shifter": -2}, True),
    ({"generator": 0}, False),
]
"""New positions, and whether their sensors report them."""


class MovingField(Field):
    def reset(self):
        self.offline_gateways, self.remaining_reading_count, self.forced_values = frozenset(), 0, {}
        self.set_network(create_network(MODEL_SETTINGS), MODEL_SETTINGS)

    def set_network(self, net, reported):
        values = {point[0].encode(): float(point[-1]) for point in list_points(net, reported)}
        self.values = [values[sensor_id] for sensor_id in self.system.sensors.id.tolist()]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    system = write_model(tmp_path_factory.mktemp("model"))
    with run_cluster(tmp_path_factory.mktemp("cluster"), system) as supervisor:
        yield system, supervisor.config_path


def get_flows(net):
    return dict(net.res_line.p_from_mw) | {TAP_ID + index: mw for index, mw in net.res_trafo.p_hv_mw.items()}


def measure_flow_error(document, net):
    published_mw = {branch["id"]: branch["p_from_mw"]["value"] for branch in document["branches"]}
    return max(
        math.inf if published_mw[key] is None else abs(published_mw[key] - mw) for key, mw in get_flows(net).items()
    )


async def check_what_if(client, version, expected_mw, tolerance_mw, expected_mismatch_mw=0.0):
    job = await client.run_what_if([Action("lose_branch", LOST_LINE_ID)], version=version)
    flows_mw = {item.branch_id: item.p_from_mw for item in job.result.flow_changes}
    assert len(flows_mw) >= 8
    assert flows_mw == pytest.approx({key: expected_mw[key] for key in flows_mw}, abs=tolerance_mw)
    assert abs(job.result.base_mismatch_mw - expected_mismatch_mw) < 0.1
    return job.result


async def check_first_what_if(client, document, net, expected_mw):
    """The first version after a move may mix readings from before and after it.

    A what-if inherits the error of each branch, plus at most that of the lost one. If the version lists a reactance as
    unknown, the base case uses the model's, which is the true one, so `base_mismatch_mw` is the version's flow error.
    """
    error_mw = measure_flow_error(document, net)
    reactances = [row for row in document["settings"] if row["kind"] == "reactance_pu"]
    unknown_ids = {row["element_id"] for row in reactances if row["setting"]["label"] == "unknown"}
    expected_mismatch_mw = error_mw if unknown_ids else 0.0
    result = await check_what_if(client, document["version"], expected_mw, 0.1 + 2 * error_mw, expected_mismatch_mw)
    assert {item.element_id for item in result.assumed_settings if item.kind == "reactance_pu"} == unknown_ids


async def wait_for_state(client, net, expected_settings, max_error_mw):
    deadline_s = asyncio.get_running_loop().time() + TIMEOUT_S
    while True:
        document = await client.get_state()
        is_right = get_settings(document) == expected_settings and is_estimate_right(document, net)
        if is_right and measure_flow_error(document, net) <= max_error_mw:
            return document
        assert asyncio.get_running_loop().time() < deadline_s, (
            document.get("settings", []),
            document["rejected_sensors"],
        )
        await asyncio.sleep(0.2)


async def test_versions_and_what_ifs_follow_right_and_stuck_position_sensors(cluster):
    system, config_path = cluster
    actual, reported = dict(MODEL_SETTINGS), dict(MODEL_SETTINGS)
    async with OperatorClient(load_profile(get_profile_path(config_path, "operator")), timeout_s=TIMEOUT_S) as client:
        with MovingField(system, config_path) as field:
            for change, is_reported in [({}, True), *STEPS]:
                actual, reported = actual | change, reported | (change if is_reported else {})
                net, expected = create_network(actual), expect_settings(actual, reported)
                field.set_network(net, reported)
                document = await wait_for_state(client, net, expected, 0.2)
                version, outage = document["version"], create_network(actual)
                outage.line.loc[LOST_LINE_ID, "in_service"] = False
                expected_mw = get_flows(solve_network(outage))
                await check_first_what_if(client, document, net, expected_mw)
                settled = await wait_for_state(client, net, expected, 0.01)
                await check_what_if(client, settled["version"], expected_mw, 0.1)

                if not is_reported:
                    past = await client.export_past_state(parse_time(document["as_of"]), version)
                    assert get_settings(json.loads(past)) == expected
            provenance = await client.get_provenance(bus_id=2, version=version)
            assert provenance.values["generator_status:1"].flags == ["conflict"]
            statuses = {reading.sensor_id: (reading.status, reading.residual_sigmas) for reading in provenance.readings}
            assert statuses["generator"] == ("contradicted_by_flows", None)
            assert statuses["kv-2"] == ("used", pytest.approx(0, abs=1))
            assert (await client.get_provenance(branch_id=TAP_ID, version=version)).values["tap_position"].value == 2
            assert f"shunt_step:{SHUNT_ID}" in (await client.get_provenance(bus_id=6, version=version)).values
