"""A neighbouring grid is a source, whatever the model schedules for its tie."""

import pypowsybl
import pytest

from gridtwin.model.assembly import build_system
from gridtwin.model.importers import read_model
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from gridtwin.model.tables import select_rows
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.substations import BayFinder, add_substations
from tests.topology.support import create_switched_case, estimate_offline


@pytest.mark.filterwarnings("ignore")
def test_exporting_tie_that_is_open_only_at_our_end_is_not_de_energized(tmp_path):
    network = pypowsybl.network.create_ieee14()
    line = {"p0": 20.0, "q0": 0.0, "r": 1.0, "x": 10.0, "g": 0.0, "b": 0.0}
    network.create_boundary_lines(id="TIE", voltage_level_id="VL2", bus_id="B2", **line)
    network.save(path := tmp_path / "grid.xiidm", "XIIDM")
    grid = read_model(path).grid
    boundary_id = grid.buses.id[grid.buses.source_id == b"TIE/boundary"]
    sensors = create_sensors(grid, 20 * len(grid.buses), 3, 1)
    is_boundary_sensor = (sensors.kind < SensorKind.P_FLOW_MW) & (grid.buses.id == boundary_id).take(
        sensors.element_index, mode="clip"
    )
    system = build_system(*add_substations(grid, select_rows(sensors, ~is_boundary_sensor), 1, "single_busbar"), 1)
    branches = system.grid.branches
    tie = int((branches.source_id == b"TIE").argmax())
    state = estimate_offline(
        create_switched_case(system, BayFinder(system.grid).list_breakers(int(branches.from_bus_index[tie])))
    )
    assert state.energized["label"][system.grid.buses.id == boundary_id] == Label.UNKNOWN
    assert state.energized["label"][branches.from_bus_index[tie]] == Label.UNKNOWN
