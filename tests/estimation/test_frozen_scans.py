"""Lines trip behind frozen gateways whose analog sensors are scanned every 9 to 10 s."""

import pytest

from benchmarks.replay.scenario import Replay, parse_options

SCENARIO = """
format_version = 1
description = "Lines trip behind frozen gateways, which scan their analog sensors every 9 to 10 s."
warmup_s = 22
duration_s = 24

[grid]
bus_count = 240
sensor_count = 8_800
gateway_count = 38
area_count = 2
noise = "of_value"

[traffic]
readings_per_s = 6_000

[timing]
scan_fraction = 1.0
scan_period_s = [9, 10]

[events]
load_steps_per_s = 0
breaker_operations_per_s = 0

[[grid_events]]
kind = "trip"
count = 3
start_s = 4
spread_s = 6
duration_s = 18
telemetry = "frozen"
"""


async def replay_frozen_trips(directory, seed):
    (path := directory / "frozen.toml").write_text(SCENARIO)
    replay = Replay(parse_options([str(path), f"--seed={seed}", "--interval-ms=200", "--start-s=4", "--end-s=22"]))
    await replay.run()
    return replay.findings


@pytest.mark.parametrize("seed", [8, 10])
async def test_a_step_from_before_the_freeze_does_not_clear_the_gateway(tmp_path, seed):
    findings = await replay_frozen_trips(tmp_path, seed)
    assert findings.violation_counts["P5"] == 0, findings.examples
