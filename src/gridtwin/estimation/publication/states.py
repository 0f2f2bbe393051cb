"""Turns an area's solved tables into its labelled state, and holds what one state passes on to the next."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.measurements import lag
from gridtwin.estimation.network import layout
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.network.tables import TableBuilder
from gridtwin.estimation.publication import agreement, labels, silence
from gridtwin.estimation.publication.rejections import SensorIndex, list_rejections
from gridtwin.model.frame import Frame, RejectionReason
from gridtwin.model.gateways import GatewayMonitor
from gridtwin.model.state import (
    ANALOG_DTYPE,
    BRANCH_COLUMNS,
    BREAKER_DTYPE,
    BUS_COLUMNS,
    ENERGIZED_DTYPE,
    REJECTION_DTYPE,
    Reason,
    State,
    create_unknown_state,
)
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts


class StateBuilder:
    def __init__(
        self, system: System, builder: TableBuilder, area: int, tables: Tables, quantity_map: RecordArray
    ) -> None:
        self._tables, self._quantity_map = tables, quantity_map
        self._base_mva = float(system.grid.base_mva)
        starts = (system.partition.branch_start, system.partition.breaker_start)
        self._branch_count, self._breaker_count = (int(start[area + 1] - start[area]) for start in starts)
        self.row_counts = tables.own_count, self._branch_count, self._breaker_count
        self._sensor_index = _create_sensor_index(system, builder, area, len(quantity_map))
        gateways = slice(*system.partition.gateway_start[area : area + 2])
        self._flush_interval_s = system.sensors.gateway_flush_interval_s[gateways]
        self.clear_history()

    def clear_history(self) -> None:
        self._gateways = GatewayMonitor(self._flush_interval_s)
        self._rejections = np.zeros(0, REJECTION_DTYPE)
        self._history_s, self._published_at_us = 0.0, 0

    def adopt_state(self, state: State) -> None:
        """Continue the sigmas and the verdicts of a state that another worker published."""
        tables = self._tables
        lag.adopt_sigmas(tables, state, self._base_mva)
        self._history_s, self._published_at_us = lag.VOLATILITY_TIME_S, 0
        self._rejections = np.array(state.rejections, REJECTION_DTYPE)
        # A quantity was rejected if all of its sensors were; fewer were outvoted or disputed.
        reasons = (RejectionReason.RESIDUAL, RejectionReason.REVERSED, RejectionReason.MISSCALED)
        index = self._sensor_index
        sensors = self._rejections["sensor_index"][np.isin(self._rejections["reason"], reasons)]
        counts = np.bincount(index.sensor_quantity[sensors - index.first_sensor], minlength=len(self._quantity_map))
        rejected_rows = self._quantity_map["row"][counts == np.diff(index.quantity_start)]
        tables.rows["verdict"] = layout.ACCEPTED
        tables.rows["verdict"][rejected_rows] = layout.REJECTED
        tables.rows["variance"][rejected_rows] = tables.rows["excess"][rejected_rows] = 0.0
        tables.history["gross_error"][rejected_rows] = 0.0

    def describe_sensors(self, frame: Frame, tie_table: RecordArray, as_of_us: int) -> RecordArray:
        """Update the list of rejected sensors, and return the labelled breakers."""
        tables = self._tables
        self._gateways.update_status(as_of_us, frame.gateway_age_us)
        breaker_states = np.zeros(self._breaker_count, BREAKER_DTYPE)
        labels.label_breakers(tables, tie_table, frame.breakers, breaker_states)
        self._rejections = list_rejections(
            tables, self._quantity_map, self._sensor_index, frame.excluded, breaker_states, self._rejections, as_of_us
        )
        return breaker_states

    def create_failed_state(self, frame: Frame, breaker_states: RecordArray, is_live: bool) -> State:
        tables = self._tables
        state = create_unknown_state(*self.row_counts)
        state.buses["reason"] = state.branches["reason"] = state.energized["reason"] = Reason.NOT_CONVERGED
        if is_live:
            silence.withhold_unconfirmed_values(
                tables,
                self._gateways.status,
                frame.gateway_age_us,
                state.buses,
                state.energized,
                breaker_states,
                state.branches,
            )
        return replace(state, breakers=breaker_states, rejections=self._rejections)

    def update_lag_variances(self, as_of_us: int, is_live: bool) -> None:
        interval_s = (as_of_us - self._published_at_us) / 1e6
        is_continued = 0 <= interval_s < lag.VOLATILITY_TIME_S
        self._published_at_us, self._history_s = as_of_us, self._history_s + interval_s * is_continued
        rejected_share = len(self._rejections) / max(len(self._sensor_index.sensor_quantity), 1) if is_live else 0.0
        lag.update_lag_variances(self._tables, interval_s if is_continued else 0.0, self._history_s, rejected_share)

    def create_state(self, frame: Frame, breaker_states: RecordArray, tie_table: RecordArray, is_live: bool) -> State:
        tables = self._tables
        buses = np.zeros((tables.own_count, len(BUS_COLUMNS)), ANALOG_DTYPE)
        energized = np.zeros(tables.own_count, ENERGIZED_DTYPE)
        branches = np.zeros((self._branch_count, len(BRANCH_COLUMNS)), ANALOG_DTYPE)
        labels.label_buses(tables, self._base_mva, buses, energized)
        labels.label_branches(tables, tie_table, self._base_mva, branches)
        agreement.withhold_disagreeing_ties(tables, tie_table, self._base_mva, branches)
        if is_live:
            silence.withhold_unconfirmed_values(
                tables, self._gateways.status, frame.gateway_age_us, buses, energized, breaker_states, branches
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
