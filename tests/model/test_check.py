"""`gridtwin model check` agrees with the rank of a dense Jacobian, and reports every invalid row."""

import json

import numpy as np
import pytest
from scipy.linalg import orth
from typer.testing import CliRunner

from gridtwin.cli.main import create_app
from gridtwin.commissioning import check_system
from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import build_system
from gridtwin.model.importers.system import import_system
from gridtwin.model.sensors import SensorKind
from gridtwin.model.tables import select_rows
from gridtwin.verification.network import Network, get_kind_offsets, get_sensor_rows
from tests.estimation.support import create_case, create_system, find_undeterminable
from tests.model.support import THREE_BUS_CASE, get_case_path
from tests.topology.support import create_substations

HEADER = "sensor_id,gateway_id,kind,element_id,side,sigma,scan_period_s\n"


def thin_sensors(system, seed, share):
    """Keep one sensor of a `share` of the meters, of which each branch has at most one, and two voltages."""
    sensors, random = system.sensors, np.random.default_rng(seed)
    is_first = np.isin(
        np.arange(len(sensors)),
        np.unique(system.sensor_target_index + (sensors.kind == 7) * 10**6, return_index=True)[1],
    )
    is_bus_kept, is_branch_kept = (
        random.random(len(table)) < share for table in (system.grid.buses, system.grid.branches)
    )
    is_kept = np.isin(sensors.kind, (2, 3)) & np.isin(sensors.element_index, np.flatnonzero(is_bus_kept))
    is_kept |= (
        np.isin(sensors.kind, (4, 5))
        & np.isin(sensors.element_index, np.flatnonzero(is_branch_kept))
        & (sensors.side == 0)
    )
    is_voltage = sensors.kind == SensorKind.VOLTAGE_PU
    is_kept |= is_voltage & np.isin(sensors.element_index, np.flatnonzero(system.grid.buses.is_slack))
    return build_system(system.grid, select_rows(sensors, is_kept & is_first), 1)


def find_unobservable_buses(case):
    return find_undeterminable(case)[: 4 * len(case.bus_truth)].reshape(-1, 4)[:, :2].any(axis=1)


def compute_redundancies(case):
    """Return the share of each sensor's variance that its residual has, with equal sigmas."""
    grid, sensors = case.system.grid, case.system.sensors
    network, offsets = Network(grid, case.is_closed, case.is_energized), get_kind_offsets(grid)
    variables = np.zeros(network.variable_count)
    variables[network.bus_node] = case.bus_truth[:, 0]
    variables[network.bus_node + network.node_count] = np.radians(case.bus_truth[:, 1])
    jacobian = network.linearize(variables)[1].toarray()
    rows = jacobian[get_sensor_rows(grid, sensors, np.arange(len(sensors)))]
    rows[sensors.kind >= SensorKind.P_INJECTION_MW] /= grid.base_mva
    constraints = jacobian[
        np.concatenate([offsets[kind] + np.flatnonzero(grid.buses.is_zero_injection) for kind in (2, 3)])
    ]
    return 1 - (orth(np.vstack([rows, constraints]), 1e-13)[: len(sensors)] ** 2).sum(axis=1)


@pytest.mark.parametrize("name", ["case14", "case30", "case57"])
@pytest.mark.parametrize("seed", range(4))
def test_check_agrees_with_the_dense_jacobian(name, seed):
    system = thin_sensors(create_system(name, 1, has_angles=False), seed, 0.45)
    check, case = check_system(system), create_case(system, noise=0)
    assert check.unobservable_bus_ids == sorted(system.grid.buses.id[find_unobservable_buses(case)])
    count, critical_ids, redundancy = find_undeterminable(case).sum(), set(), compute_redundancies(case)
    for sensor, sensor_id in enumerate(system.sensors.id.astype(str)):
        case.is_present[:] = np.arange(len(case.is_present)) != sensor
        critical_ids |= {sensor_id} if find_undeterminable(case).sum() > count else set()
    # Losses give the Jacobian a rank that no error of a sensor could reveal.
    assert critical_ids <= set(check.critical_sensor_ids)
    assert set(system.sensors.id[redundancy < 1e-5].astype(str)) <= set(check.critical_sensor_ids)
    # In an unobservable part, a flow that follows only from losses checks nothing.
    is_checked = (redundancy > 1e-3) & ~np.isin(system.grid.buses.id[case.home_bus], check.unobservable_bus_ids)
    assert not set(system.sensors.id[is_checked].astype(str)) & set(check.critical_sensor_ids)


