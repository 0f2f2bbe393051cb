"""A Timeline whose readings can arrive late, and its past states as a history node computes them."""

import math
from dataclasses import astuple

import numpy as np

from gridtwin.history.estimator import VERSION_OFFSETS_US, PastEstimate, Version
from gridtwin.history.procedure import run_procedure
from gridtwin.model.sensors import Readings
from gridtwin.model.tables import select_rows
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable
from tests.estimation.support import AS_OF_US
from tests.estimation.timeline import Timeline


def convert_time(time_s):
    return AS_OF_US + round(time_s * 1e6)


class LateTimeline(Timeline):
    """The readings of `late_sensors`, and the readings and claims of `late_gateways`, wait until those are cleared."""

    def __init__(self, system, seed=0):
        super().__init__(system, seed)
        self.late_gateways, self.late_sensors, self.lookback_us = set(), set(), math.inf
        self._layout, self._areas = TableLayout(system), range(system.partition.area_count)
        self._complete_table, self._pending, self._deliveries = self._table, [], []
        self.restart_telemetry()

    def _send_readings(self):
        table, self._table = self._table, self._complete_table
        super()._send_readings()
        self._table, sensors = table, self.system.sensors
        is_online = ~np.isin(sensors.gateway_id.astype(str), list(self.late_gateways))
        is_late = ~is_online[sensors.gateway_index] | np.isin(self.sensor_ids, list(self.late_sensors))
        readings = concatenate_readings([*self._pending, self.readings[-1]])
        self._pending = [select_rows(readings, is_late[readings.sensor_index])]
        table.intervals[is_online, 0, 1] = self._complete_table.intervals[is_online, 0, 1]
        self.deliver_readings(select_rows(readings, ~is_late[readings.sensor_index]))

    def deliver_readings(self, readings):
        self._table.advance_time(self.as_of_us)
        self._table.add_readings(readings)
        self._deliveries.append((self.as_of_us, readings, self._table.intervals.copy()))

    def build_frames(self, time_us, known_at_us=math.inf):
        deliveries = [item for item in self._deliveries if item[0] <= known_at_us]
        readings = concatenate_readings([item[1] for item in deliveries])
        table = TelemetryTable(self._layout, self._areas, time_us)
        ages_us = time_us - readings.event_time_us
        table.add_readings(select_rows(readings, (ages_us >= 0) & (ages_us <= self.lookback_us)))
        table.intervals[:] = deliveries[-1][2]
        return dict(enumerate(table.build_frames(self._areas, time_us)))

    def find_version(self, time_us):
        samples = [sample for sample in self.samples if convert_time(sample.time_s) <= time_us]
        return (
            Version(convert_time(samples[-1].time_s), samples[-1].state, samples[-1].checkpoints) if samples else None
        )

    def compute_past_state(self, time_s):
        """Return the state at `time_s` as known now. Its base lacks the readings of the last INTERVAL_S."""
        time_us = convert_time(time_s)
        versions = [self.find_version(time_us + offset_us - 1) for offset_us in VERSION_OFFSETS_US]
        estimate = PastEstimate(self.system, time_us, self.build_frames(time_us), versions)

        def build_frames(request):
            return self.build_frames(request.time_us, versions[0].as_of_us if request.is_as_known_at_base else math.inf)

        return run_procedure(estimate, build_frames, self.find_version(math.inf))


def concatenate_readings(parts):
    return Readings(*map(np.concatenate, zip(*map(astuple, parts), strict=True)))
