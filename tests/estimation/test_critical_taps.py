"""The position of a phase shifter is critical unless readings check its shift."""

import pytest

from gridtwin.model.state import SettingKind, ValueFlag
from tests.estimation.timeline import END_BUSES, GENERATORS, LOADS, Timeline, import_tables, list_points

CHORD_ID = 7


@pytest.mark.parametrize("has_flow_sensors", [False, True])
def test_a_phase_shifter_is_critical_without_a_flow_sensor_in_its_loop(has_flow_sensors):
    rows = [
        f"{name},g{bus},{kind},{element_id},{side},{sigma},periodic,,"
        for name, (bus, kind, element_id, side, sigma) in list_points().items()
        if sigma and (has_flow_sensors or not side)
    ]
    lines = [(*buses, 0.002, 0.05, 0, int(branch_id == CHORD_ID)) for branch_id, buses in END_BUSES.items()]
    rows.append(f"tap,g2,tap_position,{CHORD_ID},,,on_change,,")
    system = import_tables(LOADS, GENERATORS, lines, rows, 1, tap_changer=[(CHORD_ID, -12, 12, 0, 0, 1)])
    settings = Timeline(system).advance(4.1).settings
    flags = settings["flags"][settings["kind"] == SettingKind.TAP_POSITION].item()
    assert flags == (0 if has_flow_sensors else ValueFlag.CRITICAL)
