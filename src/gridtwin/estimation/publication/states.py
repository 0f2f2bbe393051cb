"""Turns an area's solved tables into its labelled state, and holds what one state passes on to the next."""

import math
from typing import Final

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import (
    compile_stage,
)
from gridtwin.estimation.measurements import lag
from gridtwin.estimation.network.corrections import list_corrected_ties
from gridtwin.estimation.network.layout import StateTables, Tables
from gridtwin.estimation.network.tables import TableBuilder
from gridtwin.estimation.parameters import MISFIT_TIME_S, VOLATILITY_TIME_S
from gridtwin.estimation.publication import agreement, discounts, labels, silence
from gridtwin.estimation.publication.confirmation import find_undecided_injections
from gridtwin.estimation.publication.loadings import CurrentLoadings
from gridtwin.estimation.publication.rejections import SensorIndex, list_rejections
from gridtwin.estimation.publication.settings import NO_PARAMETERS
from gridtwin.model.catalog import get_gateway_keys
from gridtwin.model.gateways import DELIVERY_ALLOWANCE_US, GatewayMonitor
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import (
    REJECTION_DTYPE,
    SETTING_DTYPE,
    Label,
    Reason,
    SettingKind,
    State,
)
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts, find_rows
from gridtwin.structs import Struct, define_struct

FLUSH_INTERVAL_DTYPE = np.dtype([("gateway_key", "<i4"), ("interval_us", "<i4")])
"""A checkpoint's record of a measured interval. A gateway without one counts as prompt until its next flush, which can
only withhold values."""


@define_struct
class StateBuilder(Struct):
    gateways: GatewayMonitor
    _tables: Tables
    _quantity_map: RecordArray
    _sensor_index: SensorIndex
    _base_mva: Final[float]
    _history_s: float
    _published_at_us: int
    _misfit: float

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
        self.loadings = CurrentLoadings(system.grid.branches, self._first_branch, self._branch_count)
        self._sensor_index = _create_sensor_index(system, builder, area, len(quantity_map))
        gateways = slice(*system.partition.gateway_start[area : area + 2])
        self._flush_interval_s = system.sensors.gateway_flush_interval_s[gateways]
        self._gateway_keys = get_gateway_keys(system)[gateways]
        self._parameters: tuple[tuple[bytes, ...], RecordArray] = (), NO_PARAMETERS
        """The latest result of `list_parameters` with its inputs, which change only with a conclusion."""
        self.clear_history()

    def clear_history(self) -> None:
        self.gateways = GatewayMonitor(self._flush_interval_s)
        self.rejections = np.zeros(0, REJECTION_DTYPE)
        self._history_s, self._published_at_us, self._misfit = 0.0, 0, 0.0

    def adopt_state(self, state: State) -> None:
        """Continue the sigmas and the list of rejections of a state that another worker published."""
        tables = self._tables
        lag.adopt_sigmas(tables, state, self._base_mva)
        self._history_s, self._published_at_us = VOLATILITY_TIME_S, 0
        self.rejections = np.array(state.rejections, REJECTION_DTYPE)

    def has_model_doubts(self, state: State) -> bool:
        """Return whether `state` doubts a zero injection or a parameter, which only a search can do again."""
        buses = state.buses[self._tables.buses["constraint_weight"][: self._tables.own_count] > 0]
        is_doubted = (buses["sigma"][:, 2:] > 0) | find_undecided_injections(buses)
        return bool(is_doubted.any() or (state.settings["kind"] >= SettingKind.TAP_RATIO).any())

    def encode_flush_intervals(self) -> bytes:
        if self.gateways.max_interval_us <= DELIVERY_ALLOWANCE_US:
            return b""
        rows = np.flatnonzero((self.gateways.interval_us > DELIVERY_ALLOWANCE_US) & ~(self._flush_interval_s > 0))
        records = np.empty(len(rows), FLUSH_INTERVAL_DTYPE)
        records["gateway_key"], records["interval_us"] = self._gateway_keys[rows], self.gateways.interval_us[rows]
        return records.tobytes()

    def adopt_flush_intervals(self, encoded_intervals: bytes) -> None:
        records, interval_us = np.frombuffer(encoded_intervals, FLUSH_INTERVAL_DTYPE), self.gateways.interval_us * 0
        rows, is_found = find_rows(self._gateway_keys, records["gateway_key"])
        interval_us[rows[is_found]] = records["interval_us"][is_found]
        self.gateways.adopt_intervals(interval_us)

    def find_rejected_rows(self) -> IndexArray:
        """Return the rows all of whose sensors are in the list of rejections."""
        index = self._sensor_index
        quantities = index.sensor_quantity[self.rejections["sensor_index"] - index.first_sensor]
        counts = np.bincount(quantities[quantities >= 0], minlength=len(self._quantity_map))
        return np.asarray(self._quantity_map["row"][(counts > 0) & (counts == np.diff(index.quantity_start))], np.int32)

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


