"""Labels, flags and sigmas of small grids in which few readings decide each value."""

import numpy as np
import pytest

from gridtwin.estimation.local import estimate_frames
from gridtwin.model.state import Label, ValueFlag
from tests.estimation.support import assert_ties_agree
from tests.estimation.timeline import (
    GENERATORS,
    LOADS,
    Timeline,
    create_chain_system,
    create_ring_system,
    import_tables,
    list_points,
)

VOLTAGE = "voltage_pu", 1, "", 0.002


@pytest.mark.parametrize("area_count", [1, 2])
@pytest.mark.parametrize("silence_s", [0.2, 1.4, 1.8])
def test_the_first_version_with_readings_has_their_sigmas(silence_s, area_count):
    breakers = [name for name in list_points() if name.startswith("cb")]
    timeline = Timeline(create_ring_system(area_count, omitted=breakers))
    timeline.silent_gateways = {f"g{bus}" for bus in LOADS}
    timeline.advance(silence_s)
    timeline.silent_gateways = set()
    first, last = timeline.advance(0.1), timeline.advance(4)
    assert (first.branches["sigma"][:, :4] > 0.5 * last.branches["sigma"][:, :4]).all()


@pytest.mark.parametrize("area_count", [1, 4])
def test_the_only_active_power_meter_is_critical_in_every_version(area_count):
    points = [VOLTAGE, VOLTAGE, ("p_injection_mw", 8, "", 0.4), ("q_injection_mvar", 8, "", 0.4)]
    timeline = Timeline(create_chain_system([(0, 0)] * 7 + [(30, 5)], (0.002, 0.01, 0), points, area_count))
    for step in range(10):
        timeline.change_load(8, 4 * (-1) ** step + 3)
        timeline.advance(1)
    flags = np.array([sample.state.buses["flags"][timeline.find_bus(8), 2] for sample in timeline.samples[2:]])
    assert (flags == ValueFlag.CRITICAL).all()


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize(
    ("load", "kind", "current_sides", "column"),
    [((-50, 15), "q_flow_mvar", ["from"], 0), ((40, -25), "p_flow_mw", ["from", "to"], 1)],
)
def test_a_current_does_not_give_a_flow_the_sign_that_its_loss_leaves_open(load, kind, current_sides, column, is_live):
    points = [VOLTAGE, (kind, 1, "from", 0.4), (kind, 1, "to", 0.4)]
    points += [("current_ka", 1, side, 0.002) for side in current_sides]
    system = create_chain_system([(0, 0), load], (0.04, 0.08, 0.02), points)
    for seed in range(24):
        timeline = Timeline(system, seed)
        state = timeline.advance(2 if is_live else 0.1)
        state = state if is_live else estimate_frames(system, timeline.samples[-1].frames, timeline.as_of_us)
        assert state.branches["label"][0, column] == Label.UNKNOWN, seed


@pytest.mark.parametrize("suffix", ["", "-backup"])
def test_the_outage_of_one_of_two_redundant_gateways_changes_no_label(suffix):
    backups = [name for name, point in list_points().items() if point[0] in (6, 10)]
    timeline = Timeline(create_ring_system(backups=backups))
    before = timeline.advance(2)
    timeline.silent_gateways = {f"g6{suffix}", f"g10{suffix}"}
    timeline.samples.clear()
    timeline.advance(8)
    for state in (sample.state for sample in timeline.samples):
        for name in ("buses", "energized", "branches", "breakers"):
            np.testing.assert_array_equal(getattr(state, name)["label"], getattr(before, name)["label"])
        assert state.branches["sigma"][:, :4].max() < 1


def test_sigmas_cover_a_change_within_the_deadbands_of_many_meters():
    points = [("voltage_pu", bus, "", 0.002) for bus in (1, 2, 3)]
    for kind, unit in (("p", "mw"), ("q", "mvar")):
        points += 4 * [(f"{kind}_injection_{unit}", bus, "", 0.3) for bus in (1, 3)]
        points += 4 * [(f"{kind}_flow_{unit}", branch, side, 0.3) for branch in (1, 2) for side in ("from", "to")]
    timeline = Timeline(create_chain_system([(0, 0), (0, 0), (600, 50)], (0.0005, 0.005, 0), points, deadband=12))
    timeline.advance(1)
    timeline.change_load(3, 11)
    state = timeline.advance(3)
    assert timeline.list_lasting_errors() == []
    assert state.branches["sigma"][0, 0] < 12 / np.sqrt(3)


