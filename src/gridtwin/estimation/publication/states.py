"""Turns an area's solved tables into its labelled state, and holds what one state passes on to the next."""

import math
from dataclasses import replace

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.measurements import lag
from gridtwin.estimation.network.corrections import list_corrected_ties
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.network.tables import TableBuilder
from gridtwin.estimation.parameters import MISFIT_TIME_S, VOLATILITY_TIME_S
from gridtwin.estimation.publication import agreement, discounts, labels, silence
from gridtwin.estimation.publication.loadings import CurrentLoadings
from gridtwin.estimation.publication.rejections import SensorIndex, list_rejections
from gridtwin.estimation.publication.settings import NO_PARAMETERS
from gridtwin.model.catalog import get_gateway_keys
from gridtwin.model.frame import Frame
from gridtwin.model.gateways import DELIVERY_ALLOWANCE_US, GatewayMonitor, GatewayStatus
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import (
    ANALOG_DTYPE,
    BRANCH_COLUMNS,
    BREAKER_DTYPE,
    BUS_COLUMNS,
    ENERGIZED_DTYPE,
    REJECTION_DTYPE,
    SETTING_DTYPE,
    Label,
    Reason,
    SettingKind,
    State,
    create_unknown_state,
)
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts, find_rows

_CURRENT = int(GatewayStatus.CURRENT)
FLUSH_INTERVAL_DTYPE = np.dtype([("gateway_key", "<i4"), ("interval_us", "<i4")])
"""A checkpoint's record of a measured interval. A gateway without one counts as prompt until its next flush, which can
only withhold values."""


