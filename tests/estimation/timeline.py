"""A small grid that is switched over time, its telemetry, and the live versions that follow from it."""

import tempfile
from dataclasses import astuple, dataclass
from pathlib import Path

import numpy as np

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.history.estimator import PastEstimate, Version, split_state
from gridtwin.model.grid import get_end_buses
from gridtwin.model.importers.system import import_system
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import IS_DISCRETE, Position, Readings, SensorKind
from gridtwin.model.settings import apply_settings, create_unknown_settings
from gridtwin.model.state import Label, State
from gridtwin.offline import estimate_readings
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable
from tests.estimation.support import AS_OF_US

INTERVAL_S = 0.1
REPORT_PERIOD_S = 0.5
LOADS = {1: (0, 0), 2: (45, 9), 3: (25, 7), 4: (0, 0), 5: (55, 14), 6: (30, 8), 7: (0, 0), 8: (16, 6), 9: (20, 3)}
LOADS |= {10: (28, 5)}
RING = [(1, 2), (2, 3), (3, 4), (4, 5), (5, 6), (6, 1), (2, 5)]
END_BUSES = dict(enumerate([*RING, (3, 7), (7, 8), (8, 9), (6, 10)], 1))
"""By branch ID: a ring with a chord, a transformer with a feeder behind it, and a spur."""
TRANSFORMER_ID, FEEDER_ID, SPUR_ID = 8, 9, 11
GENERATORS = [(1, 160, 0, 900, -900, 1.03, 100, 1, 600, 0), (4, 65, 0, 900, -900, 1.02, 100, 1, 90, 25)]
SETTING_POINTS = {
    "tap": (3, "tap_position", TRANSFORMER_ID),
    "capacitor": (8, "shunt_step", 1),
    "generator": (4, "generator_status", 2),
}
"""The bus, the kind and the element ID of each."""


def import_tables(loads, generators, lines, sensor_rows, area_count, **other_tables):
    """`lines` are (from bus, to bus, r, x, b, ratio). The first of `generators`, a MATPOWER table, is the slack's."""
    bus_types = {row[0]: 2 for row in generators} | {generators[0][0]: 3}
    tables = {
        "bus": [(bus, bus_types.get(bus, 1), *load, 0, 0, 1, 1, 0, 110, 1, 1.1, 0.9) for bus, load in loads.items()],
        "gen": generators,
        "branch": [(*line[:5], 250, 0, 0, line[5], 0, 1, -360, 360) for line in lines],
    }
    model = ["function mpc = grid", "mpc.version = '2';", "mpc.baseMVA = 100;"]
    for name, rows in (tables | other_tables).items():
        model.append(f"mpc.{name} = [{';'.join(' '.join(map(str, row)) for row in rows)}];")
    header = "sensor_id,gateway_id,kind,element_id,side,sigma,reporting,scan_period_s,deadband"
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory) / "grid.m", Path(directory) / "sensors.csv"
        paths[0].write_text("\n".join(model))
        paths[1].write_text("\n".join([header, *sensor_rows]))
        return import_system(*paths, area_count)


def create_chain_system(loads, line, points, area_count=1, deadband="", scan_period_s=""):
    """Return buses 1, 2, ... with `loads`, in a chain of equal lines (r, x, b) that bus 1 supplies.

    `points` are (kind, element ID, side, sigma). With a `deadband`, the power sensors report on change.
    """
    rows = []
    for index, (kind, element_id, side, sigma) in enumerate(points):
        timing = f"on_change,,{deadband}" if deadband and kind[0] in "pq" else f"periodic,{scan_period_s},"
        rows.append(f"s{index},g{element_id + (side == 'to')},{kind},{element_id},{side},{sigma},{timing}")
    lines = [(bus, bus + 1, *line, 0) for bus in range(1, len(loads))]
    return import_tables(dict(enumerate(loads, 1)), GENERATORS[:1], lines, rows, area_count)


def list_points():
    """Return the bus, kind, element ID, side and sigma of every possible sensor, by its ID."""
    points = {name: (*point, "", "") for name, point in SETTING_POINTS.items()}
    for bus in LOADS:
        points[f"v{bus}"] = bus, "voltage_pu", bus, "", 0.002
        if bus != 7:
            points[f"p{bus}"] = bus, "p_injection_mw", bus, "", 0.4
            points[f"q{bus}"] = bus, "q_injection_mvar", bus, "", 0.4
    for branch, buses in END_BUSES.items():
        for bus, side in zip(buses, ("from", "to"), strict=True):
            points[f"p{branch}{side}"] = bus, "p_flow_mw", branch, side, 0.4
            points[f"q{branch}{side}"] = bus, "q_flow_mvar", branch, side, 0.4
            points[f"cb{branch}{side}"] = bus, "breaker", branch, side, ""
    return points


