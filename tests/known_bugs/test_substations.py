"""Open faults of the topology processor."""

from dataclasses import replace
from pathlib import Path

import pytest

from benchmarks.replay.scenario import Replay, parse_options
from gridtwin.model.frame import CrewReport, Evidence
from gridtwin.model.sensors import Position
from gridtwin.telemetry.crew_reports.frames import apply_report
from tests.topology.support import assert_no_false_value, create_substations, find_loaded_coupler, remove_statuses
from tests.topology.test_live import start_workers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T3: false values for over 1 s in substations")
@pytest.mark.parametrize(("seed", "start_s", "end_s"), [(2, 18, 22), (3, 32, 35)], ids=["dead_bay", "false_flows"])
async def test_field_conditions_in_substations_give_no_false_value(tmp_path, seed, start_s, end_s):
    text = (Path(__file__).parents[2] / "scenarios" / "field_small.toml").read_text()
    (path := tmp_path / "field.toml").write_text(text.replace("[grid]\n", '[grid]\nsubstations = "mixed"\n'))
    options = [f"--seed={seed}", "--interval-ms=200", f"--start-s={start_s}", f"--end-s={end_s}"]
    replay = Replay(parse_options([str(path), *options]))
    await replay.run()
    assert replay.findings.violation_counts["P5"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T7: two disconnectors are doubted instead of the report")
def test_coupler_that_is_closed_against_its_crew_report_gives_no_false_value():
    system = create_substations("double_busbar", "case30", 1)
    workers = start_workers(remove_statuses(system, [coupler := find_loaded_coupler(system)]), 1)

    def add_report(case, frames):
        report = CrewReport(0, 1, Position.OPEN, 2**62, case.find_breaker(coupler, 0), Evidence.NONE, [])
        apply_report(frames[0], report, case.as_of_us)
        return [replace(frames[0], reports=[report])]

    workers.run(12, [coupler], edit_frames=add_report)
    assert_no_false_value(*workers.run(24, edit_frames=add_report)[-1])
