"""Plans which sensors are corrupt, how and when. A sensor has at most one corruption in a run."""

from typing import Any

import numpy as np
from scipy.sparse import csr_array, eye_array
from scipy.sparse.linalg import splu

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.model.sensors import IS_DISCRETE, Position, Quality, SensorKind
from gridtwin.model.system import System
from gridtwin.model.validation import find_home_buses
from gridtwin.simulator.events import EventPlan, find_event_rows
from gridtwin.simulator.sampling import order_candidates
from gridtwin.simulator.scenario import CorruptionSpec, Scenario
from gridtwin.simulator.tables import CORRUPTION_DTYPE, CorruptionKind

POWER_KINDS = (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR, SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR)
STATUS_CORRUPTIONS = (
    CorruptionKind.WRONG_STATUS,
    CorruptionKind.INTERMEDIATE_STATUS,
    CorruptionKind.BAD_STATUS,
    CorruptionKind.CHATTER,
    CorruptionKind.SEQUENCE_GAP,
    CorruptionKind.STUCK_STATUS,
)
GATEWAY_CORRUPTIONS = (CorruptionKind.FROZEN, CorruptionKind.FROZEN_WITH_NOISE, CorruptionKind.ZEROS_AND_OPEN)
GROSS_ERROR_SIGMAS = (20.0, 100.0)
SUBSTITUTION_ERROR_SIGMAS = 10.0
SCALE_ERRORS = (0.5, 0.8, 1.25, 2.0)
NOISE_FACTORS = (3.0, 12.0)
FREEZE_LEAD_US = (500_000, 3_000_000)
"""A gateway that is frozen across a trip freezes this long before it."""
MAX_LEVERAGE_TEST_COUNT = 400


