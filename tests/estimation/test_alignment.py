"""Readings of mixed ages: scanned sensors have not seen an event that the prompt ones have reported."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from benchmarks.replay.instances import run_seed
from benchmarks.replay.pipeline import PipelineOptions
from gridtwin.estimation.alignment.events import EventFit
from gridtwin.estimation.alignment.observations import ROW_DTYPE, STEP_DTYPE, apply_event
from gridtwin.estimation.alignment.sensitivities import Sensitivities, Surroundings
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations.changes import Changes
from gridtwin.estimation.explanations.verdicts import list_steps
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind
from gridtwin.simulator.instances import InstanceSpace
from tests.estimation.support import create_case, create_system, get_coverage, get_errors

EVENT_STEP = 10
SCAN_PERIOD_S = 8.0


@cache
def create_scanned_system(area_count):
    """Two of three gateways scan their analog sensors."""
    system = create_system("case118", area_count, 10, False)
    sensors = system.sensors
    is_scanned = (sensors.gateway_index % 3 > 0) & (sensors.kind < SensorKind.BREAKER)
    return build_system(
        system.grid, replace(sensors, scan_period_s=np.where(is_scanned, SCAN_PERIOD_S, np.nan)), area_count
    )


def replay_event(system, event, edit_case=None, version_count=25):
    """Return each version's case and live state. The event is at 1 s, and the scanned sensors report only at 0 s."""
    estimator, is_scanned, versions = Estimator(system), np.isfinite(system.sensors.scan_period_s), []
    scan = create_case(system)
    for step in range(version_count):
        case = create_case(system, step, time_s=step / 10, **event if step >= EVENT_STEP else {})
        case.value[is_scanned], case.time_us[is_scanned] = scan.value[is_scanned], scan.time_us[is_scanned]
        if edit_case:
            edit_case(case, step)
        frames = case.get_frames()
        for end in event.get("open_ends", ()) if step >= EVENT_STEP else ():
            area, row = case.find_breaker_row(*end)
            frames[area].breakers["change_age_us"][row] = 100_000 * (step - EVENT_STEP)
        versions.append((case, estimate_frames(system, frames, case.as_of_us, estimator, is_live=True)))
        while estimator.advance_deferred_search():
            pass
    return versions


def create_event(system, name):
    """Return the arguments of `create_case` after the event."""
    grid = system.grid
    if name == "trip":
        branch = int(np.argsort(np.abs(create_case(system).branch_truth[:, 0]))[-8])
        return {"open_ends": [(branch, 0), (branch, 1)]}
    if name == "load":
        load_p_mw = np.array(grid.buses.load_p_mw)
        load_p_mw[np.argmax(load_p_mw)] += 150
        return {"load_p_mw": load_p_mw}
    is_in_service = np.array(grid.generators.is_in_service)
    is_in_service[np.argsort(grid.generators.p_mw)[-6]] = False
    return {"is_generator_in_service": is_in_service}


def gather_first_region(estimator):
    region = estimator._regions.get_region(0, 0)
    area_evidence = {source.area: estimator.get_area(source.area).collect_evidence() for source in region.sources}
    return region, region.gather_evidence(area_evidence)


def get_flow_errors_mw(case, state):
    return np.abs(state.branches["value"][:, 0] - case.branch_truth[:, 0])


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("name", ["load", "trip", "generator"])
def test_readings_from_before_an_event_still_give_precise_flows(name, area_count):
    system = create_scanned_system(area_count)
    (before, _), *_, (case, state) = replay_event(system, create_event(system, name))
    change_mw = np.abs(case.branch_truth[:, 0] - before.branch_truth[:, 0]).max()
    assert np.nanmax(get_flow_errors_mw(case, state)) < 0.05 * change_mw
    assert get_errors(case, state).max() < 6
    assert get_coverage(state) > 0.99
    assert len(state.rejections) == 0


@pytest.mark.parametrize("factor", [0.5, 1.7])
def test_steps_that_no_event_can_cause_are_blamed_on_their_gateway(factor):
    system = create_scanned_system(1)
    gateways, kinds = system.sensors.gateway_index, system.sensors.kind
    faulty = np.flatnonzero((gateways == 6) & (kinds == SensorKind.P_FLOW_MW))

    def scale_flows(case, step):
        case.value[faulty] *= factor if step >= EVENT_STEP else 1.0

    case, state = replay_event(system, {}, scale_flows)[-1]
    assert get_errors(case, state).max() < 6
    assert get_coverage(state) > 0.95
    assert set(gateways[state.rejections["sensor_index"]]) == {6}


def test_an_event_that_still_fits_is_not_fitted_again(monkeypatch):
    system, fit_event, times_us = create_scanned_system(1), EventFit._fit_event, []

    def record_fit(fit, *arguments):
        times_us.append(fit._as_of_us)
        return fit_event(fit, *arguments)

    monkeypatch.setattr(EventFit, "_fit_event", record_fit)
    replay_event(system, create_event(system, "load"), version_count=40)
    assert 0 < len(times_us) <= 3


