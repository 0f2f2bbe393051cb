"""The base case of N-1 from a model is the power flow that the model's format defines."""

import pandapower
import pytest

from gridtwin.contingency.security.base_cases import prepare_model
from gridtwin.model.importers import read_model


@pytest.mark.parametrize("has_reactive_limits", [True, False])
@pytest.mark.parametrize("angles_deg", [[0], [0, -1]])
def test_external_grids_take_the_whole_imbalance_at_their_angles(tmp_path, angles_deg, has_reactive_limits):
    network = pandapower.create_empty_network()
    buses = pandapower.create_buses(network, 4, 110)
    for bus in buses[:3]:
        pandapower.create_line_from_parameters(network, bus, buses[3], 20, 0.1, 0.4, 0, 1)
    for bus, angle_deg in enumerate(angles_deg):
        pandapower.create_ext_grid(network, bus, va_degree=angle_deg)
    pandapower.create_gen(network, buses[2], 20, min_p_mw=0, max_p_mw=4000)
    pandapower.create_load(network, buses[3], 150, 10)
    pandapower.to_json(network, str(tmp_path / "net.json"))
    pandapower.runpp(network, numba=False)
    base = prepare_model(read_model(tmp_path / "net.json").grid, None, has_reactive_limits).analysis.base
    assert base.flow_mva[0].real == pytest.approx(network.res_line["p_from_mw"].to_numpy(), abs=0.01)
