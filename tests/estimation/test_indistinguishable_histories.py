"""Pairs of histories with the same readings, and what the estimate shows in both.

journal/undecidable-cases.md says which of them are undecidable.
"""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.replay import twins
from benchmarks.replay.pipeline import START_US
from gridtwin.estimation.publication.confirmation import COVERING_SIGMAS
from gridtwin.model.gateways import DELIVERY_ALLOWANCE_US, MAX_LATENESS_US
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance
from gridtwin.simulator.tables import GridChangeKind
from tests.estimation.timeline import FEEDER_ID, INTERVAL_S, LOADS, Timeline, create_ring_system


def assert_readings_fit(timeline, twin):
    """Compare the noise-free readings of the gateways that are online, with their faults."""
    sensors, twin_values = timeline.system.sensors, dict(zip(twin.sensor_ids, twin.true_values, strict=True))
    for index, name in enumerate(timeline.sensor_ids):
        if sensors.gateway_id[sensors.gateway_index[index]].decode() not in timeline.silent_gateways:
            difference = timeline.filters.get(name, float)(timeline.true_values[index]) - twin_values[name]
            assert abs(difference) <= twins.MAX_MISFIT_SIGMAS * np.nan_to_num(sensors.sigma[index]), name


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize(("load_mw", "limit_us"), [(6, DELIVERY_ALLOWANCE_US), (0.3, MAX_LATENESS_US)])
def test_trip_between_gateways_that_have_just_gone_offline_equals_a_stopped_load(
    monkeypatch, area_count, load_mw, limit_us
):
    """E42. The feeder is withheld once its gateways are silent, or late if a meter nearby has stepped."""
    for bus_id in (8, 9):
        monkeypatch.setitem(LOADS, bus_id, (load_mw, 0))
    system = create_ring_system(area_count)
    timeline, twin = Timeline(system), Timeline(system)
    timeline.advance(5)
    timeline.silent_gateways = {"g7", "g8", "g9"}
    timeline.advance(0.2)
    timeline.switch_branch(FEEDER_ID, False)
    for bus_id in (8, 9):
        twin.change_load(bus_id, -load_mw)
    assert_readings_fit(timeline, twin)
    timeline.advance(3)
    wrong = [sample for sample in timeline.samples[52:] if timeline.list_errors(sample.time_s, sample.state)]
    assert 5.2 < wrong[-1].time_s <= 5 + INTERVAL_S + limit_us / 1e6 + 1e-6
    assert [twin.list_errors(sample.time_s, sample.state) for sample in wrong] == [[]] * len(wrong)


def test_one_noisy_reading_of_the_only_voltage_behind_a_transformer_equals_a_moved_tap():
    """E41. The estimate follows the reading with a sigma that covers the alternative, and the next one decides."""
    timeline, error_pu = Timeline(create_ring_system(omitted=("tap", "v7", "v9"))), -0.0126
    twin = Timeline(create_ring_system())
    twin.change_setting("tap", 1)
    timeline.advance(3)
    bus, is_noisy = timeline.find_bus(8), timeline.sensor_ids == "v8"
    true_pu, twin_pu = (history.truths[-1].buses[history.find_bus(8), 0] for history in (timeline, twin))
    timeline.filters["v8"] = lambda _: true_pu + error_pu
    assert_readings_fit(timeline, twin)
    timeline.due_times_s[is_noisy | (timeline.sensor_ids == "p8")] = 0
    timeline.advance(0.1)
    timeline.due_times_s[is_noisy] = timeline.time_s + 1
    timeline.advance(0.8)
    cells = np.array([sample.state.buses[bus, 0] for sample in timeline.samples[-9:]])
    assert (np.abs(cells["value"] - true_pu) <= COVERING_SIGMAS * cells["sigma"]).all()
    assert abs(cells["value"][-1] - twin_pu) <= cells["sigma"][-1]
    del timeline.filters["v8"]
    timeline.advance(0.2)  # Until the next reading.
    assert abs(timeline.advance(0.3).buses[bus, 0]["value"] - true_pu) < abs(error_pu) / 2


def test_opening_that_one_gateway_reports_equals_a_false_status_until_the_next_scan():
    """Q102. Both histories have an unknown position until then, and the right one afterwards."""
    system = create_ring_system(scanned_buses=LOADS)
    timeline, twin = Timeline(system), Timeline(system)
    for history in (timeline, twin):
        history.advance(1)
    timeline.filters["cb7from"] = lambda _: float(Position.OPEN)
    timeline.due_times_s[timeline.sensor_ids == "cb7from"] = 0
    twin.switch_branch(7, False, [0])
    breaker = timeline.find_breaker(7, 0)
    for history in (timeline, twin):
        assert history.advance(8.9).breakers[breaker]["label"] == Label.UNKNOWN
    assert [item.value.tolist() for item in timeline.readings] == [item.value.tolist() for item in twin.readings]
    positions = [history.advance(1).breakers[breaker]["position"] for history in (timeline, twin)]
    assert positions == [Position.CLOSED, Position.OPEN]


async def test_voltage_that_is_inferred_across_a_frozen_gateways_trip_is_right_in_a_twin(monkeypatch):
    """E30. The twin has correct sensors, and the instance's load that the model lacks."""
    instance = create_instance(460680, START_US, InstanceSpace(networks=NETWORKS["held_out"]))
    (load,) = instance.simulation.tables.grid_changes
    assert load["kind"] == GridChangeKind.UNMODELLED_LOAD
    apply_settings = twins.apply_settings

    def create_grid_with_load(*arguments):
        grid = apply_settings(*arguments)
        is_zero_injection = grid.buses.is_zero_injection & (np.arange(len(grid.buses)) != load["element_index"])
        return replace(grid, buses=replace(grid.buses, is_zero_injection=is_zero_injection))

    monkeypatch.setattr(twins, "apply_settings", create_grid_with_load)
    verdict = await twins.judge_instance(instance)
    assert verdict.is_undecidable, verdict
    _, sample = await twins.list_wrong_answers(instance)
    (value,) = twins.list_invented_values(instance.simulation, sample)
    true_pu = instance.simulation.get_truth(sample.as_of_us).buses[value["index"], 0]
    assert abs(value["value"] - true_pu) < 3 * value["sigma"]