def test_a_reading_from_before_an_opening_counts_again_after_the_reclosing():
    rows, steps = np.zeros(3, ROW_DTYPE), np.zeros(0, STEP_DTYPE)
    rows["has_reading"], rows["noise"] = True, 0.01
    rows["confirmed_us"] = rows["newest_us"] = 1_000_000, 3_000_000, 5_000_000
    effects = np.array([[7.0] * 3, [0.0] * 3, [0.0] * 3])
    apply_event(rows, steps, effects, np.array([4_000_000]), np.ones(1), 2_000_000, 1.0)
    assert rows["shift"].tolist() == [0, 7, 0]


@pytest.mark.parametrize("name", ["case118", "case69", 600])
def test_sensitivities_match_the_power_flow_also_where_the_region_is_open(name):
    system = create_system(name, 6)
    before, estimator = create_case(system, noise=0), Estimator(system)
    before.estimate(estimator)
    region, evidence = gather_first_region(estimator)
    network = Surroundings(estimator._regions, region)
    is_closed, is_live = np.ones(len(network.end_node), np.bool_), np.ones(network.node_count, np.bool_)
    model = Sensitivities(region, network, evidence, is_closed, is_live)
    list(model.compute_responses(evidence))
    load_p_mw = np.array(system.grid.buses.load_p_mw)
    bus = np.argmax(load_p_mw[: system.partition.bus_start[1]])
    step_mw = 0.05 * load_p_mw[bus]
    load_p_mw[bus] += step_mw
    expected = (create_case(system, load_p_mw=load_p_mw).branch_truth - before.branch_truth).reshape(-1, 2)[region.ends]
    ends = model.elements - 2 * region.bus_count
    is_flow = (ends >= 0) & (ends < region.end_count)
    predicted = -step_mw * model.responses[2 * bus].reshape(-1, 2)[is_flow]
    assert np.abs(predicted - expected[ends[is_flow]]).max() < 0.05 * step_mw


@pytest.mark.parametrize(
    "seed", [7126, 7026, 7071, 7035], ids=["stuck_unmeasured_line", "dead_island", "distant_tap", "tap_at_a_scan"]
)
def test_a_wrong_or_incomplete_event_leaves_no_false_value_with_few_sensors(seed):
    faults = (
        "none",
        "trip",
        "generator_trip",
        "tap_step",
        "capacitor_step",
        "island",
        "stuck_both_ends",
        "short_outage",
    )
    space = InstanceSpace(faults, timings=("scan", "mixed"), sensor_densities=(5,))
    result = run_seed(space, PipelineOptions(100.0, keeps_entries=True), seed)
    assert result.exception == ""
    assert result.durations_s["false_value"] <= 1.0


@pytest.mark.parametrize(("gateway_age_us", "is_discounted"), [(0, False), (1_000_000, True)])
def test_a_step_discounts_older_readings_only_if_their_gateway_is_behind(gateway_age_us, is_discounted):
    system = create_system("case118", 6)
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    region, evidence = gather_first_region(estimator)
    readings, has_reading = evidence.readings, np.isfinite(evidence.readings["variance"])
    readings["age_us"], readings["confirmed_age_us"] = 1_500_000, gateway_age_us + 340_000
    has_stepped = has_reading & (region.hop_counts[0, region.element_bus] <= 1)[:, None]
    readings["step_size"][has_stepped] = readings["open_step_size"][has_stepped] = 0.5
    readings["step_age_us"], readings["step_window_us"] = 100_000, 1_000_000
    changes = Changes(region, evidence, has_reading, np.ones(len(evidence.ends), np.bool_))
    assert changes.get_variances(0).any() == is_discounted
    assert changes.get_variances(1).any()


def test_the_interval_of_a_step_does_not_shrink_as_it_ages():
    """A fitted event whose time left the interval would no longer explain the step, and be fitted again."""
    tables = Estimator(create_scanned_system(1)).get_area(0).tables
    tables.steps["start_us"][0], tables.steps["end_us"][0] = 100_000_000, 110_000_000
    for as_of_us in (111_000_000, 122_000_000):
        (step,) = list_steps(tables, as_of_us)
        assert (as_of_us - step["start_age_us"], as_of_us - step["end_age_us"]) == (100_000_000, 110_000_000)


def test_a_reported_setting_is_aligned_in_a_region_that_is_smaller_than_the_grid():
    space = InstanceSpace(
        ("generator_trip_reported",), networks=("case118",), timings=("scan",), area_counts=(6,), sensor_densities=(5,)
    )
    result = run_seed(space, PipelineOptions(100.0, keeps_entries=True), 0)
    assert result.exception == ""
    assert result.durations_s["false_value"] <= 1.0
