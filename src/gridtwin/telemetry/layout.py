"""The arrays of a latest-value table, and the sensor groupings through which its kernels read them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US, Quality, SensorKind, Sensors, compute_max_reading_age_us
from gridtwin.model.system import System, get_gateway_areas, list_area_rows
from gridtwin.model.validation import compute_unit_scales
from gridtwin.protocol.batch import INTEGRITY_INTERVAL_US, MAX_CLOCK_LEAD_US, MAX_READING_COUNT
from gridtwin.protocol.packing import create_scratch
from gridtwin.telemetry.marks import create_marks
from gridtwin.telemetry.translation import Translator

SLOT_DTYPE = np.dtype([("stamp", "<i8"), ("value", "<f8")])
"""A sensor's newest reading; `stamp` is event_time_us << 8 | quality, and 0 without a reading."""

CONFLICT_BIT = int(Quality.FUTURE)
"""A FUTURE reading never enters a slot, so in a stamp this bit says that the identity has several values."""

BUCKET_SHIFT = 19
BUCKET_COUNT = 12
"""They span over MAX_READING_AGE_US, so of earlier reports only the last position affects a frame."""
BUCKET_DTYPE = np.dtype(
    [("number", "<i8"), ("first_open", "<i4"), ("last_open", "<i4"), ("first_closed", "<i4"), ("last_closed", "<i4")]
)
"""The reports of a breaker sensor whose event_time_us >> BUCKET_SHIFT is `number` (0.52 s). Each other field is 1
plus an offset in microseconds, or 0. Minima and maxima do not depend on arrival order, as a list of changes would."""

INTERVAL_COUNT = 32

MEMBER_DTYPE = np.dtype(
    [("sensor_index", "<u4"), ("weight", "<f4"), ("scale", "<f4"), ("max_age_ms", "<u2"), ("flags", "u1")], align=True
)
"""`scale` converts a reading to its quantity's unit, in which `weight` is 1 / (sigma^2 + deadband^2 / 3): an
unreported change is uniform within the deadband. The last two fields repeat those of TIMING_DTYPE."""

QUANTITY_RUN_DTYPE = np.dtype([("gateway", "<u4"), ("start", "<u4"), ("end", "<u4")])
"""The quantities of one area and one `quantity_gateway`, as a range of `ordered_quantities`."""
ORDERED_QUANTITY_DTYPE = np.dtype([("quantity", "<u4"), ("start", "<u4"), ("end", "<u4")])
"""A quantity and the range of its members."""

TIMING_DTYPE = np.dtype([("max_age_ms", "<u2"), ("flags", "u1")], align=True)
"""A sensor's limit of age, and its QuantityFlag.ON_CHANGE or SCANNED."""

ANALOG_INTEGRITY_INTERVAL_US = 30_000_000
"""The longest time between two reports of an analog sensor that reports on change."""
STATUS_LOOKBACK_US = INTEGRITY_INTERVAL_US + MAX_READING_AGE_US + MAX_CLOCK_LEAD_US
"""This much event time before an as-of time contains every usable breaker report."""


class TableArrays(NamedTuple):
    """Everything that applying a reading reads or writes."""

    slots: RecordArray
    marks: Int64Array
    """From `create_marks`."""
    buckets: RecordArray
    """Shape (BUCKET_COUNT, breaker_sensor_count): a ring, by `number` modulo BUCKET_COUNT."""
    earlier_reports: Int64Array
    """For each breaker sensor, event_time_us << 2 | position of its newest report that is not in the ring, or 0."""
    seen_positions: ByteArray
    """For each breaker sensor, the bitwise OR of the positions in its buckets, now or earlier."""
    status_index: IndexArray
    """For each sensor, its row in `buckets`, or -1."""
    is_breaker: BoolArray
    is_long_lived: BoolArray
    """Whether a sensor's reading can count for longer than MAX_READING_AGE_US."""
    gateway_sensor_start: IndexArray
    selected_rows: RecordArray
    """Scratch space for row numbers in `batch_readings`."""
    batch_readings: RecordArray
    """Scratch space for the readings of one batch."""


@dataclass(frozen=True)
class Groups:
    """The sensors of group g are `members[start[g]:end[g]]`, in MEMBER_DTYPE."""

    start: IndexArray
    end: IndexArray
    members: RecordArray