class CorruptionPlanner:
    """Collects `corruptions` (CORRUPTION_DTYPE), and sets the `corruption_index` of `table` (SENSOR_DTYPE)."""

    def __init__(
        self,
        scenario: Scenario,
        system: System,
        plan: EventPlan,
        table: RecordArray,
        seed: int,
        random: np.random.Generator,
    ) -> None:
        self._scenario, self._system, self._plan, self._table = scenario, system, plan, table
        self._seed, self._random = seed, random
        self._is_breaker: BoolArray = system.sensors.kind == SensorKind.BREAKER
        self.corruptions = np.zeros(0, CORRUPTION_DTYPE)

    def add_event_failures(self) -> None:
        """Corrupt the telemetry of the grid events, as their `telemetry` and `position_sensor` say."""
        for change in self._plan.grid_changes[self._plan.grid_changes["stuck_sensor_index"] >= 0]:
            rows = [max(0, change["start_row"] - 1), change["end_row"]]
            self._add_rows(CorruptionKind.STUCK_STATUS, np.array([change["stuck_sensor_index"]]), rows, None)
        sensors, flow_times_us = self._system.sensors, self._plan.flow_times_us
        for trip in self._plan.trips[self._plan.trips["event_index"] >= 0]:
            telemetry = self._scenario.grid_events[trip["event_index"]].telemetry
            if telemetry == "correct":
                continue
            is_own = self._is_breaker & (sensors.element_index == trip["branch_index"])
            if telemetry != "stuck_at_both_ends":
                is_own &= sensors.side == self._random.choice(np.flatnonzero(trip["is_opened"]))
            kind, start_row = CorruptionKind.STUCK_STATUS, trip["start_row"] - 1
            if telemetry.startswith("frozen"):
                kind, is_own = (
                    CorruptionKind[telemetry.upper()],
                    np.isin(sensors.gateway_index, sensors.gateway_index[is_own]),
                )
                freeze_us = flow_times_us[trip["start_row"]] - self._random.integers(*FREEZE_LEAD_US)
                start_row = min(start_row, np.searchsorted(flow_times_us, freeze_us))
            self._add_rows(kind, np.flatnonzero(is_own), [start_row, trip["end_row"]], None)

    def add_gateway_failure(
        self, kind: CorruptionKind, gateways: Int64Array, start_s: float, duration_s: float
    ) -> None:
        rows = find_event_rows(self._scenario, self._plan.flow_times_us, start_s, duration_s)
        is_chosen = np.isin(self._system.sensors.gateway_index, gateways) & self._find_corruptible(kind, rows)
        self._add_rows(kind, np.flatnonzero(is_chosen), rows, None)

    def add_corruption(self, spec: CorruptionSpec) -> None:
        kind = CorruptionKind[spec.kind.upper()]
        rows = find_event_rows(self._scenario, self._plan.flow_times_us, spec.start_s, spec.duration_s)
        if rows[0] < rows[1]:
            is_candidate = self._find_corruptible(kind, rows) & (self._table["corruption_index"] < 0)
            self._add_rows(kind, self._choose_sensors(spec, kind, is_candidate), rows, spec.factor)

    def _find_corruptible(self, kind: CorruptionKind, rows: list[int]) -> BoolArray:
        sensors, trips = self._system.sensors, self._plan.trips
        if kind in (CorruptionKind.SEQUENCE_GAP, CorruptionKind.STUCK_STATUS):  # These need a breaker that operates.
            trips = trips[(rows[0] <= trips["start_row"]) & (trips["start_row"] < rows[1])]
            is_operated = self._is_breaker & np.isin(sensors.element_index, trips["branch_index"])
            return is_operated & sensors.is_on_change if kind == CorruptionKind.SEQUENCE_GAP else is_operated
        if kind in STATUS_CORRUPTIONS:
            return self._is_breaker
        if kind in GATEWAY_CORRUPTIONS:
            return np.ones(len(sensors), bool)
        if kind in (CorruptionKind.REVERSED, CorruptionKind.SWAPPED):
            return np.isin(sensors.kind, POWER_KINDS)
        is_analog: BoolArray = ~IS_DISCRETE[sensors.kind]
        return is_analog & (sensors.kind != SensorKind.ANGLE_DEG) if kind == CorruptionKind.MISSCALED else is_analog

    def _choose_sensors(self, spec: CorruptionSpec, kind: CorruptionKind, is_candidate: BoolArray) -> Int64Array:
        """Return the candidates in `spec.count` random groups. A breaker's sensors share its auxiliary contact."""
        system, sensors = self._system, self._system.sensors
        if spec.scope == "gateway":
            group = sensors.gateway_index
        elif kind in STATUS_CORRUPTIONS:
            group = system.sensor_target_index
        else:
            group = np.arange(len(is_candidate), dtype=np.int32)
        if spec.scope == "critical_sensor":
            is_candidate = find_critical_sensors(system, is_candidate, self._random)
        groups, first = np.unique(group[is_candidate].astype(np.int64), return_index=True)
        buses = find_home_buses(system.grid, sensors.kind, sensors.element_index, sensors.side)[is_candidate][first]
        chosen = order_candidates(system.grid, groups, buses, spec.location, self._seed, self._random)[: spec.count]
        return np.flatnonzero(is_candidate & np.isin(group, chosen))

    def _add_rows(self, kind: CorruptionKind, indices: Int64Array, rows: list[int], factor: float | None) -> None:
        table = self._table
        indices = indices[table["corruption_index"][indices] < 0]
        if kind == CorruptionKind.SWAPPED:
            indices = self._pair_sensors(indices)
        added = np.zeros(len(indices), CORRUPTION_DTYPE)
        added["sensor_index"], added["kind"], added["column"] = indices, kind, table["column"][indices]
        added["gain"], added["noise_gain"], added["is_start_reported"] = 1.0, 1.0, True
        added["start_row"], added["end_row"] = rows
        for name, value in self._draw_fields(kind, indices, factor).items():
            added[name] = value
        if kind == CorruptionKind.MISWIRED:
            added = added[added["column"] != table["column"][indices]]
        table["corruption_index"][added["sensor_index"]] = len(self.corruptions) + np.arange(len(added))
        self.corruptions = np.concatenate([self.corruptions, added], dtype=CORRUPTION_DTYPE)

    def _draw_fields(self, kind: CorruptionKind, indices: Int64Array, factor: float | None) -> dict[str, Any]:
        """Return the fields of CORRUPTION_DTYPE in which `kind` differs from a healthy sensor."""
        random, count, sigma = self._random, len(indices), self._table["sigma"][indices]
        gross_error = sigma * random.uniform(*GROSS_ERROR_SIGMAS, count) * random.choice([-1, 1], count)
        scale_error = random.choice(SCALE_ERRORS, count)
        constant = {"is_frozen": True, "noise_gain": 0.0}
        match kind:
            case CorruptionKind.GROSS:
                return {"bias": gross_error}
            case CorruptionKind.STUCK:
                return constant
            case CorruptionKind.REVERSED:
                return {"gain": -1.0}
            case CorruptionKind.MISSCALED:
                return {"gain": factor or scale_error}
            case CorruptionKind.MISWIRED:
                return {"column": [self._find_other_column(int(index)) for index in indices]}
            case CorruptionKind.SWAPPED:
                return {"column": self._table["column"][indices.reshape(-1, 2)[:, ::-1].ravel()]}
            case CorruptionKind.SUBSTITUTED:
                return constant | {"bias": sigma * SUBSTITUTION_ERROR_SIGMAS, "quality": Quality.SUBSTITUTED}
            case CorruptionKind.COMMUNICATION_LOST:
                return constant | {"quality": Quality.COMMUNICATION_LOST}
            case CorruptionKind.WRONG_STATUS:
                return {"gain": -1.0, "bias": Position.OPEN + Position.CLOSED}
            case CorruptionKind.INTERMEDIATE_STATUS:
                return {"gain": 0.0, "bias": Position.INTERMEDIATE}
            case CorruptionKind.BAD_STATUS:
                return {"gain": 0.0, "bias": Position.BAD}
            case CorruptionKind.NOISY:
                return {"noise_gain": factor or random.uniform(*NOISE_FACTORS), "is_start_reported": False}
            case CorruptionKind.ZEROS | CorruptionKind.ZEROS_AND_OPEN:
                return {"gain": 0.0, "noise_gain": 0.0, "bias": self._is_breaker[indices] * Position.OPEN}
            case CorruptionKind.STUCK_STATUS | CorruptionKind.FROZEN:
                return constant | {"bias": sigma * random.standard_normal(count), "is_start_reported": False}
            case CorruptionKind.FROZEN_WITH_NOISE:
                return {"is_frozen": True, "is_start_reported": False}
        return {}

    def _pair_sensors(self, indices: Int64Array) -> Int64Array:
        """Return pairs of healthy sensors that measure different quantities of one kind at one gateway, flattened."""
        is_free, pairs = self._table["corruption_index"] < 0, []
        for index in indices.tolist():
            peers = self._find_peers(index)
            peers = peers[is_free[peers] & (self._table["column"][peers] != self._table["column"][index])]
            if is_free[index] and len(peers):
                pairs += [index, self._random.choice(peers)]
                is_free[pairs[-2:]] = False
        return np.array(pairs, np.int64)

    def _find_peers(self, sensor_index: int) -> Int64Array:
        gateway = self._system.sensors.gateway_index[sensor_index]
        peers = np.arange(*self._system.gateway_sensor_start[gateway : gateway + 2], dtype=np.int64)
        return np.asarray(peers[self._table["kind"][peers] == self._table["kind"][sensor_index]])

    def _find_other_column(self, sensor_index: int) -> int:
        """Return the next quantity of the sensor's kind in its gateway, cyclically; its own if there is no other."""
        columns = np.unique(self._table["column"][self._find_peers(sensor_index)])
        return int(columns[np.searchsorted(columns, self._table["column"][sensor_index], side="right") % len(columns)])


