"""Frames whose gateways were fused as their flushes arrived."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.replay.fleet import GatewayFleet
from gridtwin.protocol.overrides import Override, encode_override
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.telemetry import fusion
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable
from tests.telemetry.support import NOW_US, create_payload, create_table, encode_frames, get_sensor, view_table


def test_preparation_changes_no_frame_of_late_and_noisy_traffic_with_steps():
    scenario = load_scenario(Path(__file__).parents[2] / "scenarios" / "smoke.toml")
    impairments = replace(scenario.impairments, fraction=0.5, kinds=("late", "reordered", "noisy"), noise_factor=12.0)
    simulation = Simulation(replace(scenario, impairments=impairments), 1, NOW_US)
    layout, areas = TableLayout(simulation.system), list(range(simulation.system.partition.area_count))
    prepared, plain = (TelemetryTable(layout, areas, 1) for _ in range(2))
    fleet, excluded_count = GatewayFleet(simulation, 0.0, np.random.default_rng(0)), 0
    for as_of_us in range(NOW_US + 1_000_000, NOW_US + 8_000_000, 250_000):
        for now_us in range(as_of_us, as_of_us + 250_000, 50_000):
            for entry in fleet.take_entries(now_us):
                prepared.add_entry(entry)
                plain.add_entry(entry)
            if now_us < as_of_us + 200_000:
                prepared.prepare_frames(areas, as_of_us)
        expected = encode_frames(frames := plain.build_frames(areas, as_of_us))
        assert [encode_frames(prepared.build_frames(areas, as_of_us)) for _ in range(2)] == [expected] * 2
        excluded_count += sum(len(frame.excluded) for frame in frames)
    assert excluded_count > 100


@pytest.mark.parametrize("has_suppression", [False, True])
def test_a_prepared_gateway_is_fused_again_only_after_a_change(monkeypatch, has_suppression):
    table, skipped_counts = create_table([create_payload("gw-far", [("v-far", -0.5, 1.0)], (-1, 0))]), []
    table.prepare_frames([0, 1], NOW_US)
    if has_suppression:
        sensor = get_sensor("v-far")
        table.add_entry(encode_override(Override("suppression", sensor, "ada", "test", NOW_US - 1, NOW_US + 1)))

    def count_skipped(*arguments, fuse_areas=fusion.fuse_areas):
        skipped_counts.append(arguments[-2].sum())
        return fuse_areas(*arguments)

    monkeypatch.setattr(fusion, "fuse_areas", count_skipped)
    assert view_table(table).get_quantity("v-far")["sensor_count"] == (not has_suppression)
    assert skipped_counts == [not has_suppression]


def test_a_quantity_with_sensors_in_two_gateways_gets_the_later_flush():
    table = create_table([create_payload("gw-a", [("p1", -0.5, 10.0)], (-1, 0))])
    table.prepare_frames([0, 1], NOW_US)
    table.add_entry(create_payload("gw-b", [("p5", -0.5, 11.0)], (-1, 0)))
    assert view_table(table).get_quantity("p1")["sensor_count"] == 2
