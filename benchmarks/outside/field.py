"""One run: the true states, every reading, and the `verification.field.Field` through which the checker sees them."""

import copy
from dataclasses import replace

import numpy as np
from pandapower.pypower import idx_brch, idx_bus

from benchmarks.outside.network import Network
from gridtwin.model.sensors import Position, Readings, SensorKind, compute_max_reading_age_us
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import find_home_buses
from gridtwin.protocol import batch
from gridtwin.simulator.simulation import Truth
from gridtwin.verification.field import list_cells

TICK_US = 20_000
WARMUP_S = 6.0
FAULT_S = 8.0
END_S = 17.0
FLOW_INTERVAL_S = 0.5
LOAD_DRIFT_PER_S = 0.001
MAX_RESPONSE_TICK_COUNT = 5
"""A transducer follows the grid up to this much later, so the reports of one event are up to 100 ms apart."""
EXCEPTION_SIGMAS = 3.0
REPORT_INTERVAL_S = 1.0
BREAKER_REPEAT_S = 9.0
INTEGRITY_POLL_S = 30.0
DELIVERY_US = 20_000


class OutsideField:
    """A fault appends to `changes` and `distortions`, or sets `clock_offsets_us`, before `generate_readings`."""

    def __init__(self, system, random, start_time_us):
        self.system, self.random, self.start_time_us = system, random, start_time_us
        self.network, sensors = Network(system.grid), system.sensors
        self.base_flow = self.network.solve_flow()
        self.home_buses = find_home_buses(system.grid, sensors.kind, sensors.element_index, sensors.side)
        self.is_analog = sensors.kind != SensorKind.BREAKER
        self.base_values = self._measure_flow(self.base_flow)
        self.times_s = np.arange(0, END_S, TICK_US / 1e6)
        self.fault_tick = round(FAULT_S * 1e6 / TICK_US)
        self.flow_interval_s = FLOW_INTERVAL_S
        self.changes = []
        """Functions of (network, time_s) that modify the true network."""
        self.distortions = []
        """Functions of (signals, noise), both of shape (tick_count, sensor_count), that modify them."""
        self.clock_offsets_us = np.zeros(len(sensors.gateway_id), np.int64)
        self.outages_s = np.zeros((len(sensors.gateway_id), 2))
        self.notes = []

    @property
    def measurement_start_us(self):
        return self.get_time_us(WARMUP_S)

    @property
    def flow_times_us(self):
        return self.start_time_us + self._flow_ticks * TICK_US

    def get_time_us(self, time_s):
        return self.start_time_us + round(time_s * 1e6)

    def _measure_flow(self, flow):
        sensors = self.system.sensors
        bus, branch = self.home_buses, np.where(sensors.kind >= SensorKind.P_FLOW_MW, sensors.element_index, 0)
        ends, injections = flow.ends[branch, sensors.side], flow.injections[bus]
        position = np.where(flow.is_closed[branch], Position.CLOSED, Position.OPEN)
        by_kind = [np.abs(flow.voltages[bus]), 0, injections.real, injections.imag, ends.real, ends.imag, 0, position]
        return np.choose(sensors.kind, by_kind)

    def _solve_flows(self):
        self._flow_ticks = np.round(np.arange(0, END_S, self.flow_interval_s) * 1e6 / TICK_US).astype(np.int64)
        drift = self.random.normal(0, LOAD_DRIFT_PER_S, (len(self.network.bus), 1))
        self._networks = []
        for time_s in self.times_s[self._flow_ticks]:
            network = copy.deepcopy(self.network)
            network.bus[:, [idx_bus.PD, idx_bus.QD]] *= 1 + drift * time_s
            for change in self.changes:
                change(network, time_s + 1e-6)
            self._networks.append(network)
        self._flows = [network.solve_flow() for network in self._networks]

    def generate_readings(self):
        self._solve_flows()
        sensors, random, ticks = self.system.sensors, self.random, np.arange(len(self.times_s))
        seen_ticks = np.maximum(ticks[:, None] - random.integers(0, MAX_RESPONSE_TICK_COUNT + 1, len(sensors)), 0)
        rows = np.searchsorted(self._flow_ticks, seen_ticks, "right") - 1
        true_signals = np.take_along_axis(np.array([self._measure_flow(flow) for flow in self._flows]), rows, 0)
        sigma = np.nan_to_num(sensors.sigma)
        true_noise = random.normal(size=true_signals.shape) * sigma
        signals, noise = true_signals.copy(), true_noise.copy()
        for distort in self.distortions:
            distort(signals, noise)
        is_corrupt = (signals != true_signals) | (noise != true_noise)
        is_corrupt |= self.clock_offsets_us[sensors.gateway_index] != 0
        self.is_ever_corrupt = is_corrupt.any(axis=0)

        is_scanned = np.isfinite(sensors.scan_period_s)
        periods_s = np.select(
            [~self.is_analog, sensors.is_on_change, is_scanned],
            [BREAKER_REPEAT_S, INTEGRITY_POLL_S, sensors.scan_period_s],
            REPORT_INTERVAL_S,
        )
        periods = np.round(periods_s * 1e6 / TICK_US).astype(int)
        phases = random.integers(0, 1 << 20, len(self.clock_offsets_us))[sensors.gateway_index]
        is_sent = (ticks[:, None] + np.where(is_scanned, phases, random.integers(0, periods))) % periods == 0
        is_sent[0] = True
        thresholds = np.where(is_scanned, np.inf, np.fmin(sensors.deadband, EXCEPTION_SIGMAS * sigma))
        last_signals = signals[0].copy()
        for tick in ticks:
            is_sent[tick] |= np.abs(signals[tick] - last_signals) > thresholds
            last_signals[is_sent[tick]] = signals[tick, is_sent[tick]]
        tick, sensor = np.nonzero(is_sent)
        gateway, time_us = sensors.gateway_index[sensor], tick * TICK_US + 1

        self.flush_intervals_us = np.round(np.nan_to_num(sensors.gateway_flush_interval_s, nan=0.1) * 1e6).astype(
            np.int64
        )
        self._phases_us = random.integers(0, self.flush_intervals_us)
        flush_us = time_us + (self._phases_us[gateway] - time_us) % self.flush_intervals_us[gateway]
        is_kept = self.is_online(gateway, flush_us)
        self._flush_us, self._is_corrupt = flush_us[is_kept], is_corrupt[tick, sensor][is_kept]
        value = (signals + noise)[tick, sensor].astype(np.float32).astype(np.float64)
        readings = Readings(sensor, time_us + self.clock_offsets_us[gateway], value, np.zeros(len(tick), np.uint8))
        self.readings = select_rows(readings, is_kept)

    def is_online(self, gateway, offset_us):
        return (offset_us < 1e6 * self.outages_s[gateway, 0]) | (offset_us >= 1e6 * self.outages_s[gateway, 1])

    def list_flushes(self):
        """Return (time of sending, gateway, interval's start and end on its clock, readings), in the order of time."""
        flushes, gateways = [], self.system.sensors.gateway_index[self.readings.sensor_index]
        for gateway, (phase_us, interval_us) in enumerate(zip(self._phases_us, self.flush_intervals_us, strict=True)):
            is_own, epoch_us = gateways == gateway, self.start_time_us + self.clock_offsets_us[gateway]
            own, times_us = select_rows(self.readings, is_own), np.arange(phase_us, END_S * 1e6, interval_us, np.int64)
            own = replace(own, event_time_us=own.event_time_us + self.start_time_us)
            starts = np.searchsorted(self._flush_us[is_own], [times_us, times_us + 1])
            for time_us, start, end in zip(times_us.tolist(), *starts, strict=True):
                if self.is_online(gateway, time_us):
                    claim_us = epoch_us + time_us - interval_us, epoch_us + time_us
                    flushes.append(
                        (self.start_time_us + time_us, gateway, *claim_us, select_rows(own, slice(start, end)))
                    )
        return sorted(flushes, key=lambda flush: flush[:2])

    def _find_row(self, time_us):
        return max(int(np.searchsorted(self.flow_times_us, time_us, "right")) - 1, 0)

    def get_true_cells(self, time_us, cells):
        truth = self.get_truth(time_us)
        return list_cells(truth.buses, truth.branches)[cells]

    def get_truth(self, time_us):
        flow, grid, breakers = self._flows[self._find_row(time_us)], self.system.grid, self.system.breakers
        voltages, injections = flow.voltages[: len(grid.buses)], flow.injections[: len(grid.buses)]
        ends, is_closed = flow.ends[: len(grid.branches)], flow.is_closed[: len(grid.branches)]
        return Truth(
            np.column_stack([np.abs(voltages), np.angle(voltages, deg=True), injections.real, injections.imag]),
            np.column_stack([ends.view(np.float64), 100 * np.abs(ends).max(axis=1) / grid.branches.rating_mva]),
            np.zeros(len(voltages), np.int32),
            np.column_stack([is_closed, is_closed]),
            np.where(is_closed[breakers.branch_index], Position.CLOSED, Position.OPEN).astype(np.uint8),
        )

    def get_true_grid(self, time_us):
        """Return the model with the true taps, shunts and loads. It keeps the model's connections."""
        network, grid = self._networks[self._find_row(time_us)], self.system.grid
        bus, branch = network.bus[: len(grid.buses)], network.branch[: len(grid.branches)]
        buses = replace(
            grid.buses,
            shunt_susceptance_pu=bus[:, idx_bus.BS] / grid.base_mva,
            is_zero_injection=grid.buses.is_zero_injection & (bus[:, idx_bus.PD] == 0),
        )
        return replace(grid, buses=buses, branches=replace(grid.branches, ratio=branch[:, idx_brch.TAP]))

    def _find_usable_rows(self, as_of_us, delivered_by_us):
        sensors, readings = self.system.sensors, self.readings
        as_of_us, delivered_by_us = as_of_us - self.start_time_us, delivered_by_us - self.start_time_us
        rows = np.flatnonzero((readings.event_time_us <= as_of_us) & (self._flush_us <= delivered_by_us))[::-1]
        index, first = np.unique(readings.sensor_index[rows], return_index=True)
        rows, gateway = rows[first], sensors.gateway_index[index]
        outage_start_us = np.where(self.is_online(gateway, as_of_us), as_of_us, 1e6 * self.outages_s[gateway, 0])
        confirmed_us = np.where(sensors.is_on_change[index], outage_start_us, readings.event_time_us[rows])
        return rows[as_of_us - confirmed_us <= compute_max_reading_age_us(sensors)[index]]

    def _select_readings(self, rows):
        readings = select_rows(self.readings, rows)
        return replace(readings, event_time_us=readings.event_time_us + self.start_time_us)

    def get_delivered_readings(self, as_of_us, delivered_by_us, gateways=None):
        rows = self._find_usable_rows(as_of_us, delivered_by_us)
        if gateways is not None:
            rows = rows[np.isin(self.system.sensors.gateway_index[self.readings.sensor_index[rows]], gateways)]
        return self._select_readings(rows), self._is_corrupt[rows], np.zeros(len(rows), bool)

    def get_reference_readings(self, as_of_us, delivered_by_us):
        rows = self._find_usable_rows(as_of_us, delivered_by_us)
        return self._select_readings(rows[~self._is_corrupt[rows]])


class OutsideFleet:
    """Turns the flushes into the entries that a log node would store."""

    def __init__(self, field):
        self._first_sensors, self._flushes = field.system.gateway_sensor_start, field.list_flushes()[::-1]

    def take_entries(self, now_us):
        messages = []
        while self._flushes and self._flushes[-1][0] + DELIVERY_US <= now_us:
            _, gateway, from_us, until_us, readings = self._flushes.pop()
            body, header = np.zeros(len(readings), batch.READING_DTYPE), np.zeros(1, batch.HEADER_DTYPE)
            offsets_us = readings.event_time_us - from_us
            body["wire_index"] = readings.sensor_index - self._first_sensors[gateway]
            body["value"], body["stamp"] = readings.value, offsets_us << 8
            header["size"], header["reading_count"] = batch.HEADER_SIZE + body.nbytes, len(body)
            header["gateway_index"], header["newest_offset_us"] = gateway, offsets_us.max(initial=-1)
            header["base_time_us"], header["reported_from_us"], header["reported_until_us"] = from_us, from_us, until_us
            messages += [header.tobytes(), body.tobytes()]
        return [b"".join(messages)] if messages else []
