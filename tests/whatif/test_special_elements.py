"""External grids, consuming units, storage, capability curves and coupler loops in what-ifs."""

import copy

import pandapower
import pandas as pd
import pytest
from pandapower.control.util.auxiliary import create_q_capability_characteristics_object

from gridtwin.offline import estimate_files
from tests.whatif.cases import run_actions
from tests.whatif.networks import (
    create_network,
    create_parallel_network,
    estimate_network,
    get_final_flow,
    list_trips,
    solve_network,
)
from tests.whatif.test_unit_outputs import run_with_changed_unit

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_reference_bus_with_an_offline_unit_supplies_nothing(tmp_path):
    model = create_network(3, (0, 1), (1, 2), (0, 2))
    pandapower.create_gen(model, 0, 0, max_p_mw=50, in_service=False)
    pandapower.create_gen(model, 1, 80, max_p_mw=150, slack=True)
    pandapower.create_load(model, 2, 80, 10)
    system, state = estimate_network(tmp_path, model)
    system.grid.buses.is_slack[:] = system.grid.buses.id == 0  # As BUS_TYPE=3 in a MATPOWER case.
    assert run_actions(system, state, [("lose_generator", 2)]).lost_mw > 79


def test_a_standby_external_grid_that_is_online_absorbs_power(tmp_path):
    truth = create_network(4, (0, 1), (1, 2), (3, 1))
    truth.line.loc[0, "max_i_ka"], truth.line.loc[2, "in_service"] = 50 / 110 / 3**0.5, False
    pandapower.create_gen(truth, 1, 90, max_p_mw=120)
    pandapower.create_loads(truth, [1, 2], [10, 100])
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_ext_grid(truth, 3)
    model = copy.deepcopy(truth)
    model.ext_grid.loc[0, "in_service"] = False
    estimate_network(tmp_path, model, solve_network(truth))
    paths = [tmp_path / name for name in ("model.json", "sensors.csv", "readings.csv")]
    for path, row in zip(paths[1:], ("g2,gw0,generator_status,2,,", "g2,2027-01-08T12:00:00Z,online"), strict=True):
        path.write_text(f"{path.read_text()}{row}\n")
    estimate = estimate_files(*paths)
    assert list_trips(run_actions(estimate.system, estimate.state, [("lose_branch", 1)])) == [0]


def test_parallel_couplers_without_a_load_have_no_flow(tmp_path):
    truth = create_network(4, (0, 1), (1, 2), (1, 2), (2, 3))
    truth.line.loc[[1, 2], ["r_ohm_per_km", "x_ohm_per_km"]] = [[0, 0.001], [0, 0.004]]
    pandapower.create_ext_grid(truth, 0)
    pandapower.create_load(truth, 3, 200, 10)
    model = copy.deepcopy(truth)
    model.line.loc[[1, 2], "x_ohm_per_km"] = 0.0
    system, state = estimate_network(tmp_path, model, solve_network(truth))
    assert abs(get_final_flow(system, state, run_actions(system, state, [("lose_branch", 3)]), 1)) < 5


def test_a_generator_beside_a_pumping_unit_stays_within_its_capacity(tmp_path):
    model = create_network(3, (0, 2), (1, 2))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_gen(model, 1, 15, max_p_mw=20)
    pandapower.create_gen(model, 2, -60)
    system, state = estimate_network(tmp_path, model)
    result = run_actions(system, state, [("lose_branch", 0)])
    assert (get_final_flow(system, state, result, 1), result.lost_mw) == pytest.approx((20, 40), abs=0.5)
    assert run_actions(system, state, [("lose_branch", 0), ("lose_branch", 1)]).lost_mw == pytest.approx(60, abs=0.1)


@pytest.mark.parametrize("true_mw", [-28.0, 0.0])
def test_load_beside_discharging_storage_counts_as_lost(tmp_path, true_mw):
    model = create_network(2, (0, 1))
    pandapower.create_ext_grid(model, 0)
    pandapower.create_load(model, 1, 30, 5)
    pandapower.create_storage(model, 1, -28, 100)
    result, _ = run_with_changed_unit(tmp_path, model, "storage", ("lose_branch", 0), p_mw=true_mw)
    assert result.lost_mw == pytest.approx(30, abs=0.1)


def test_a_capability_curve_limits_reactive_power(tmp_path):
    model = create_parallel_network(70, 55)
    pandapower.create_gen(
        model,
        1,
        20,
        id_q_capability_characteristic=0,
        reactive_capability_curve=True,
        curve_style="straightLineYValues",
    )
    columns = {"id_q_capability_curve": 0, "p_mw": [0.0, 40.0], "q_min_mvar": -25.0, "q_max_mvar": [30.0, 20.0]}
    model["q_capability_curve_table"] = pd.DataFrame(columns)
    create_q_capability_characteristics_object(model)
    system, _ = estimate_network(tmp_path, model)
    assert system.grid.generators.max_q_mvar.min() == pytest.approx(25)
