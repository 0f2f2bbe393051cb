"""A rating that the model gives as a current limits the current, in versions and in what-ifs."""

import numpy as np
import pandapower
import pytest

from gridtwin.model.state import Label
from gridtwin.model.storage import load_system, save_system
from tests.whatif.cases import run_actions
from tests.whatif.networks import create_network, estimate_network, list_trips, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")


def create_loaded_network(voltage_pu):
    net = create_network(6, (0, 1), (0, 1), (1, 2), (2, 3), (3, 4), (4, 5), rating_mva=100)
    pandapower.create_ext_grid(net, 0, voltage_pu)
    pandapower.create_loads(net, [1, 5], [78, 20], [0, 5])
    return net


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("voltage_pu", [0.93, 1.08])
def test_published_loading_is_that_of_pandapower(tmp_path, voltage_pu, area_count):
    net = create_loaded_network(voltage_pu)
    system, state = estimate_network(tmp_path, net, area_count=area_count)
    loadings = state.branches[np.argsort(system.grid.branches.id), 4]
    np.testing.assert_allclose(loadings["value"], solve_network(net).res_line.loading_percent, atol=0.01)
    assert (loadings["label"] == Label.INFERRED).all()
    assert ((loadings["sigma"] > 0) & (loadings["sigma"] < 0.5)).all()
    save_system(system, tmp_path / "system")
    assert (load_system(tmp_path / "system").grid.branches.rating_voltage_pu == 1).all()


def test_open_line_has_no_loading(tmp_path):
    net = create_loaded_network(0.93)
    system, state = estimate_network(tmp_path, net, solve_network(net, [3]), area_count=3)
    assert state.branches["value"][system.grid.branches.id >= 3, 4].tolist() == [0, 0, 0]


@pytest.mark.parametrize("mode", ["ac", "dc"])
@pytest.mark.parametrize(("voltage_pu", "rating_mva", "expected_trips"), [(0.93, 101, [1]), (1.08, 96, [])])
def test_relay_acts_on_the_current(tmp_path, voltage_pu, rating_mva, expected_trips, mode):
    net = create_loaded_network(voltage_pu)
    net.line["max_i_ka"] *= rating_mva / 100
    result = run_actions(*estimate_network(tmp_path, net), [("lose_branch", 0)], mode)
    assert list_trips(result) == expected_trips
    if not expected_trips:
        loading_percent = next(item.loading_percent for item in result.flow_changes if item.branch_id == 1)
        assert loading_percent == pytest.approx(solve_network(net, [0]).res_line.loading_percent[1], abs=1)