@compile_stage
def describe_sensors(
    builder: StateBuilder,
    frame: tuple[RecordArray, RecordArray],
    previous_rejections: RecordArray,
    tie_table: RecordArray,
    as_of_us: int,
    breakers: RecordArray,
) -> RecordArray:
    """Label `breakers`, and return the rejected sensors. `frame` is the frame's breakers and excluded readings."""
    tables, quantity_map, (reports, excluded) = builder._tables, builder._quantity_map, frame
    labels.label_breakers(tables, tie_table, reports, breakers)
    return list_rejections(
        tables, quantity_map, builder._sensor_index, excluded, breakers, previous_rejections, as_of_us
    )


@compile_stage
def update_lag_variances(
    builder: StateBuilder, rejected_count: int, min_gateway_age_us: int, as_of_us: int, is_live: bool
) -> None:
    interval_s = (as_of_us - builder._published_at_us) / 1e6
    interval_s = interval_s if 0 <= interval_s < VOLATILITY_TIME_S else 0.0
    builder._published_at_us, builder._history_s = as_of_us, builder._history_s + interval_s
    rejected_share = rejected_count / max(len(builder._sensor_index.sensor_quantity), 1) if is_live else 0.0
    builder._misfit -= math.expm1(-interval_s / MISFIT_TIME_S) * (lag.measure_misfit(builder._tables) - builder._misfit)
    is_silent = is_live and len(builder.gateways.status) > 0 and not builder.gateways.has_current_gateway
    misfit, silence_s = builder._misfit * is_live, 1e-6 * min(min_gateway_age_us, MAX_READING_AGE_US) * is_silent
    lag.update_lag_variances(builder._tables, interval_s, builder._history_s, rejected_share, misfit, silence_s)


@compile_stage
def label_values(builder: StateBuilder, tie_table: RecordArray, state: StateTables) -> None:
    buses, energized, branches, _ = state
    labels.compute_sigmas(builder._tables)
    labels.label_buses(builder._tables, builder._base_mva, buses, energized)
    labels.label_branches(builder._tables, tie_table, builder._base_mva, branches)


@compile_stage
def withhold_imprecise_values(
    builder: StateBuilder, tie_table: RecordArray, has_discounts: bool, state: StateTables
) -> None:
    """`has_discounts` if a change may have discounted readings that are about to be replaced."""
    buses, _, branches, _ = state
    agreement.withhold_disagreeing_ties(builder._tables, tie_table, builder._base_mva, branches)
    if has_discounts:
        discounts.withhold_discounted_values(builder._tables, builder._base_mva, buses, branches)


@compile_stage
def withhold_silent_values(
    builder: StateBuilder, tie_table: RecordArray, gateway_age_us: IndexArray, is_grid_silent: bool, state: StateTables
) -> None:
    (buses, energized, branches, breakers), status = state, builder.gateways.status
    silence.withhold_unconfirmed_values(
        builder._tables, tie_table, status, gateway_age_us, is_grid_silent, buses, energized, breakers, branches
    )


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