@pytest.mark.parametrize("offset_hz", [0.0, 0.001, 0.003, 0.02])
@pytest.mark.parametrize("bus_count", [2, 3])
def test_angles_of_different_times_give_right_flows_off_the_nominal_frequency(bus_count, offset_hz):
    points = [
        (kind, bus, "", sigma)
        for kind, sigma in (("angle_deg", 0.02), ("voltage_pu", 0.001))
        for bus in range(1, bus_count + 1)
    ]
    loads = [(0, 0), (40, 8), (30, 5)][:bus_count]
    timeline = Timeline(create_chain_system(loads, (0.002, 0.05, 0), points, scan_period_s=2))
    for index in range(bus_count):
        timeline.filters[f"s{index}"] = lambda angle: angle + 360 * offset_hz * timeline.time_s
        timeline.due_times_s[timeline.sensor_ids == f"s{index}"] = 0.6 * index
    timeline.advance(8)
    timeline.move_areas()
    state = timeline.advance(4)
    assert timeline.list_lasting_errors() == timeline.list_rejected_sensors(state) == []
    assert (state.branches["sigma"][:, 0] < 8).all()


@pytest.mark.parametrize("area_count", [1, 2])
@pytest.mark.parametrize("side", ["from", "to"])
def test_a_measured_tie_between_undetermined_voltages_is_observed(side, area_count):
    points = [VOLTAGE, ("p_flow_mw", 2, side, 0.4), ("q_flow_mvar", 2, side, 0.4)]
    system = create_chain_system([(0, 0), *[(20, 5)] * 3], (0.01, 0.05, 0.02), points, area_count)
    timeline = Timeline(system)
    live = timeline.advance(1)
    for state in (live, timeline.estimate_files()):
        flows = state.branches[timeline.find_branch(2), :4].reshape(2, 2)
        assert (flows["label"][int(side == "to")] == Label.OBSERVED).all()
        assert timeline.list_errors(timeline.time_s, state) == []
        assert_ties_agree(system, state)


def test_a_tiny_loss_at_an_undetermined_voltage_leaves_the_far_flow_unknown():
    points = [VOLTAGE, ("p_flow_mw", 2, "to", 0.0007), ("q_flow_mvar", 2, "to", 0.0007)]
    timeline = Timeline(create_chain_system([(0, 0), (0.1, 0.05), (0.064, 0.04)], (0.0055, 0.004, 0), points))
    labels = timeline.advance(1).branches["label"][timeline.find_branch(2), :4]
    assert labels.tolist() == [Label.UNKNOWN, Label.UNKNOWN, Label.OBSERVED, Label.OBSERVED]


def test_an_undetermined_tie_does_not_cost_the_flows_beside_it():
    loads = dict(enumerate([(0, 0), (25, -3), (23, 19), (29, -6), (34, -6), (22, 20), (27, 15), (10, 12), (0, 0)], 1))
    lines = [(1, 2, 0.01, 0.02, 0.02), (2, 3, 0.01, 0.02, 0.02), (3, 4, 0.005, 0.08, 0), (4, 5, 0.02, 0.08, 0.1)]
    lines += [(4, 6, 0.02, 0.08, 0), (5, 7, 0.01, 0.08, 0.1), (6, 8, 0.01, 0.02, 0), (7, 9, 0.04, 0.05, 0.02)]
    lines += [(1, 3, 0.04, 0.08, 0.1), (5, 9, 0.01, 0.08, 0.02)]
    rows = [f"v{bus},g{bus},voltage_pu,{bus},,0.002,periodic,," for bus in loads]
    for kind in ("p_injection_mw", "q_injection_mvar"):
        rows += [f"{kind[0]}{bus},g{bus},{kind},{bus},,0.4,periodic,," for bus in (1, 3, 5, 8)]
    is_known = []
    for area_count in (1, 2):
        timeline = Timeline(import_tables(loads, GENERATORS[:1], [(*line, 0) for line in lines], rows, area_count))
        timeline.advance(0.1)
        labels = timeline.estimate_files().branches["label"][np.argsort(timeline.system.grid.branches.id), :4]
        is_known.append(labels != Label.UNKNOWN)
    np.testing.assert_array_equal(*is_known)