def find_critical_sensors(system: System, is_candidate: BoolArray, random: np.random.Generator) -> BoolArray:
    """Return the active power sensors, among a sample of the candidates, whose leverage in a DC model is 1."""
    grid, sensors, branches = system.grid, system.sensors, system.grid.branches
    rows = np.flatnonzero(branches.is_from_closed & branches.is_to_closed)
    ends = np.r_[branches.from_bus_index[rows], branches.to_bus_index[rows]]
    shape = (len(branches), len(grid.buses))
    incidence = csr_array((np.repeat([1.0, -1.0], len(rows)), (np.tile(rows, 2), ends)), shape=shape)
    laplacian = csr_array(incidence.T @ incidence)
    is_flow, is_injection = sensors.kind == SensorKind.P_FLOW_MW, sensors.kind == SensorKind.P_INJECTION_MW
    flows = incidence[sensors.element_index[is_flow]]
    injections = laplacian[np.r_[sensors.element_index[is_injection], np.flatnonzero(grid.buses.is_zero_injection)]]
    factor = splu((flows.T @ flows + injections.T @ injections + 1e-9 * eye_array(len(grid.buses))).tocsc())
    is_critical = np.zeros(len(sensors), bool)
    for is_kind, jacobian in ((is_flow, incidence), (is_injection, laplacian)):
        is_sole = np.bincount(sensors.element_index[is_kind], minlength=jacobian.shape[0]) == 1
        indices = np.flatnonzero(is_kind & is_candidate)
        indices = random.permutation(indices[is_sole[sensors.element_index[indices]]])[:MAX_LEVERAGE_TEST_COUNT]
        columns = jacobian[sensors.element_index[indices]].T.toarray()
        is_critical[indices] = (columns * factor.solve(columns)).sum(axis=0) > 0.999 if len(indices) else False
    return is_critical