class TableLayout:
    """What all tables of one system share. Its arrays are writable copies, so that kernels have one signature."""

    def __init__(self, system: System, areas: Sequence[int] | None = None) -> None:
        """With `areas`, it serves only tables of those, and costs that much less."""
        sensors, partition = system.sensors, system.partition
        sensor_start = system.gateway_sensor_start[partition.gateway_start]
        rows = list_area_rows(sensor_start, areas) if areas is not None else np.arange(len(sensors), dtype=np.int32)
        self.system = system
        self.catalog = PointCatalog(system)
        self.translator = Translator(self.catalog, areas=areas)
        """Every stored entry must pass through it before it reaches a table."""
        self.is_breaker: BoolArray = np.array(sensors.kind == SensorKind.BREAKER)
        self.is_on_change: BoolArray = np.array(sensors.is_on_change, np.bool_)
        self.timing = np.zeros(len(sensors), TIMING_DTYPE)
        self.timing[rows] = _create_timing(sensors, rows)
        breaker_rows, analog_rows = rows[self.is_breaker[rows]], rows[~self.is_breaker[rows]]
        analog_lookback_us = self.get_lookback_us(analog_rows)
        self.is_long_lived: BoolArray = self.is_breaker.copy()
        self.is_long_lived[analog_rows] = analog_lookback_us > MAX_READING_AGE_US
        self.analog_lookback_us = int(analog_lookback_us.max(initial=MAX_READING_AGE_US))
        self.lookback_us = max(self.analog_lookback_us, STATUS_LOOKBACK_US)
        """The entries that overlap this much event time before an as-of time contain all of its usable readings."""
        self.is_angle: BoolArray = np.array(system.quantities.kind == SensorKind.ANGLE_DEG)
        self.status_index = np.full(len(sensors), -1, np.int32)
        self.status_index[breaker_rows] = np.arange(len(breaker_rows))
        self.sensor_gateway = np.array(sensors.gateway_index, np.int32)
        self.sensor_target_index = np.zeros(len(sensors), np.int32)
        self.sensor_target_index[rows] = system.sensor_target_index[rows]
        self.gateway_sensor_start = np.array(system.gateway_sensor_start, np.int32)
        self.gateway_start = np.array(partition.gateway_start, np.int32)
        self.quantity_start = np.array(partition.quantity_start, np.int32)
        self.breaker_start = np.array(partition.breaker_start, np.int32)
        self.sensor_start = self.gateway_sensor_start[self.gateway_start]
        self.gateway_area = get_gateway_areas(system)
        scales = compute_unit_scales(system.grid, sensors) if len(rows) else np.zeros(0)
        groups = _group_sensors(system, analog_rows, scales, self.timing, len(system.quantities))
        self.breaker_groups = _group_sensors(system, breaker_rows, scales, self.timing, len(system.breakers))
        self.quantity_gateway: IndexArray = np.zeros(len(system.quantities), np.int32)
        """The gateway of each quantity's first sensor."""
        quantities = np.flatnonzero(np.diff(groups.start))
        self.quantity_gateway[quantities] = self.sensor_gateway[
            groups.members["sensor_index"][groups.start[quantities]]
        ]
        member_quantities = np.repeat(np.arange(len(system.quantities)), np.diff(groups.start))
        pairs = np.stack(
            [self.quantity_gateway[member_quantities], self.sensor_gateway[groups.members["sensor_index"]]]
        )
        self.is_gateway_separable: BoolArray = np.ones(len(self.gateway_area), np.bool_)
        """Whether a gateway's quantities depend on no other gateway's readings."""
        self.is_gateway_separable[pairs[:, pairs[0] != pairs[1]]] = False
        self.is_gateway_separable[:1] = False  # It is also the `quantity_gateway` of quantities without sensors.
        self.max_group_size = int(np.diff(groups.start).max(initial=1))
        self._order_quantities(groups, range(len(self.sensor_start) - 1) if areas is None else sorted(areas))

    def _order_quantities(self, groups: Groups, areas: Sequence[int]) -> None:
        """Store each gateway's quantities and their members contiguously, because gateways are fused one by one."""
        quantities = list_area_rows(self.quantity_start, areas)
        quantity_area = np.searchsorted(self.quantity_start, quantities, "right") - 1
        keys = quantity_area * max(len(self.gateway_area), 1) + self.quantity_gateway[quantities]
        order = np.argsort(keys, kind="stable")
        quantities, keys = quantities[order], keys[order]
        counts = np.diff(groups.start)[quantities]
        self.ordered_quantities = ordered = np.zeros(len(quantities), ORDERED_QUANTITY_DTYPE)
        ordered["quantity"], ordered["end"] = quantities, np.cumsum(counts)
        ordered["start"] = ordered["end"] - counts
        start, end = np.zeros((2, len(groups.end)), np.int32)
        start[quantities], end[quantities] = ordered["start"], ordered["end"]
        source_rows = np.repeat((groups.start[:-1] - start)[quantities], counts) + np.arange(counts.sum())
        self.quantity_groups = Groups(start, end, groups.members.take(source_rows))
        run_starts = np.flatnonzero(np.diff(keys, prepend=-1))
        self.quantity_runs = runs = np.zeros(len(run_starts), QUANTITY_RUN_DTYPE)
        runs["gateway"], runs["start"] = self.quantity_gateway[quantities[run_starts]], run_starts
        runs["end"] = np.append(run_starts, len(keys))[1:]
        run_areas = quantity_area[order[run_starts]]
        self.area_run_start = np.searchsorted(run_areas, np.arange(len(self.quantity_start))).astype(np.int32)

    def get_lookback_us(self, sensors: NDArray[Any] | slice) -> Int64Array:
        """Return, for each of `sensors`, the age of the oldest reading that a frame needs."""
        on_change_us = ANALOG_INTEGRITY_INTERVAL_US + MAX_READING_AGE_US + MAX_CLOCK_LEAD_US
        periodic_us = 1000 * self.timing["max_age_ms"][sensors].astype(np.int64)
        analog_us = np.where(self.is_on_change[sensors], on_change_us, periodic_us)
        return np.where(self.is_breaker[sensors], STATUS_LOOKBACK_US, analog_us)

    def create_arrays(self) -> TableArrays:
        """Return empty arrays, whose pages use memory only once an area's readings are written to them."""
        sensor_count, breaker_sensor_count = len(self.is_breaker), len(self.breaker_groups.members)
        return TableArrays(
            np.zeros(sensor_count, SLOT_DTYPE),
            create_marks(sensor_count),
            np.zeros((BUCKET_COUNT, breaker_sensor_count), BUCKET_DTYPE),
            np.zeros(breaker_sensor_count, np.int64),
            np.zeros(breaker_sensor_count, np.uint8),
            self.status_index,
            self.is_breaker,
            self.is_long_lived,
            self.gateway_sensor_start,
            np.zeros(MAX_READING_COUNT + 1, np.uint32),
            create_scratch(),
        )


