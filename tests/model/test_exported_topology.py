"""pandapower's power flow on the MATPOWER export of an estimate gives that estimate."""

import copy

import numpy as np
import pandapower
import pytest
from pandapower.converter.pypower import from_ppc

from gridtwin.model.export import export_state
from gridtwin.model.importers.matlab import parse_case_file
from tests.whatif.networks import create_network, estimate_network, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


def solve_export(system, state):
    """Return the case's members, and its voltage magnitudes in the order of the bus IDs."""
    members = parse_case_file(export_state(system, state, None, 1, 0, "matpower").decode()).members
    case = {name: members[name] for name in ("bus", "gen", "branch")} | {"baseMVA": members["baseMVA"].item()}
    return members, solve_network(from_ppc(case)).res_bus.vm_pu.to_numpy()


@pytest.mark.parametrize("omitted_sensors", [("cb1from", "cb1to"), ("cb1to",)])
@pytest.mark.parametrize("is_closed", [False, True])
def test_end_without_a_sensor_has_the_estimated_status(tmp_path, is_closed, omitted_sensors):
    truth = create_network(3, (1, 2), (1, 2), (0, 1))
    pandapower.create_ext_grid(truth, 0, 1.02)
    pandapower.create_load(truth, 2, 80, 10)
    model = copy.deepcopy(truth)
    model.line.loc[1, "in_service"] = not is_closed
    truth = solve_network(truth, [] if is_closed else [1])
    members, voltage_pu = solve_export(*estimate_network(tmp_path, model, truth, omitted_sensors, area_count=2))
    assert members["branch"][:, 10].tolist() == [1, is_closed, 1]
    np.testing.assert_allclose(voltage_pu, truth.res_bus.vm_pu, atol=1e-4)


def test_island_has_a_reference_bus(tmp_path):
    model = create_network(4, (0, 1), (1, 2), (2, 3))
    pandapower.create_ext_grid(model, 0, 1.02)
    pandapower.create_loads(model, [1, 2], [20, 30], [5, 5])
    pandapower.create_gen(model, 3, 30, 1.01)
    truth = copy.deepcopy(model)
    truth.gen["slack"] = True
    truth = solve_network(truth, [1])
    members, voltage_pu = solve_export(*estimate_network(tmp_path, model, truth))
    assert members["bus"][:, 1].tolist() == [3, 1, 1, 3]
    np.testing.assert_allclose(voltage_pu, truth.res_bus.vm_pu, atol=1e-4)
