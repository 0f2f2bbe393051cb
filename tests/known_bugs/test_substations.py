"""Open faults of the topology processor."""

from pathlib import Path

import pytest

from benchmarks.replay.scenario import Replay, parse_options


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T3: false values for over 1 s in substations")
@pytest.mark.parametrize(("seed", "start_s", "end_s"), [(2, 18, 22), (3, 32, 35)], ids=["dead_bay", "false_flows"])
async def test_field_conditions_in_substations_give_no_false_value(tmp_path, seed, start_s, end_s):
    text = (Path(__file__).parents[2] / "scenarios" / "field_small.toml").read_text()
    (path := tmp_path / "field.toml").write_text(text.replace("[grid]\n", '[grid]\nsubstations = "mixed"\n'))
    options = [f"--seed={seed}", "--interval-ms=200", f"--start-s={start_s}", f"--end-s={end_s}"]
    replay = Replay(parse_options([str(path), *options]))
    await replay.run()
    assert replay.findings.violation_counts["P5"] == 0
