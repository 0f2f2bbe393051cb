"""Field conditions in substations, marked where the code fails them."""

from pathlib import Path

import pytest

from benchmarks.replay.scenario import Replay, parse_options

FROZEN_GATEWAYS = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="E29: the workers start after a line has tripped between two frozen gateways",
)


@pytest.mark.parametrize(
    ("seed", "start_s", "end_s"),
    [pytest.param(2, 18, 22, id="dead_bay"), pytest.param(3, 32, 35, id="frozen_gateways", marks=FROZEN_GATEWAYS)],
)
async def test_field_conditions_in_substations_give_no_false_value(tmp_path, seed, start_s, end_s):
    text = (Path(__file__).parents[2] / "scenarios" / "field_small.toml").read_text()
    (path := tmp_path / "field.toml").write_text(text.replace("[grid]\n", '[grid]\nsubstations = "mixed"\n'))
    options = [f"--seed={seed}", "--interval-ms=200", f"--start-s={start_s}", f"--end-s={end_s}"]
    replay = Replay(parse_options([str(path), *options]))
    await replay.run()
    assert replay.findings.violation_counts["P5"] == 0
