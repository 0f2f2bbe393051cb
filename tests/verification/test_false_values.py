"""False values, wrong breakers and wrong energization are found on every version, and exempt only if undetectable."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import FIRST_BRANCH_KIND, Position, Readings, SensorKind
from gridtwin.model.state import Label, create_unknown_state
from gridtwin.verification import records
from gridtwin.verification.exemptions import measure_non_exempt_durations
from gridtwin.verification.false_values import ErrorFinder, ErrorMonitor, check_past_state
from gridtwin.verification.field import get_true_quantities, list_cells
from gridtwin.verification.network import get_sensor_rows
from gridtwin.verification.summary import Findings

INTERVAL_US = 100_000


class StaticField:
    """A grid that changes once, at `step_us`. Every sensor reads exactly, unless a test changes or removes it."""

    def __init__(self, simulation):
        self.system, self.measurement_start_us, self.step_us = simulation.system, 0, 20_000_000
        self.flow_times_us, self.truth = np.array([0, self.step_us]), simulation.get_truth(simulation.start_time_us)
        self.later_truth, sensors = copy.deepcopy(self.truth), self.system.sensors
        is_status = sensors.kind == SensorKind.BREAKER
        self.value = np.zeros(len(sensors))
        rows = get_sensor_rows(self.system.grid, sensors, np.flatnonzero(~is_status))
        self.value[~is_status] = get_true_quantities(self.system.grid, self.truth)[rows]
        self.value[is_status] = self.truth.breaker_positions[self.system.sensor_target_index[is_status]]
        self.is_present, self.is_corrupt = np.isfinite(self.value), np.zeros(len(sensors), bool)

        ends = get_end_buses(self.system.grid)
        is_leaf = np.bincount(ends.ravel()) == 1
        is_leaf[self.system.grid.generators.bus_index] = False
        is_leaf &= (self.truth.buses[:, 2] < -1) & np.isin(np.arange(len(is_leaf)), self._list_metered_buses())
        self.breaker = np.flatnonzero(is_leaf[ends[self.system.breakers.branch_index]].any(axis=1))[0]
        self.branch = self.system.breakers.branch_index[self.breaker]
        self.leaf, self.parent = sorted(ends[self.branch], key=lambda bus: not is_leaf[bus])

    def _list_metered_buses(self):
        return self.system.sensors.element_index[self.system.sensors.kind == SensorKind.P_INJECTION_MW]

    def get_true_cells(self, time_us, cells):
        truth = self.get_truth(time_us)
        return list_cells(truth.buses, truth.branches)[cells]

    def get_truth(self, time_us):
        return self.truth if time_us < self.step_us else self.later_truth

    def get_delivered_readings(self, as_of_us, delivered_by_us, gateways=None):
        index = np.flatnonzero(self.is_present).astype(np.int32)
        readings = Readings(index, np.full(len(index), as_of_us), self.value[index], np.zeros(len(index), np.uint8))
        return readings, self.is_corrupt[index], np.zeros(len(index), bool)

    def find_sensors(self, kind, element):
        return (self.system.sensors.kind == kind) & (self.system.sensors.element_index == element)

    def remove_readings_of_leaf(self):
        """Afterwards nothing measures the leaf's voltage or powers."""
        sensors = self.system.sensors
        is_on_bus = sensors.kind < FIRST_BRANCH_KIND
        self.is_present &= ~(is_on_bus & np.isin(sensors.element_index, [self.leaf, self.parent]))
        self.is_present &= is_on_bus | (sensors.element_index != self.branch) | (sensors.kind == SensorKind.BREAKER)

    def corrupt(self, is_selected, value):
        self.value[is_selected], self.is_corrupt[is_selected], self.is_present[is_selected] = value, True, True

    def create_state(self):
        state = create_unknown_state(len(self.truth.buses), len(self.truth.branches), len(self.system.breakers))
        for table, value in ((state.buses, self.truth.buses), (state.branches, self.truth.branches)):
            table["value"], table["sigma"], table["label"] = value, 0.001, Label.INFERRED
        state.energized["value"], state.energized["label"] = self.truth.is_energized, Label.INFERRED
        state.breakers["position"], state.breakers["label"] = self.truth.breaker_positions, Label.OBSERVED
        return state