def list_flow_sensors(*branch_ids):
    return [f"{part}{branch}{side}" for branch in branch_ids for part in "pq" for side in ("from", "to")]


def create_ring_system(
    area_count=1,
    *,
    scanned_buses=(),
    scan_period_s=10,
    omitted=(),
    charging_pu=0.02,
    backups=(),
    status_period_s=None,
    substation=(),
):
    """Each bus has a gateway. The analog sensors of `scanned_buses` never report by exception.

    The sensors in `backups` have a duplicate on a second gateway of their bus. With a `status_period_s`, breakers and
    settings are scanned too. The buses in `substation` share the gateway of the first.
    """
    rows = []
    for name, (bus, kind, element_id, side, sigma) in list_points().items():
        status_timing = f"periodic,{status_period_s}" if status_period_s else "on_change,"
        timing = f"periodic,{scan_period_s if bus in scanned_buses else ''}" if sigma else status_timing
        gateway = substation[0] if bus in substation else bus
        for suffix in ("", "-backup")[: (name not in omitted) + (name in backups)]:
            rows.append(f"{name}{suffix},g{gateway}{suffix},{kind},{element_id},{side},{sigma},{timing},")
    parameters = {TRANSFORMER_ID: (0.003, 0.11, 0, 1), FEEDER_ID: (0.015, 0.04, 0, 0), 10: (0.015, 0.04, 0, 0)}
    lines = [(*buses, *parameters.get(branch, (0.008, 0.045, charging_pu, 0))) for branch, buses in END_BUSES.items()]
    settings = {"tap_changer": [(TRANSFORMER_ID, -12, 12, 0, 0.0125, 0)], "switched_shunt": [(1, 8, 3, 0, 10)]}
    return import_tables(LOADS, GENERATORS, lines, rows, area_count, **settings)


@dataclass(frozen=True)
class Truth:
    time_s: float
    is_closed: np.ndarray
    is_energized: np.ndarray
    buses: np.ndarray
    branches: np.ndarray
    settings: np.ndarray


@dataclass(frozen=True)
class Sample:
    time_s: float
    state: State
    frames: list
    checkpoints: list


