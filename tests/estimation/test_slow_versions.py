"""Gateways that are seconds late, with versions over 1 s apart: one wrong version is a lasting false value."""

from pathlib import Path

import pytest

from benchmarks.replay.scenario import Replay, parse_options

SMALL_SETTINGS = {
    "bus_count = 3_800": "bus_count = 600",
    "sensor_count = 140_000": "sensor_count = 22_000",
    "gateway_count = 600": "gateway_count = 95",
    "area_count = 30": "area_count = 5",
    "readings_per_s = 3_000_000": "readings_per_s = 50_000",
    "flush_interval_ms = 10": "flush_interval_ms = 50",
    "duration_s = 30": "duration_s = 18",
    "duration_s = 20": "duration_s = 12",
    "load_steps_per_s = 8": "load_steps_per_s = 2",
    "breaker_operations_per_s = 4": "breaker_operations_per_s = 1",
    "trip_count = 10": "trip_count = 2",
    "count = 20": "count = 3",
}


@pytest.mark.parametrize(("seed", "end_s"), [(34, 5), (33, 18), (4, 18)])
async def test_late_gateways_and_slow_versions_give_no_false_value(tmp_path, seed, end_s):
    text = (Path(__file__).parents[2] / "scenarios" / "starved_gateways.toml").read_text()
    for setting, replacement in SMALL_SETTINGS.items():
        text = text.replace(setting, replacement)
    (path := tmp_path / "small.toml").write_text(text)
    options = [f"--seed={seed}", f"--end-s={end_s}", "--gateway-speed=0.2", "--interval-ms=1100"]
    replay = Replay(parse_options([str(path), *options]))
    await replay.run()
    assert replay.findings.violation_counts["P5"] == 0, replay.findings.examples