@pytest.fixture
def field(simulation):
    return StaticField(simulation)


def check_display(field, state, duration_s, start_us=INTERVAL_US):
    """Show `state` for `duration_s`, and then the true one."""
    monitor, findings, count = ErrorMonitor(field), Findings(), round(duration_s * 1e6 / INTERVAL_US)
    for index, shown in enumerate([state] * count + [field.create_state()]):
        monitor.add_version(shown, start_us + index * INTERVAL_US, start_us + index * INTERVAL_US)
    monitor.finish(findings)
    return findings


def shift_injection(field, change_mw, sigma_mw=0.001):
    state = field.create_state()
    state.buses["value"][field.leaf, 2] += change_mw
    state.buses["sigma"][field.leaf, 2] = sigma_mw
    return state


@pytest.mark.parametrize(("duration_s", "violation_count"), [(1.0, 0), (1.1, 1)])
def test_false_value_may_last_one_second(field, duration_s, violation_count):
    findings = check_display(field, shift_injection(field, 50.0), duration_s)
    assert findings.maxima["false_value_max_s"] == pytest.approx(duration_s)
    assert findings.sums["false_value_count"] == round(10 * duration_s)
    assert findings.violation_counts == {"P5": violation_count}


@pytest.mark.parametrize(("change_mw", "sigma_mw", "count"), [(4.9, 0.001, 0), (50.0, 8.4, 0), (50.0, 8.3, 1)])
def test_false_value_exceeds_six_sigmas_and_five_mw(field, change_mw, sigma_mw, count):
    assert check_display(field, shift_injection(field, change_mw, sigma_mw), 0.1).sums["false_value_count"] == count


@pytest.mark.parametrize(
    ("change_mw", "age_s", "count"), [(0.0, 4.9, 0), (0.0, 5.1, 1), (50.0, 1.0, 1), (100.0, 1.0, 0)]
)
def test_only_the_true_values_of_the_last_five_seconds_count(field, change_mw, age_s, count):
    field.later_truth.buses[field.leaf, 2] += 100.0
    field.is_present[:] = False
    findings, time_us = Findings(), field.step_us + round(age_s * 1e6)
    check_past_state(field, shift_injection(field, change_mw), time_us, time_us, findings)
    assert findings.violation_counts == {"P5": count}


@pytest.mark.parametrize(("evidence", "is_exempt"), [("critical", True), ("contradicted", False), ("none", False)])
def test_false_value_is_exempt_only_if_determined_and_uncontradicted(field, evidence, is_exempt):
    if evidence != "contradicted":
        field.remove_readings_of_leaf()
        field.is_present |= field.find_sensors(SensorKind.Q_INJECTION_MVAR, field.leaf)
    if evidence != "none":
        field.corrupt(field.find_sensors(SensorKind.P_INJECTION_MW, field.leaf), field.truth.buses[field.leaf, 2] - 20)
    # Without the leaf's flow, the parent's injection would follow from it too.
    field.system = replace(
        field.system,
        grid=replace(
            field.system.grid,
            buses=replace(
                field.system.grid.buses,
                is_zero_injection=field.system.grid.buses.is_zero_injection
                & (np.arange(len(field.truth.buses)) != field.parent),
            ),
        ),
    )
    findings = check_display(field, shift_injection(field, -20.0), 1.5)
    assert findings.sums["exempt_false_value_count"] == 15 * is_exempt
    assert findings.violation_counts == {"P5": int(not is_exempt)}