class Timeline:
    """`filters` maps a sensor ID to a function of its value. The gateways in `silent_gateways` send nothing."""

    def __init__(self, system, seed=0, distribute_slack=True):
        self._distribute_slack = distribute_slack
        self.system, self.estimator, self.time_s = system, Estimator(system), 0.0
        self.filters, self.silent_gateways, self.has_zero_clamp = {}, set(), False
        self.samples, self.truths, self.readings = [], [], []
        self.sensor_ids = system.sensors.id.astype(str)
        self._random = np.random.default_rng(seed)
        self.restart_telemetry()
        self._is_closed = np.ones((len(system.grid.branches), 2), np.bool_)
        self._is_setting = system.sensors.kind > SensorKind.BREAKER
        self._settings = create_unknown_settings(system, system.sensor_target_index[self._is_setting])
        self._settings["value"] = system.sensors.kind[self._is_setting] == SensorKind.GENERATOR_STATUS
        self.load_p_mw = np.array(system.grid.buses.load_p_mw)
        self.due_times_s = np.zeros(len(system.sensors))
        self.true_values = np.zeros(len(system.sensors))
        self._update_truth()

    @property
    def as_of_us(self):
        return AS_OF_US + round(self.time_s * 1e6)

    def find_bus(self, bus_id):
        return int(np.flatnonzero(self.system.grid.buses.id == bus_id)[0])

    def find_branch(self, branch_id):
        return int(np.flatnonzero(self.system.grid.branches.id == branch_id)[0])

    def find_breaker(self, branch_id, side):
        breakers = self.system.breakers
        return int(np.flatnonzero((breakers.branch_index == self.find_branch(branch_id)) & (breakers.side == side))[0])

    def switch_branch(self, branch_id, is_closed, sides=(0, 1)):
        self._is_closed[self.find_branch(branch_id), list(sides)] = is_closed
        self._update_truth()

    def change_setting(self, name, value):
        self._settings["value"][self.sensor_ids[self._is_setting] == name] = value
        self._update_truth()

    def change_load(self, bus_id, change_mw):
        self.load_p_mw[self.find_bus(bus_id)] += change_mw
        self._update_truth()

    def freeze_sensors(self, *sensor_ids):
        for sensor_id in sensor_ids:
            value = self.true_values[self.sensor_ids == sensor_id].item()
            self.filters[sensor_id] = lambda _, value=value: value

    def scan_sensors(self):
        """Have all sensors report, and advance by 0.5 s."""
        self.due_times_s[:] = 0.0
        return self.advance(0.5)

    def scan_gateway(self, bus_id):
        """Have the sensors at `bus_id` report, and advance by 0.5 s."""
        sensors = self.system.sensors
        self.due_times_s[sensors.gateway_id.astype(str)[sensors.gateway_index] == f"g{bus_id}"] = 0.0
        return self.advance(0.5)

    def _update_truth(self):
        sensors, is_closed = self.system.sensors, self._is_closed.copy()
        grid = apply_settings(self.system.grid, self._settings)
        flow = solve_power_flow(
            grid,
            is_from_closed=is_closed[:, 0],
            is_to_closed=is_closed[:, 1],
            load_p_mw=self.load_p_mw,
            distribute_slack=self._distribute_slack,
        )
        assert flow.is_converged, "the power flow diverges"
        voltage, injection = flow.voltage_pu, flow.injection_mva
        buses = np.column_stack([np.abs(voltage), np.angle(voltage, deg=True), injection.real, injection.imag])
        power = np.column_stack([flow.from_power_mva, flow.to_power_mva])
        positions = np.where(is_closed, Position.CLOSED, Position.OPEN)
        voltages_kv = np.maximum(buses[:, 0] * grid.buses.base_kv, 1e-9)[get_end_buses(grid)]
        ends = np.stack([power.real, power.imag, np.abs(power) / (np.sqrt(3) * voltages_kv), positions], axis=2)
        on_bus, values = sensors.kind < SensorKind.P_FLOW_MW, np.zeros(len(sensors))
        on_end = ~on_bus & ~self._is_setting
        values[on_bus] = buses[sensors.element_index[on_bus], sensors.kind[on_bus]]
        values[on_end] = ends[sensors.element_index[on_end], sensors.side[on_end], sensors.kind[on_end] - 4]
        values[self._is_setting] = self._settings["value"]
        has_moved = np.abs(values - self.true_values) > np.nan_to_num(np.fmax(3 * sensors.sigma, sensors.deadband))
        self.due_times_s[has_moved & np.isnan(sensors.scan_period_s)] = 0.0
        self.true_values, flows = values, ends[:, :, :2].reshape(-1, 4)
        self.truths.append(Truth(self.time_s, is_closed, flow.is_energized, buses, flows, self._settings.copy()))

    def _send_readings(self):
        sensors = self.system.sensors
        is_online = ~np.isin(sensors.gateway_id.astype(str), list(self.silent_gateways))
        due = np.flatnonzero((self.due_times_s < self.time_s + 1e-6) & is_online[sensors.gateway_index])
        periods_s = np.where(sensors.is_on_change, 25.0, np.nan_to_num(sensors.scan_period_s, nan=REPORT_PERIOD_S))
        self.due_times_s[due] = self.time_s + periods_s[due]
        values, is_exact = self.true_values[due], IS_DISCRETE[sensors.kind[due]]
        is_exact = is_exact | (self.has_zero_clamp & (np.abs(values) < 1e-6))
        noisy = values + sensors.sigma[due] * self._random.standard_normal(len(due))
        noisy = np.where(sensors.kind[due] == SensorKind.VOLTAGE_PU, np.abs(noisy), noisy)
        values = np.where(is_exact, values.round(), noisy)
        for position, sensor_id in enumerate(self.sensor_ids[due].tolist()):
            values[position] = self.filters.get(sensor_id, float)(values[position])
        times_us, qualities = np.full(len(due), self.as_of_us), np.zeros(len(due), np.uint8)
        self.readings.append(Readings(due.astype(np.int32), times_us, values, qualities))
        self._table.advance_time(self.as_of_us)
        self._table.add_readings(self.readings[-1])
        self._table.intervals[is_online, 0, 1] = self.as_of_us

    def advance(self, duration_s):
        """Publish a live version every INTERVAL_S, and return the last state."""
        for _ in range(round(duration_s / INTERVAL_S)):
            self.time_s = round(self.time_s + INTERVAL_S, 6)
            self._send_readings()
            frames = self._table.build_frames(range(self.system.partition.area_count), self.as_of_us)
            state = estimate_frames(self.system, frames, self.as_of_us, self.estimator, is_live=True)
            self.samples.append(Sample(self.time_s, state, frames, self._create_checkpoints()))
        return self.samples[-1].state

    def _create_checkpoints(self):
        return [*self.estimator.create_checkpoints(range(self.system.partition.area_count)).values()]

    def move_areas(self, estimator=None):
        """Have `estimator`, or a new one, continue from the last version."""
        self.estimator, sample = estimator or Estimator(self.system), self.samples[-1]
        for area, state in enumerate(split_state(self.system, sample.state)):
            self.estimator.adopt(area, state, sample.checkpoints[area])

    def restart_telemetry(self):
        """Forget all readings, as log nodes that start after a long outage do."""
        areas = range(self.system.partition.area_count)
        self._table = TelemetryTable(TableLayout(self.system), areas, self.as_of_us)

    def estimate_past(self, sample, base):
        """Return the past state at the time of `sample`, if `base` is the last version before it."""
        as_of_us, base_us = (AS_OF_US + round(item.time_s * 1e6) for item in (sample, base))
        versions = [Version(base_us, base.state, base.checkpoints), None, None, None, None]
        return PastEstimate(self.system, as_of_us, dict(enumerate(sample.frames)), versions).compute_state({})

    def estimate_files(self):
        """Return what `gridtwin estimate` makes of all readings so far."""
        columns = zip(*(astuple(item) for item in self.readings), strict=True)
        return estimate_readings(Estimator(self.system), Readings(*map(np.concatenate, columns)), self.as_of_us)

    def list_errors(self, time_s, state, tolerance_s=0.0):
        """Describe what `state` shows, but was not true at `time_s` nor during the `tolerance_s` before it."""
        times_s = [truth.time_s for truth in self.truths]
        first, stop = np.searchsorted(times_s, [time_s - tolerance_s - 1e-6, time_s - 1e-6])
        errors = [self._compare_state(state, truth) for truth in self.truths[max(first - 1, 0) : stop]]
        return sorted(set.intersection(*errors))

    def _compare_state(self, state, truth):
        grid, breakers, errors = self.system.grid, self.system.breakers, set()
        for name, ids, cells, values, limits in (
            ("bus", grid.buses.id, state.buses, truth.buses, [0.01, np.inf, 5, 5]),
            ("branch", grid.branches.id, state.branches[:, :4], truth.branches, 5),
        ):
            is_false = np.abs(cells["value"] - values) > np.maximum(6 * cells["sigma"], limits)
            errors |= {f"{name} {ids[row]} column {column}" for row, column in np.argwhere(is_false)}
        is_wrong = (state.energized["value"] != truth.is_energized) & (state.energized["label"] != Label.UNKNOWN)
        errors |= {f"bus {bus_id} energization" for bus_id in grid.buses.id[is_wrong]}
        is_closed = truth.is_closed[breakers.branch_index, breakers.side]
        is_wrong = (state.breakers["position"] == Position.CLOSED) != is_closed
        for row in np.flatnonzero(is_wrong & (state.breakers["label"] != Label.UNKNOWN)):
            errors.add(f"breaker {grid.branches.id[breakers.branch_index[row]]} side {breakers.side[row]}")
        for setting in truth.settings:
            value = state.settings["value"][state.settings["kind"] == setting["kind"]]
            is_dead = not truth.is_energized[self.find_bus(SETTING_POINTS["generator"][0])]
            if (np.abs(value - setting["value"]) > 0).any() and not is_dead:
                errors.add(f"setting of kind {setting['kind']}")
        return errors

    def list_lasting_errors(self, tolerance_s=1.0):
        """Return the times at which an error had lasted over `tolerance_s`, with those errors."""
        count, found = round(tolerance_s / INTERVAL_S), []
        errors = [set(self.list_errors(sample.time_s, sample.state)) for sample in self.samples]
        for index in range(count, len(errors)):
            if lasting := set.intersection(*errors[index - count : index + 1]):
                found.append((self.samples[index].time_s, sorted(lasting)))
        return found

    def list_rejected_sensors(self, state):
        return self.sensor_ids[state.rejections["sensor_index"]].tolist()


def run_faults(timeline):
    timeline.advance(2)
    timeline.change_setting("tap", 2)
    timeline.change_setting("capacitor", 1)
    timeline.filters["p2"] = np.negative
    timeline.scan_sensors()
    timeline.freeze_sensors("cb11from", "cb11to")
    timeline.switch_branch(SPUR_ID, False)
    timeline.advance(2)
    timeline.switch_branch(FEEDER_ID, False)
    timeline.change_setting("generator", 0)
    timeline.silent_gateways = {"g5"}
    timeline.scan_sensors()
    timeline.move_areas()
    timeline.advance(6)
    timeline.silent_gateways = set()
    timeline.switch_branch(FEEDER_ID, True)
    timeline.scan_sensors()
    timeline.estimate_past(timeline.samples[-1], timeline.samples[-2])
