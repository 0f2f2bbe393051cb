"""`gridtwin gateway inspect`: what the devices send, beside the point list. It needs no cluster."""

import asyncio
import contextlib
import itertools
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from gridtwin.connectors.config import Device, load_gateway_config
from gridtwin.connectors.device_points import DevicePoints
from gridtwin.connectors.link import Link
from gridtwin.connectors.point_list import REQUIRED_COLUMNS, PointList, parse_point_list, read_point_list
from gridtwin.connectors.queues import ReadingQueues
from gridtwin.connectors.rules import convert_value
from gridtwin.connectors.samples import (
    HAS_INVALID_TIME,
    HAS_TIME,
    IS_SUMMER_TIME,
    SAMPLES,
    SampleKind,
    Session,
    split_key,
)
from gridtwin.connectors.time_zones import convert_to_utc, list_offsets
from gridtwin.connectors.warmup import warm_up_kernels
from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import Position, Quality
from gridtwin.model.times import get_system_time_us


class PointReport(NamedTuple):
    station: str
    address: str
    raw_value: str
    quality: str
    age_s: str
    """Of the newest time that the device gave, on arrival. A wrong clock or time zone shows here."""
    sensor_id: str
    value: str


class DeviceReport(NamedTuple):
    name: str
    points: list[PointReport]
    unmapped_count: int
    missing_sensor_ids: list[str]
    skipped_count: int
    error: str


class _Recorder:
    """A sink that keeps each point's last sample."""

    def __init__(self, device: Device, point_list: PointList) -> None:
        self._mapping = DevicePoints(device, point_list, ReadingQueues(0))
        self._samples: dict[int, tuple[int, int, float, int, int, int]] = {}
        self._times: dict[int, tuple[int, int, int]] = {}
        """The time, the flags and the arrival of each point's last sample that had a time."""
        self._session: Session | None = None
        self.unanswered_counts: dict[int, int] = {}
        self.link = Link(device, self._mapping.stations, self, self._keep_session)

    def add_samples(self, count: int) -> None:
        samples = SAMPLES[:count]
        self._samples.update(zip(samples["key"].tolist(), samples.tolist(), strict=True))
        timed = samples[samples["flags"] & HAS_TIME != 0]
        times = zip(timed["time_us"].tolist(), timed["flags"].tolist(), itertools.repeat(get_system_time_us()))
        self._times.update(zip(timed["key"].tolist(), times, strict=True))

    def begin_snapshot(self, station: int) -> None: ...

    def finish_snapshot(self, station: int) -> None: ...

    def declare_loss(self, station: int, quality: int, duration_us: int) -> None: ...

    def confirm_drained(self) -> None: ...

    def record_silence(self) -> None: ...

    def _keep_session(self, session: Session) -> None:
        self._session = session

    def create_report(self) -> DeviceReport:
        keys, link = self._mapping.keys, self.link
        points = [row for key in self._samples for row in self._describe_point(key)]
        points.sort(
            key=lambda point: (int(point.station), re.sub(r"\d+", lambda match: match[0].zfill(10), point.address))
        )
        unmapped_count = sum(not point.sensor_id for point in points)
        missing_ids = [name.decode() for name in self._mapping.sensor_ids[~np.isin(keys, list(self._samples))].tolist()]
        error = link.error
        if not points and not error:
            error = "no value has arrived; check `station`" if self._session else f"{link.device.host} does not answer"
        return DeviceReport(link.device.name, points, unmapped_count, missing_ids, link.skipped_count, error)

    def _format_age(self, key: int) -> str:
        if key not in self._times:
            return ""
        (local_us, flags, arrival_us), offsets = self._times[key], list_offsets(self.link.device.get_time_zone())
        time_us = convert_to_utc(offsets, local_us, bool(flags & IS_SUMMER_TIME), arrival_us)
        return f"{(arrival_us - time_us) / 1e6:.3f}" if time_us and not flags & HAS_INVALID_TIME else "invalid"

    def _describe_point(self, key: int) -> Iterator[PointReport]:
        assert self._session is not None
        _, _, raw_value, kind, quality, _ = self._samples[key]
        quality_text = (Quality(quality).name or "good").lower()
        raw_text = Position(int(raw_value)).name.lower() if kind == SampleKind.DOUBLE else f"{raw_value:.7g}"
        address = self._session.format_address(key)
        fields = str(split_key(key)[0]), address, raw_text, quality_text, self._format_age(key)
        rows = range(*np.searchsorted(self._mapping.keys, [key, key + 1]))
        if not rows:
            yield PointReport(*fields, "", "")
        for row in rows:
            point = self._mapping.points[row]
            point["is_breaker"] = kind in (SampleKind.SINGLE, SampleKind.DOUBLE)
            value = convert_value(point, kind, raw_value)
            text = Position(int(value)).name.lower() if point["is_breaker"] else f"{value:.7g}"
            yield PointReport(*fields, self._mapping.sensor_ids[row].decode(), text)


def inspect_devices(config_path: Path, names: Sequence[str], duration_s: float) -> list[DeviceReport]:
    """Connect once to each of the named devices, or to all, for `duration_s`."""
    config = load_gateway_config(config_path)
    if unknown := set(names) - {device.name for device in config.devices}:
        raise InvalidInputError(f"{config_path} has no device {min(unknown)!r}")
    if config.points is None:
        point_list = parse_point_list(",".join(REQUIRED_COLUMNS).encode(), config.devices)
    else:
        point_list = read_point_list(Path(config.points), config.devices)
    recorders = [_Recorder(device, point_list) for device in config.devices if device.name in names or not names]
    warm_up_kernels()

    async def record_samples() -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_s):
                await asyncio.gather(*(recorder.link.run_connection() for recorder in recorders))

    asyncio.run(record_samples())
    return [recorder.create_report() for recorder in recorders]