@pytest.mark.parametrize(
    ("is_status_wrong", "has_readings", "is_exempt"), [(True, False, True), (True, True, False), (False, False, False)]
)
def test_false_outage_is_exempt_only_behind_an_uncontradicted_status(field, is_status_wrong, has_readings, is_exempt):
    if not has_readings:
        field.is_present &= field.system.sensors.kind == SensorKind.BREAKER
    if is_status_wrong:
        is_status = field.system.sensors.kind == SensorKind.BREAKER
        field.corrupt(is_status & (field.system.sensor_target_index == field.breaker), Position.OPEN)
    state = field.create_state()
    state.breakers["position"][field.breaker], state.energized["value"][field.leaf] = Position.OPEN, 0
    findings = check_display(field, state, 5.1)
    for name in ("wrong_breaker_max_s", "wrong_energization_max_s"):
        assert findings.maxima[name] == pytest.approx(0 if is_exempt else 5.1)
    assert findings.violation_counts == {"P5": 0 if is_exempt else 2}

    past = Findings()
    check_past_state(field, state, INTERVAL_US, INTERVAL_US, past)
    assert past.violation_counts == findings.violation_counts
    periods = np.array([(field.breaker, 0, 8_000_000)], records.WRONG_BREAKER_DTYPE)
    assert measure_non_exempt_durations(field, periods) == (0 if is_exempt else 8_000_000)


@pytest.mark.parametrize(
    ("evidence", "is_exempt"),
    [("stuck", True), ("missing", False), ("open", False), ("measured", False), ("induced", False)],
)
def test_dead_bus_shown_live_is_exempt_only_behind_uncontradicted_closed_statuses(field, evidence, is_exempt):
    state, sensors, breakers = field.create_state(), field.system.sensors, field.system.breakers
    state.buses["value"][field.leaf] = state.branches["value"][field.branch] = np.nan
    own_breakers = np.flatnonzero(breakers.branch_index == field.branch)
    is_status = (sensors.kind == SensorKind.BREAKER) & np.isin(field.system.sensor_target_index, own_breakers)
    field.truth = copy.deepcopy(field.truth)
    field.truth.is_closed[field.branch], field.truth.island_index[field.leaf] = False, -1
    field.truth.breaker_positions[own_breakers] = Position.OPEN
    if evidence == "measured":
        field.value[field.find_sensors(SensorKind.VOLTAGE_PU, field.leaf)] = 0.0
    else:
        field.remove_readings_of_leaf()
    if evidence == "induced":
        field.corrupt(field.find_sensors(SensorKind.VOLTAGE_PU, field.leaf), 0.3)
    field.corrupt(is_status, Position.OPEN if evidence == "open" else Position.CLOSED)
    field.is_present[is_status] = evidence != "missing"
    findings = check_display(field, state, 5.1)
    assert findings.maxima["wrong_energization_max_s"] == pytest.approx(0 if is_exempt else 5.1)


def test_a_false_value_loads_only_the_truth_of_its_as_of_time(field, monkeypatch):
    field.flow_times_us, times_us = np.arange(0, 10_000_000, 20_000), []
    cells = list_cells(field.truth.buses, field.truth.branches)
    monkeypatch.setattr(field, "get_true_cells", lambda time_us, indices: cells[indices])
    monkeypatch.setattr(field, "get_truth", lambda time_us: times_us.append(time_us) or field.truth)
    assert len(ErrorFinder(field).find_errors(shift_injection(field, 50.0), 8_000_000, 8_000_000).values) == 1
    assert times_us == [8_000_000]


def test_the_cells_of_a_simulation_equal_its_truth(simulation):
    for time_us in simulation.flow_times_us[[0, -1]].tolist():
        truth = simulation.get_truth(time_us)
        expected = list_cells(truth.buses, truth.branches)
        cells = np.setdiff1d(np.arange(len(expected)), 4 * np.arange(len(truth.buses)) + SensorKind.ANGLE_DEG)
        np.testing.assert_array_equal(simulation.get_true_cells(time_us, cells), expected[cells])
