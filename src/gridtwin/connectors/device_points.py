"""The state of one device's mapped points, and the sink that applies `rules` to it."""

from collections.abc import Callable, Sequence

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.connectors import rules
from gridtwin.connectors.config import Device, PolledDevice
from gridtwin.connectors.event_log import EventLog, compute_device_id
from gridtwin.connectors.point_list import PointList
from gridtwin.connectors.point_state import GROUP_DTYPE, LINK_DTYPE, POINT_DTYPE
from gridtwin.connectors.queues import ReadingQueues
from gridtwin.connectors.samples import ALL_STATIONS, HAS_TIME, SAMPLES, STATION_SHIFT
from gridtwin.connectors.time_zones import list_offsets
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_monotonic_time_us, get_system_time_us

DEFAULT_MAX_UNCHANGED_S = 30.0
"""Applies to a front end, a link with several stations or gateways: that it answers says nothing about them."""
DEFAULT_MAX_STALE_S = 4.0
"""Applies where the device's own times show that its values are old, or where they had changed continuously."""
MAX_DURATION_S = 1e9


class DevicePoints:
    """The caller sets `sensor_index`, `is_breaker` and `is_repeated` of `points` before the first sample."""

    def __init__(
        self,
        device: Device,
        point_list: PointList,
        queues: ReadingQueues,
        clock: Callable[[], int] = get_system_time_us,
        monotonic_clock: Callable[[], int] = get_monotonic_time_us,
    ) -> None:
        rows = point_list.get_rows(device.name)
        self.sensor_ids = point_list.sensor_id[rows]
        self.keys = point_list.key[rows]
        self.points: RecordArray = np.zeros(len(rows), POINT_DTYPE)
        for name in ("scale", "offset", "is_inverted", "gateway_index"):
            self.points[name] = getattr(point_list, name)[rows]
        self.points["quality"], self.points["good_value"] = Quality.COMMUNICATION_LOST, np.nan
        self.gateway_indices = np.unique(self.points["gateway_index"])
        group_keys = self.keys >> STATION_SHIFT << 32 | self.points["gateway_index"]
        group_keys, self.points["group_index"] = np.unique(group_keys, return_inverse=True)
        self.groups: RecordArray = np.zeros(len(group_keys), GROUP_DTYPE)
        self.groups["station"], self.groups["gateway_index"] = np.divmod(group_keys, 1 << 32)
        self.groups["is_outstation"] = len(self.groups) == 1 and device.max_unchanged_s in (None, np.inf)
        self._links: RecordArray = np.zeros(1, LINK_DTYPE)
        self._link = self._links[0]
        self._link["has_queue"] = isinstance(device, PolledDevice)
        self.outcome_counts = np.zeros(len(rules.OUTCOMES), np.int64)
        self.device_id = compute_device_id(device.name)
        self.event_log: EventLog | None = None
        self.unanswered_counts: dict[int, int] = {}
        self.loss_count = 0
        self.needs_snapshot = False
        stations, starts, counts = np.unique(self.keys >> STATION_SHIFT, return_index=True, return_counts=True)
        self.stations: list[int] = stations.tolist()
        self._station_points = {ALL_STATIONS: self.points}
        for station, start, count in zip(self.stations, starts, counts, strict=True):
            self._station_points[station] = self.points[start : start + count]
        self._queues, self._clock, self._monotonic_clock = queues, clock, monotonic_clock
        self._offsets = list_offsets(device.get_time_zone())
        self._flag_mask = 0xFF if device.has_usable_times() else 0xFF ^ HAS_TIME
        max_fan_out = int(np.unique(self.keys, return_counts=True)[1].max(initial=1))
        self._max_readings_per_sample = rules.MAX_READINGS_PER_SAMPLE * max_fan_out
        max_unchanged_s = device.max_unchanged_s or (DEFAULT_MAX_UNCHANGED_S if len(self.groups) > 1 else np.inf)
        self.groups["max_unchanged_us"] = min(max_unchanged_s, MAX_DURATION_S) * 1e6
        self.groups["max_stale_us"] = min(device.max_unchanged_s or DEFAULT_MAX_STALE_S, MAX_DURATION_S) * 1e6
        self._max_unconfirmed_us = round(device.get_max_unconfirmed_s() * 1e6)

    def add_samples(self, count: int) -> None:
        now_us = self._clock()
        if self.event_log is not None:
            self.event_log.add_events(self.device_id, count, now_us)
        self.apply_samples(count, now_us)

    def apply_samples(self, count: int, now_us: int) -> None:
        queues = self._queues
        queues.reserve_entries(count * self._max_readings_per_sample)
        self.needs_snapshot |= rules.apply_samples(
            queues.entries,
            queues.lists,
            self.keys,
            self.points,
            self.groups,
            self._links,
            self.outcome_counts,
            self._offsets,
            SAMPLES,
            count,
            self._flag_mask,
            now_us,
            self._monotonic_clock(),
        )

    def begin_snapshot(self, station: int) -> None:
        rules.begin_snapshot(self._get_points(station), self._clock())

    def finish_snapshot(self, station: int) -> None:
        points, queues = self._get_points(station), self._queues
        queues.reserve_entries(rules.MAX_READINGS_PER_VOID * len(points))
        drained_us = self._link["drained_us"]
        rules.finish_snapshot(queues.entries, queues.lists, points, self.groups, self._links, *self._read_clocks())
        if self._link["drained_us"] > drained_us:
            self._restore_undated_points()

    def confirm_drained(self) -> None:
        self._link["drained_us"] = self._link["silent_us"] = self._clock()
        self._restore_undated_points()

    def record_silence(self) -> None:
        self._link["silent_us"] = self._clock() - 1

    def declare_loss(self, station: int, quality: int, duration_us: int) -> None:
        points, queues = self._get_points(station), self._queues
        if station == ALL_STATIONS:
            for name in ("drained_us", "silent_us", "matched_count", "unmatched_count", "coarse_count"):
                self._link[name] = 0
        self.loss_count += bool((points["quality"] == 0).any())
        queues.reserve_entries(rules.MAX_READINGS_PER_VOID * len(points))
        rules.declare_loss(queues.entries, queues.lists, points, int(quality), duration_us, *self._read_clocks())

    def expire_points(self) -> bool:
        """Return whether a group has just frozen."""
        queues, times_us = self._queues, (self._max_unconfirmed_us, *self._read_clocks())
        queues.reserve_entries(rules.MAX_READINGS_PER_VOID * len(self.points))
        has_frozen, has_recovered = rules.expire_points(
            queues.entries, queues.lists, self.points, self.groups, *times_us
        )
        self.needs_snapshot |= has_recovered
        return has_frozen

    def list_fast_stations(self) -> list[int]:
        stations: list[int] = self.groups["station"][self.groups["is_clock_fast"]].tolist()
        return stations

    def mark_fast_stations(self, stations: list[int]) -> None:
        rows = np.isin(self.groups["station"], stations)
        self.groups["is_clock_fast"][rows], self.groups["untimely_us"][rows] = True, self._monotonic_clock()

    def _restore_undated_points(self) -> None:
        if self._link["has_undated_event"]:
            self._link["has_undated_event"], self.needs_snapshot = False, True

    def _read_clocks(self) -> tuple[int, int]:
        return self._clock(), self._monotonic_clock()

    def _get_points(self, station: int) -> RecordArray:
        points = self._station_points.get(station)
        return self.points[:0] if points is None else points


def recover_events(event_log: EventLog, devices: Sequence[DevicePoints]) -> None:
    """Give `event_log` to the devices, and report what an earlier process has left in it like buffered events."""
    by_id = {points.device_id: points for points in devices}
    for points in devices:
        points.event_log = event_log
        points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    for device_id, sample_count, received_us in event_log.load_events():
        if device_id in by_id:
            by_id[device_id].apply_samples(sample_count, received_us)
    for points in devices:
        points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