class StateBuilder:
    def __init__(
        self, system: System, builder: TableBuilder, area: int, tables: Tables, quantity_map: RecordArray
    ) -> None:
        self._tables, self._quantity_map = tables, quantity_map
        self._base_mva = float(system.grid.base_mva)
        self._first_bus, self._first_branch = (
            int(system.partition.bus_start[area]),
            int(system.partition.branch_start[area]),
        )
        starts = (system.partition.branch_start, system.partition.breaker_start)
        self._branch_count, self._breaker_count = (int(start[area + 1] - start[area]) for start in starts)
        self.row_counts = tables.own_count, self._branch_count, self._breaker_count
        self._loadings = CurrentLoadings(system.grid.branches, self._first_branch, self._branch_count)
        self._sensor_index = _create_sensor_index(system, builder, area, len(quantity_map))
        gateways = slice(*system.partition.gateway_start[area : area + 2])
        self._flush_interval_s = system.sensors.gateway_flush_interval_s[gateways]
        self._gateway_keys = get_gateway_keys(system)[gateways]
        self._parameters: tuple[tuple[bytes, ...], RecordArray] = (), NO_PARAMETERS
        """The latest result of `list_parameters` with its inputs, which change only with a conclusion."""
        self.clear_history()

    def clear_history(self) -> None:
        self._gateways = GatewayMonitor(self._flush_interval_s)
        self._rejections = np.zeros(0, REJECTION_DTYPE)
        self._history_s, self._published_at_us, self._misfit, self._silence_s = 0.0, 0, 0.0, 0.0

    def adopt_state(self, state: State) -> None:
        """Continue the sigmas and the list of rejections of a state that another worker published."""
        tables = self._tables
        lag.adopt_sigmas(tables, state, self._base_mva)
        self._history_s, self._published_at_us = VOLATILITY_TIME_S, 0
        self._rejections = np.array(state.rejections, REJECTION_DTYPE)

    def encode_flush_intervals(self) -> bytes:
        if self._gateways.interval_us.max(initial=0) <= DELIVERY_ALLOWANCE_US:
            return b""
        rows = np.flatnonzero((self._gateways.interval_us > DELIVERY_ALLOWANCE_US) & ~(self._flush_interval_s > 0))
        records = np.empty(len(rows), FLUSH_INTERVAL_DTYPE)
        records["gateway_key"], records["interval_us"] = self._gateway_keys[rows], self._gateways.interval_us[rows]
        return records.tobytes()

    def adopt_flush_intervals(self, encoded_intervals: bytes) -> None:
        records, interval_us = np.frombuffer(encoded_intervals, FLUSH_INTERVAL_DTYPE), self._gateways.interval_us * 0
        rows, is_found = find_rows(self._gateway_keys, records["gateway_key"])
        interval_us[rows[is_found]] = records["interval_us"][is_found]
        self._gateways.adopt_intervals(interval_us)

    def find_rejected_rows(self) -> IndexArray:
        """Return the rows all of whose sensors are in the list of rejections."""
        index = self._sensor_index
        quantities = index.sensor_quantity[self._rejections["sensor_index"] - index.first_sensor]
        counts = np.bincount(quantities[quantities >= 0], minlength=len(self._quantity_map))
        return np.asarray(self._quantity_map["row"][(counts > 0) & (counts == np.diff(index.quantity_start))], np.int32)

    def record_gateways(self, frame: Frame, as_of_us: int) -> None:
        self._gateways.update_status(as_of_us, frame.gateway_age_us)

    def describe_tie_silence(self, frame: Frame, tie_table: RecordArray) -> None:
        silence.describe_tie_silence(self._tables, self._gateways.status, frame.gateway_age_us, tie_table)

    def describe_sensors(self, frame: Frame, tie_table: RecordArray, as_of_us: int) -> RecordArray:
        """Update the list of rejected sensors, and return the labelled breakers."""
        tables = self._tables
        is_silent = len(frame.gateway_age_us) > 0 and _CURRENT not in self._gateways.status.tobytes()
        self._silence_s = 1e-6 * min(int(frame.gateway_age_us.min()), MAX_READING_AGE_US) if is_silent else 0.0
        breaker_states = np.zeros(self._breaker_count, BREAKER_DTYPE)
        labels.label_breakers(tables, tie_table, frame.breakers, breaker_states)
        self._rejections = list_rejections(
            tables, self._quantity_map, self._sensor_index, frame.excluded, breaker_states, self._rejections, as_of_us
        )
        return breaker_states

    def list_parameters(self, findings: RecordArray) -> RecordArray:
        """Return the estimated parameters (SETTING_DTYPE): `findings`, and every own tie with corrected parameters."""
        ties = list_corrected_ties(self._tables, self._branch_count)
        if len(findings) == 0 and len(ties) == 0:
            return NO_PARAMETERS
        applied = self._tables.branches["applied"].take(ties)
        key = findings.tobytes(), ties.tobytes(), applied.tobytes()
        if key != self._parameters[0]:
            self._parameters = key, self._describe_parameters(findings, ties, applied)
        return self._parameters[1]

    def _describe_parameters(self, findings: RecordArray, ties: IndexArray, applied: RecordArray) -> RecordArray:
        # No single setting describes a tie's parameters, unless the area itself has found a tap and nothing else.
        is_tap = (findings["kind"] == SettingKind.TAP_RATIO) | (findings["kind"] == SettingKind.PHASE_SHIFT_DEG)
        is_match = findings["index"][:, None] == ties
        is_listed = (applied["impedance"] != 0) | (applied["charging"] != 0) | ~is_match[is_tap].any(axis=0)
        ties = ties[is_listed]
        tie_findings = np.zeros(len(ties), findings.dtype)
        tie_findings["kind"], tie_findings["index"] = SettingKind.REACTANCE_PU, ties
        is_replaced = (findings["kind"] == SettingKind.REACTANCE_PU) & is_match[:, is_listed].any(axis=1)
        findings = np.concatenate([findings[~is_replaced], tie_findings], dtype=findings.dtype)

        parameters = np.zeros(len(findings), SETTING_DTYPE)
        is_shunt, is_certain = findings["kind"] == SettingKind.SHUNT_MVAR, findings["is_certain"]
        is_shift = findings["kind"] == SettingKind.PHASE_SHIFT_DEG
        scales = np.where(is_shunt, self._base_mva, np.where(is_shift, 180 / np.pi, 1))
        for name in ("value", "sigma"):
            parameters[name] = np.where(is_certain, findings[name] * scales, np.nan)
        parameters["kind"], parameters["reported_value"] = findings["kind"], np.nan
        parameters["element_index"] = findings["index"] + np.where(is_shunt, self._first_bus, self._first_branch)
        parameters["label"] = np.where(is_certain, Label.INFERRED, Label.UNKNOWN)
        parameters["reason"] = np.where(is_certain, Reason.INFERRED_FROM_FLOWS, Reason.CONTRADICTED)
        return parameters

    def create_failed_state(
        self, frame: Frame, breaker_states: RecordArray, tie_table: RecordArray, is_live: bool
    ) -> State:
        tables = self._tables
        state = create_unknown_state(*self.row_counts)
        state.buses["reason"] = state.branches["reason"] = state.energized["reason"] = Reason.NOT_CONVERGED
        if is_live:
            silence.withhold_unconfirmed_values(
                tables,
                tie_table,
                self._gateways.status,
                frame.gateway_age_us,
                False,
                state.buses,
                state.energized,
                breaker_states,
                state.branches,
            )
        return replace(state, breakers=breaker_states, rejections=self._rejections)

    def update_lag_variances(self, as_of_us: int, is_live: bool) -> None:
        interval_s = (as_of_us - self._published_at_us) / 1e6
        is_continued = 0 <= interval_s < VOLATILITY_TIME_S
        self._published_at_us, self._history_s = as_of_us, self._history_s + interval_s * is_continued
        rejected_share = len(self._rejections) / max(len(self._sensor_index.sensor_quantity), 1) if is_live else 0.0
        interval_s = interval_s if is_continued else 0.0
        self._misfit -= math.expm1(-interval_s / MISFIT_TIME_S) * (lag.measure_misfit(self._tables) - self._misfit)
        misfit, silence_s = self._misfit * is_live, self._silence_s * is_live
        lag.update_lag_variances(self._tables, interval_s, self._history_s, rejected_share, misfit, silence_s)

    def load_fault_kernels(self) -> None:
        state = create_unknown_state(*self.row_counts)
        discounts.withhold_discounted_values(self._tables, self._base_mva, state.buses, state.branches)

    def create_state(
        self,
        frame: Frame,
        breaker_states: RecordArray,
        tie_table: RecordArray,
        is_live: bool,
        has_discounts: bool,
        is_grid_silent: bool,
    ) -> State:
        """`has_discounts` if a change may have discounted readings that are about to be replaced."""
        tables = self._tables
        buses = np.zeros((tables.own_count, len(BUS_COLUMNS)), ANALOG_DTYPE)
        energized = np.zeros(tables.own_count, ENERGIZED_DTYPE)
        branches = np.zeros((self._branch_count, len(BRANCH_COLUMNS)), ANALOG_DTYPE)
        labels.label_buses(tables, self._base_mva, buses, energized)
        labels.label_branches(tables, tie_table, self._base_mva, branches)
        self._loadings.write_loadings(tables, tie_table, buses, branches)
        agreement.withhold_disagreeing_ties(tables, tie_table, self._base_mva, branches)
        if has_discounts:
            discounts.withhold_discounted_values(tables, self._base_mva, buses, branches)
        if is_live:
            silence.withhold_unconfirmed_values(
                tables,
                tie_table,
                self._gateways.status,
                frame.gateway_age_us,
                is_grid_silent,
                buses,
                energized,
                breaker_states,
                branches,
            )
        return State(buses, energized, branches, breaker_states, self._rejections)


def _create_sensor_index(system: System, builder: TableBuilder, area: int, quantity_count: int) -> SensorIndex:
    partition = system.partition
    first, stop = (int(index) for index in system.gateway_sensor_start[partition.gateway_start[area : area + 2]])
    sensors, quantity = builder.get_analog_sensors(area)
    sensor_quantity = np.full(stop - first, -1, np.int32)
    sensor_quantity[sensors - first] = quantity
    return SensorIndex(
        first,
        sensor_quantity,
        compute_group_starts(quantity, quantity_count).astype(np.int32),
        (sensors[np.argsort(quantity, kind="stable")] - first).astype(np.int32),
        (system.breakers.sensor_index[slice(*partition.breaker_start[area : area + 2])] - first).astype(np.int32),
    )
