"""A flow between two busbars shows that some open switch is closed, but not which. See journal/switch-statuses.md."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.model.frame import CrewReport, Evidence
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason
from gridtwin.telemetry.crew_reports.frames import apply_report
from tests.topology.support import create_substations, find_loaded_coupler, get_position, remove_statuses
from tests.topology.test_live import assert_settles, start_workers


@pytest.mark.parametrize("has_manual_disconnectors", [False, True])
def test_coupler_that_is_closed_against_its_crew_report_is_contradicted(has_manual_disconnectors):
    system = create_substations("double_busbar", "case30", 1)
    coupler, end_buses = find_loaded_coupler(system), get_end_buses(system.grid)
    bay = np.flatnonzero(np.isin(end_buses, end_buses[coupler]).any(axis=1)).tolist()
    switches = bay if has_manual_disconnectors else [coupler]
    workers = start_workers(remove_statuses(system, switches), 1)

    def add_reports(case, frames):
        rows = [case.find_breaker(switch, 0) for switch in switches]
        reports = [CrewReport(0, 1, Position.OPEN, 2**62, row, Evidence.NONE, []) for row in rows]
        for report in reports:
            apply_report(frames[0], report, case.as_of_us)
        return [replace(frames[0], reports=reports)]

    def list_reasons(result):
        return {get_position(*result, switch)["reason"] for switch in switches}

    assert list_reasons(workers.run(12, switches, edit_frames=add_reports)[-1]) == {Reason.OVERRIDE}
    assert_settles(results := workers.run(12, edit_frames=add_reports), is_complete=False)
    assert list_reasons(results[-1]) == {Reason.CONTRADICTED}
    assert (results[-1][1].branches["label"][bay, :4] == Label.UNKNOWN).all()
    assert_settles(results := workers.run(24, switches, edit_frames=add_reports), is_complete=False)
    assert list_reasons(results[-1]) == {Reason.OVERRIDE}