def test_node_breaker_grid_with_all_sensors_is_observable():
    check = check_system(create_substations("ring"))
    assert (check.unobservable_bus_ids, check.de_energized_bus_ids) == ([], [])


def run_check(directory, rows):
    (directory / "case.m").write_text(THREE_BUS_CASE)
    (directory / "sensors.csv").write_text(HEADER + rows)
    arguments = [directory / "case.m", "--sensors", directory / "sensors.csv", "--output", directory / "check.json"]
    result = CliRunner().invoke(create_app(), ["model", "check", *map(str, arguments)])
    return result.exit_code, json.loads((directory / "check.json").read_text())


def test_suggested_meter_makes_the_grid_observable(tmp_path):
    rows = "v,gw,voltage_pu,10,,0.01,\np,gw,p_flow_mw,3,from,1,\nq,gw,q_flow_mvar,3,from,1,\n"
    status, check = run_check(tmp_path, rows)
    assert (status, check["unobservable_parts"]) == (0, [[20, 35]])
    best = check["suggested_sensors"][0]
    assert (best["element_id"], best["side"]) == (1, "from")
    rows += "".join(f"{kind},gw,{kind},{best['element_id']},{best['side']},1,\n" for kind in best["kinds"])
    _, check = run_check(tmp_path, rows)
    assert (check["unobservable_bus_ids"], len(check["critical_sensor_ids"])) == ([], 5)


def test_every_invalid_row_is_reported(tmp_path):
    rows = ["v,gw,voltage_pu,10,,0.01,", "a,gw,frequency_hz,10,,1,", "b,gw,voltage_pu,11,,1,", "c,gw,p_flow_mw,1,,1,"]
    rows += ["d,gw,voltage_pu,20,,-1,", "e,gw,voltage_pu,20,,1,99", *["f,gw,voltage_pu,20,,1,"] * 2]
    status, check = run_check(tmp_path, "\n".join(rows))
    assert (status, check["sensor_count"]) == (1, 1)
    assert sorted(message.split("'")[1] for message in check["invalid_rows"]) == list("abcdef")


def test_status_of_an_unknown_switch_is_reported_for_its_element_id(tmp_path):
    _, check = run_check(tmp_path, "v,gw,voltage_pu,10,,0.01,\na,gw,breaker,Q99,,,")
    assert "element_id='Q99'" in check["invalid_rows"][0]


@pytest.mark.parametrize(("element", "is_valid"), [("CREVE COEUR 0", True), ("CREVE COEUR", False)])
def test_point_list_may_name_elements_and_import_warns_of_too_few_sensors(tmp_path, element, is_valid):
    (tmp_path / "sensors.csv").write_text(f"{HEADER}v,gw,voltage_pu,{element},,0.01,\n")
    notes = []
    if is_valid:
        system = import_system(get_case_path("case_ACTIVSg200"), tmp_path / "sensors.csv", None, notes=notes)
        assert system.grid.buses.id[system.sensors.element_index].tolist() == [1]
        assert notes[0].startswith("warning: most of the grid is unobservable")
    else:
        with pytest.raises(InvalidInputError, match="its source ID or unique name"):
            import_system(get_case_path("case_ACTIVSg200"), tmp_path / "sensors.csv", None)
