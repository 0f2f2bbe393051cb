"""Checks that one whole-grid version must pass: labels (P4), evidence (P5) and agreement between areas (P11)."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, Int64Array, RecordArray
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.sensors import MAX_READING_AGE_US, Position, SensorKind
from gridtwin.model.settings import apply_settings, fill_reported_values
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, Label, SettingKind, State, ValueFlag
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.verification.network import compute_admittances, find_couplers, get_kind_offsets, get_sensor_rows
from gridtwin.verification.reference import get_branch_table, get_bus_table
from gridtwin.verification.summary import Findings, Promise

AGREEMENT_PU = 0.001
VOLTAGE_RESOLUTION_PU = 4e-6
"""The largest error of a difference of two published phasors, from their steps of 1e-6 per unit and 1e-4 degrees."""


class Observable:
    """The published values that may be labelled observed if only the sensors with `has_evidence` have readings."""

    def __init__(self, system: System, has_evidence: BoolArray) -> None:
        grid, is_breaker = system.grid, system.sensors.kind == SensorKind.BREAKER
        has_reading = np.zeros(get_kind_offsets(grid)[-1])
        is_analog = system.sensors.kind < SensorKind.BREAKER
        has_reading[get_sensor_rows(grid, system.sensors, np.flatnonzero(has_evidence & is_analog))] = 1.0
        self.buses = get_bus_table(grid, has_reading) > 0
        self.branches = np.pad(get_branch_table(grid, has_reading) > 0, ((0, 0), (0, 1)))
        self.breakers = np.zeros(len(system.breakers), bool)
        self.breakers[system.sensor_target_index[has_evidence & is_breaker]] = True


class StateChecker:
    def __init__(self, system: System, findings: Findings, context: str = "") -> None:
        self._system, self._findings, self._context = system, findings, context
        grid = system.grid
        self._end_bus = get_end_buses(grid)
        end_area = np.searchsorted(system.partition.bus_start, self._end_bus, side="right")
        self._ties = np.flatnonzero((end_area[:, 0] != end_area[:, 1]) & ~find_couplers(grid))

    def check(
        self, state: State, observable: Observable, context: str, omitted_flows: FloatArray | None = None
    ) -> None:
        """`context` names the version in the evidence of each violation. `omitted_flows` is from a projection."""
        self._context = context
        self._findings.mark_checked("P4", "P5", "P11")
        buses = self._check_analog_labels(state.buses, observable.buses, "bus")
        branches = self._check_analog_labels(state.branches, observable.branches, "branch")
        self.report("P4", state.energized["label"] > max(Label), "bus", "has an invalid label for `energized`")
        self._check_breaker_labels(state.breakers, observable.breakers)
        grid = apply_settings(self._system.grid, fill_reported_values(state.settings))
        self._check_balance(grid, state.settings, buses, branches, omitted_flows)
        self._check_branches(grid, state.breakers, state.settings, buses, branches)

    def report(
        self, promise: Promise, is_violation: BoolArray, table: str, description: str, detail: RecordArray | None = None
    ) -> None:
        """Count the rows, or cells, of `table` with `is_violation`; the first one serves as evidence."""
        if not is_violation.any():
            return
        cell = np.unravel_index(is_violation.argmax(), is_violation.shape)
        column = f" {(BUS_COLUMNS if table == 'bus' else BRANCH_COLUMNS)[cell[1]]}" if len(cell) > 1 else ""
        evidence = f"{self._context}: {table} index {cell[0]}{column} {description}"
        count = int(is_violation.sum())
        self._findings.add_violation(
            promise, f"{evidence}{'' if detail is None else f': {detail[cell]}'} ({count} in this version)", count
        )

    def _check_analog_labels(self, values: RecordArray, may_be_observed: BoolArray, table: str) -> FloatArray:
        value, sigma, label = values["value"].copy(), values["sigma"].copy(), values["label"].copy()
        is_valid = np.where(
            label == Label.UNKNOWN, np.isnan(value) & np.isnan(sigma), np.isfinite(value + sigma) & (sigma >= 0)
        )
        self.report("P4", ~is_valid | (label > max(Label)), table, "has a number that contradicts its label", values)
        is_unfounded = (label == Label.OBSERVED) & ~may_be_observed
        self.report("P5", is_unfounded, table, "is observed without a good reading in the last 5 s", values)
        return value

    def _check_breaker_labels(self, breakers: RecordArray, may_be_observed: BoolArray) -> None:
        label, position = breakers["label"], breakers["position"]
        has_position = (position == Position.OPEN) | (position == Position.CLOSED)
        is_valid = np.where(label == Label.UNKNOWN, position == 0, has_position) & (label <= max(Label))
        self.report("P4", ~is_valid, "breaker", "has a position that contradicts its label", breakers)
        has_evidence = may_be_observed & (breakers["evidence_age_us"] <= MAX_READING_AGE_US)
        has_evidence &= (position == breakers["last_report_position"]) & (
            breakers["flags"] & ValueFlag.OVERRIDE.value == 0
        )
        is_unfounded = (label == Label.OBSERVED) & ~has_evidence
        self.report("P5", is_unfounded, "breaker", "is observed without a report in the last 5 s", breakers)

    def _check_balance(
        self,
        grid: Grid,
        settings: RecordArray,
        buses: FloatArray,
        branches: FloatArray,
        omitted_flows: FloatArray | None,
    ) -> None:
        """An unknown term makes the mismatch NaN, which exempts the bus."""
        reactive = -grid.buses.shunt_susceptance_pu
        reactive[
            settings["element_index"][(settings["kind"] == SettingKind.SHUNT_MVAR) & np.isnan(settings["value"])]
        ] = np.nan
        for column, shunt in enumerate((grid.buses.shunt_conductance_pu, reactive)):
            flow = np.bincount(self._end_bus.ravel(), branches[:, column:4:2].ravel(), len(buses))
            omitted = 0.0 if omitted_flows is None else omitted_flows[:, column]
            mismatch = (flow + omitted - buses[:, 2 + column]) / grid.base_mva + np.where(
                shunt, shunt * buses[:, 0] ** 2, 0
            )
            self.report("P11", np.abs(mismatch) > AGREEMENT_PU, "bus", f"has a {'PQ'[column]} mismatch in pu", mismatch)

    def _check_branches(
        self, grid: Grid, breakers: RecordArray, settings: RecordArray, buses: FloatArray, branches: FloatArray
    ) -> None:
        ends = (self._system.breakers.branch_index, self._system.breakers.side)
        is_closed = np.column_stack([grid.branches.is_from_closed, grid.branches.is_to_closed])
        is_open = ~is_closed
        is_closed[ends], is_open[ends] = breakers["position"] == Position.CLOSED, breakers["position"] == Position.OPEN
        has_flow = np.abs(branches[:, :4]) > AGREEMENT_PU * grid.base_mva
        self.report("P5", has_flow & is_open.repeat(2, axis=1), "branch", "flows through an open end", branches[:, :4])

        # The from end's voltage and flow give the to end's: I_f = Y_ff V_f + Y_ft V_t, I_t = Y_tf V_f + Y_tt V_t.
        ties = replace(grid, branches=select_rows(grid.branches, self._ties))
        own, mutual = compute_admittances(ties, np.ones((len(self._ties), 2), bool))
        flow = (branches[self._ties, 0:4:2] + 1j * branches[self._ties, 1:4:2]) / grid.base_mva
        magnitude, angle_deg = np.moveaxis(buses[self._end_bus[self._ties], :2], 2, 0)
        is_connected = (is_closed[self._ties] | (np.abs(flow) > AGREEMENT_PU)).all(axis=1)
        near = np.where(is_connected & (magnitude[:, 0] > 0), magnitude[:, 0], np.nan)
        with np.errstate(invalid="ignore"):
            far = (flow[:, 0].conj() / near - own[:, 0] * near) / mutual[:, 0]
        far_flow = far * (mutual[:, 1] * near + own[:, 1] * far).conj()
        published_far = magnitude[:, 1] * np.exp(1j * np.radians(angle_deg[:, 1] - angle_deg[:, 0]))
        voltage_error = np.fmax(np.abs(np.abs(far) - magnitude[:, 1]), np.abs(far - published_far))
        flow_error = (voltage_error - VOLTAGE_RESOLUTION_PU) * np.abs(mutual[:, 0])
        mismatch = np.zeros(len(branches))
        mismatch[self._ties] = np.fmax(np.abs(far_flow - flow[:, 1]), flow_error)
        # A tie's equations need its parameters, and a corrected impedance is not published in full. The balances of
        # its two buses still show whether both areas agree on its flows.
        is_on_branch = np.isin(settings["kind"], (SettingKind.TAP_RATIO, SettingKind.PHASE_SHIFT_DEG))
        is_unpublished = (settings["kind"] == SettingKind.REACTANCE_PU) | (is_on_branch & np.isnan(settings["value"]))
        mismatch[settings["element_index"][is_unpublished]] = 0.0
        self._findings.add_maximum(
            "uncheckable_tie_count", np.isin(self._ties, settings["element_index"][is_unpublished]).sum()
        )
        self.report("P11", mismatch > AGREEMENT_PU, "branch", "is a tie whose ends disagree, in pu", mismatch)


def count_known_values(system: System, state: State) -> Int64Array:
    """Return, per area, the published voltage magnitudes and powers: the values that count for coverage."""
    counts = np.zeros(system.partition.area_count, np.int64)
    for labels, start in (
        (state.buses["label"][:, [0, 2, 3]], system.partition.bus_start),
        (state.branches["label"][:, :4], system.partition.branch_start),
    ):
        cumulative = np.concatenate([[0], np.cumsum(labels.ravel() != Label.UNKNOWN)])
        counts += np.diff(cumulative[start * labels.shape[1]])
    return counts