def _create_timing(sensors: Sensors, rows: IndexArray) -> RecordArray:
    timing = np.zeros(len(rows), TIMING_DTYPE)
    timing["max_age_ms"] = compute_max_reading_age_us(sensors, rows) // 1000
    is_analog = sensors.kind[rows] != SensorKind.BREAKER
    timing["flags"][is_analog & (sensors.scan_period_s[rows] > 0)] = QuantityFlag.SCANNED
    timing["flags"][is_analog & (sensors.is_on_change[rows] != 0)] = QuantityFlag.ON_CHANGE
    return timing


def _group_sensors(
    system: System, sensor_index: IndexArray, scales: FloatArray, timing: RecordArray, group_count: int
) -> Groups:
    group_index = system.sensor_target_index[sensor_index]
    members = np.zeros(len(sensor_index), MEMBER_DTYPE)
    members["sensor_index"] = sensor_index[np.argsort(group_index, kind="stable")]
    sigma, deadband = (column[members["sensor_index"]] for column in (system.sensors.sigma, system.sensors.deadband))
    members["scale"] = scales[members["sensor_index"]]
    members["weight"] = (
        np.clip(members["scale"] * np.hypot(sigma, np.nan_to_num(deadband) / np.sqrt(3)), 1e-18, 1e18) ** -2.0
    )
    for name in ("max_age_ms", "flags"):
        members[name] = timing[name][members["sensor_index"]]
    start = np.zeros(group_count + 1, np.int32)
    np.cumsum(np.bincount(group_index, minlength=group_count), out=start[1:])
    return Groups(start, start[1:], members)
