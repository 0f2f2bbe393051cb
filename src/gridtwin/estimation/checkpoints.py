"""An area's checkpoint: what it knows from the order of past events, and no later frame shows.

Each version stores one for each area, so that moving the area makes no value more certain. Its records are sparse, and
name their elements by permanent keys, so that they apply to another model and to an excerpt of the grid.
"""

import itertools
import math
import struct
from collections.abc import Callable, Iterable, Mapping
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.columns import Columns
from gridtwin.errors import InvalidInputError
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_helper,
    compile_inline,
    make_unsigned,
    widen_integer,
)
from gridtwin.estimation.explanations.hidden_openings import HiddenOpeningDetector
from gridtwin.estimation.measurements.failures import FailureDetector
from gridtwin.estimation.measurements.setting_changes import CHANGE_HISTORY_DTYPE, SettingChanges
from gridtwin.estimation.network.layout import CLOSED, OPEN, UNREPORTED, Tables
from gridtwin.estimation.network.operations import OperationHistory
from gridtwin.estimation.network.reports import DOUBTED_DROP_MEMORY_US, has_dropped
from gridtwin.estimation.parameters import MAX_CONFIRMATION_DELAY_US, MIN_LONE_STEP_SIGMAS, SENSOR_COST, STEP_MEMORY_US
from gridtwin.model.catalog import get_sensor_keys, list_element_keys
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows
from gridtwin.structs import Struct, define_struct

FORMAT_VERSION = 1
_HEADER = struct.Struct("<Bq?f5I")
"""The format version, the as-of time, whether any breaker has reported, the rate of the angles in an island with a
slack bus (NaN if unknown), and the row count of each table. The tables are followed by the keys of the buses at
which a hidden opening is suspected, and then by any sections."""
_SECTION_HEADER = struct.Struct("<qII")
"""_SECTION_MARKER, the Section, and the size of the payload, which is padded to a multiple of 8 bytes. During an
upgrade, a history node of 0.4.0 reads a section as further keys, which at worst adds an explanation to a search."""
_SECTION_MARKER = np.iinfo(np.int64).min
_END_FIELDS = [
    *((name, "<i8") for name in ("opened_at_us", "refuted_at_us", "confirmed_at_us")),
    ("switched_flow", "<f4"),
    *((name, "?") for name in ("is_doubted", "is_refuted", "may_be_cut", "has_been_closed", "is_inferred_open")),
]
_CONCLUSION_FIELDS = [
    ("plausible", "u1"),
    ("assumed_report", "u1"),
    ("assumed_far_report", "u1"),
    ("is_distrusted", "?"),
]
"""They apply until the adopting worker has searched."""
_BREAKER_DTYPE = np.dtype(
    [("key", "<i8"), ("changed_at_us", "<i8"), ("position", "u1"), *_END_FIELDS, *_CONCLUSION_FIELDS]
)
"""A breaker without a record has long reported the model's position, and nothing doubts that."""
_SETTLED_DOUBT = -1
"""The `refuted_at_us` with which release 0.4.0 stored a settled doubt about a closed report."""
STATUS_DOUBT_DTYPE = np.dtype(
    [
        ("key", "<i8"),
        ("since_us", "<i8"),  # Of the first version with the doubt.
        ("until_us", "<i8"),  # Of the latest.
        ("position", "u1"),  # The doubted report; 0 without a doubt.
        ("is_settled", "?"),
    ]
)
"""See `publication.status_latch`."""
_BUS_DTYPE = np.dtype([("key", "<i8"), ("dead_until_us", "<i8"), ("restored_at_us", "<i8"), ("had_slack", "?")])
"""For a bus that was just restored, or that has an angle sensor and no path to a slack bus."""
_FACT_FIELDS = [
    ("value", "<f8"),
    *((name, "<i8") for name in ("time_us", "step_time_us", "step_start_us")),
    *((name, "<f4") for name in ("variance", "step_size")),
    ("fingerprint", "<u2"),
    ("flags", "u1"),
    *((name, "?") for name in ("is_repeated", "is_transformed", "is_misscaled")),
]
_QUANTITY_DTYPE = np.dtype([("key", "<i8"), ("is_frozen", "?"), *_FACT_FIELDS])
"""For a reading that is transformed, of a failed gateway, of a flow that has just ended, or with an unchecked step."""
_SETTING_DTYPE = np.dtype([("key", "<i8"), ("position", "<f4")])
"""A setting without a record has reported the model's position."""
_CHANGE_FIELDS = [
    *((name, "<i8") for name in ("start_us", "end_us")),
    *((name, "<f4") for name in ("old_position", "new_position")),
    ("injection", "<c8"),
]
_CHANGE_DTYPE = np.dtype([("key", "<i8"), *_CHANGE_FIELDS])
_DTYPES = _BREAKER_DTYPE, _BUS_DTYPE, _QUANTITY_DTYPE, _SETTING_DTYPE, _CHANGE_DTYPE


class Section(IntEnum):
    """An optional array of records with permanent keys. The numbers are stored: append only."""

    UNCONFIRMED_VALUES = 1
    """`confirmation.DOUBT_DTYPE`."""
    FLUSH_INTERVALS = 2
    """`states.FLUSH_INTERVAL_DTYPE`."""
    STATUS_DOUBTS = 3
    DISPUTES = 4
    """`disputes.DISPUTE_DTYPE`."""
    INJECTIONS = 5
    """See `topology.injections`."""


def encode_section(section: int, payload: bytes) -> bytes:
    """Return the bytes to append to a checkpoint. An empty `payload` needs none."""
    if not payload:
        return b""
    return b"".join([_SECTION_HEADER.pack(_SECTION_MARKER, section, len(payload)), payload, bytes(-len(payload) % 8)])


def read_section(checkpoint: bytes, section: Section) -> bytes:
    """Return the payload of `section`. It is empty if `checkpoint` is, or lacks the section."""
    return _read_sections(checkpoint).get(section, b"")


def _read_sections(checkpoint: bytes) -> dict[int, bytes]:
    offset, sections = _find_offsets(checkpoint)[-1] if checkpoint else 0, {}
    while offset < len(checkpoint):
        _, number, size = _SECTION_HEADER.unpack_from(checkpoint, offset)
        offset += _SECTION_HEADER.size
        sections[number] = checkpoint[offset : offset + size]
        offset += size + -size % 8
    return sections


def _read_tables(checkpoint: bytes) -> list[RecordArray]:
    """Return one table for each of _DTYPES, and the keys of the suspected buses."""
    bounds = zip(itertools.pairwise(_find_offsets(checkpoint)), (*_DTYPES, np.dtype("<i8")), strict=True)
    return [np.frombuffer(checkpoint[start:stop], dtype) for (start, stop), dtype in bounds]


def merge_checkpoints(
    checkpoints: Iterable[bytes],
    convert_quantities: Callable[[RecordArray], RecordArray],
    section_converters: Mapping[int, Callable[[bytes], bytes]],
) -> bytes:
    """Return one checkpoint with all records of `checkpoints`, and the as-of time and rate of the first that has any.

    `convert_quantities` is applied to each table whose keys are `CheckpointKeys.quantities`.
    """
    if not (checkpoints := [item for item in checkpoints if item]):
        return b""
    tables = [np.concatenate(parts) for parts in zip(*map(_read_tables, checkpoints), strict=True)]
    tables[2:5] = map(convert_quantities, tables[2:5])
    _, times_us, report_flags, rates, *_ = zip(*map(_HEADER.unpack_from, checkpoints), strict=True)
    parts = [_HEADER.pack(FORMAT_VERSION, times_us[0], any(report_flags), rates[0], *map(len, tables[:-1]))]
    parts += [table.tobytes() for table in tables]
    sections = [_read_sections(item) for item in checkpoints]
    for number in sorted({number for item in sections for number in item}):
        payload = b"".join(item.get(number, b"") for item in sections)
        parts.append(encode_section(number, section_converters.get(number, bytes)(payload)))
    return b"".join(parts)


def read_status_doubts(checkpoint: bytes) -> RecordArray:
    """Return STATUS_DOUBT_DTYPE, also for a checkpoint of release 0.4.0."""
    start, stop = _find_offsets(checkpoint)[:2]
    breakers = np.frombuffer(checkpoint[start:stop], _BREAKER_DTYPE)
    doubts = _create_records(STATUS_DOUBT_DTYPE, breakers["key"][breakers["refuted_at_us"] == _SETTLED_DOUBT])
    doubts["position"], doubts["is_settled"] = CLOSED, True
    return np.concatenate([doubts, np.frombuffer(read_section(checkpoint, Section.STATUS_DOUBTS), STATUS_DOUBT_DTYPE)])


def _find_offsets(checkpoint: bytes) -> list[int]:
    """Return the offsets of the tables, of the suspected buses and of the sections."""
    if checkpoint[0] != FORMAT_VERSION:
        raise InvalidInputError(f"a checkpoint has format_version={checkpoint[0]}; expected {FORMAT_VERSION}")
    counts = _HEADER.unpack_from(checkpoint)[-len(_DTYPES) :]
    sizes = (count * dtype.itemsize for count, dtype in zip(counts, _DTYPES, strict=True))
    offsets = list(itertools.accumulate(sizes, initial=_HEADER.size))
    words = np.append(np.frombuffer(checkpoint, "<i8", offset=offsets[-1]), _SECTION_MARKER)
    return [*offsets, offsets[-1] + words.itemsize * int((words == _SECTION_MARKER).argmax())]


class CheckpointKeys(NamedTuple):
    """The permanent keys of an area's rows. That of a quantity is the lowest of its sensors'."""

    breakers: Int64Array
    buses: Int64Array
    quantities: Int64Array


def list_checkpoint_keys(system: System, area: int) -> CheckpointKeys:
    partition = system.partition
    sensors = np.arange(*system.gateway_sensor_start[partition.gateway_start[area : area + 2]])
    sensors = sensors[system.sensors.kind[sensors] != SensorKind.BREAKER]
    first, stop = partition.quantity_start[area : area + 2]
    quantities = np.full(stop - first, np.iinfo(np.int64).max)
    np.minimum.at(quantities, system.sensor_target_index[sensors] - first, get_sensor_keys(system, sensors))
    breakers, buses = (slice(*start[area : area + 2]) for start in (partition.breaker_start, partition.bus_start))
    return CheckpointKeys(
        list_element_keys(system, "breaker", breakers), list_element_keys(system, "bus", buses), quantities
    )


class AreaHistory(NamedTuple):
    """What holds an area's past besides its tables."""

    operations: OperationHistory
    setting_changes: SettingChanges
    failures: FailureDetector
    hidden_openings: HiddenOpeningDetector


def _copy_fields(target: RecordArray | Columns, rows: Int64Array | slice, source: RecordArray) -> None:
    """Copy the fields that both types have from `source` into `target[rows]`."""
    for name in set(target.dtype.names or ()) & set(source.dtype.names or ()):
        target[name][rows] = source[name]


def _create_records(dtype: np.dtype[np.void], keys: Int64Array, *sources: RecordArray) -> RecordArray:
    records = np.zeros(len(keys), dtype)
    records["key"] = keys
    for source in sources:
        _copy_fields(records, slice(None), source)
    return records


def _find_records(records: RecordArray, keys: Int64Array) -> tuple[Int64Array, RecordArray]:
    """Return the rows of `keys` that have a record, and those records."""
    rows, is_found = find_rows(keys, records["key"])
    return rows[is_found].astype(np.int64), records[is_found]


@define_struct
class CheckpointCodec(Struct):
    _tables: Tables
    _quantity_map: RecordArray
    _breaker_keys: Int64Array
    _bus_keys: Int64Array
    _quantity_keys: Int64Array
    _breaker_ends: Int64Array
    _is_closed: BoolArray
    """For each breaker, in the model."""
    _has_angle: BoolArray
    _breaker_records: RecordArray
    _bus_records: RecordArray
    _quantity_records: RecordArray

    def __init__(self, system: System, area: int, tables: Tables, quantity_map: RecordArray) -> None:
        self._tables, self._quantity_map = tables, quantity_map
        self._keys, self._base_mva = list_checkpoint_keys(system, area), system.grid.base_mva
        self._breaker_keys, self._bus_keys, self._quantity_keys = (np.array(keys, np.int64) for keys in self._keys)
        self._setting_keys = self._keys.quantities[len(quantity_map) :]
        ends = np.flatnonzero(tables.ends["breaker"] >= 0)
        self._breaker_ends = ends[np.argsort(tables.ends["breaker"][ends])]
        breakers, branches = slice(*system.partition.breaker_start[area : area + 2]), system.grid.branches
        index, side = system.breakers.branch_index[breakers], system.breakers.side[breakers]
        self._is_closed = np.where(side, branches.is_to_closed[index], branches.is_from_closed[index])
        self._has_angle = tables.history["sensor_sigma"][: 2 * tables.own_count : 2] > 0
        self._breaker_records = np.empty(len(ends), _BREAKER_DTYPE)
        self._bus_records = np.empty(tables.own_count, _BUS_DTYPE)
        self._quantity_records = np.empty(len(quantity_map), _QUANTITY_DTYPE)

    def encode_checkpoint(self, history: AreaHistory, as_of_us: int) -> bytes:
        operations, settings, failures, openings = history
        has_report, rate, *counts = write_records(self, operations, failures, as_of_us)
        parts = []
        if any(counts):
            buffers = self._breaker_records, self._bus_records, self._quantity_records
            parts = [buffer[:count].tobytes() for buffer, count in zip(buffers, counts, strict=True) if count]
        counts += [0, len(settings.changes)]
        if len(self._setting_keys):
            rows = (settings.positions != settings.model_positions).nonzero()[0]
            records = _create_records(_SETTING_DTYPE, self._setting_keys[rows])
            records["position"], counts[3] = settings.positions[rows], len(rows)
            parts.append(records.tobytes())
        if len(changes := settings.changes):
            parts.append(_create_records(_CHANGE_DTYPE, self._setting_keys[changes["setting"]], changes).tobytes())
        if len(suspected_buses := openings.list_suspected_buses(as_of_us)):
            parts.append(self._bus_keys[suspected_buses].astype("<i8").tobytes())
        return b"".join([_HEADER.pack(FORMAT_VERSION, as_of_us, has_report, rate, *counts), *parts])

    def load_checkpoint(self, history: AreaHistory, checkpoint: bytes, keys: CheckpointKeys | None = None) -> int:
        """Return the checkpoint's as-of time. `keys` replace those of the area's own system."""
        breakers, buses, quantities, positions, changes, suspected_keys = _read_tables(checkpoint)
        _, as_of_us, has_report, rate, *_ = _HEADER.unpack_from(checkpoint)
        tables, keys, (operations, settings, failures, openings) = self._tables, keys or self._keys, history

        operations.breakers["position"] = np.where(self._is_closed, CLOSED, OPEN) * has_report
        tables.ends["has_been_closed"][self._breaker_ends] = self._is_closed & has_report
        tables.ends["opened_at_us"][self._breaker_ends] = ~self._is_closed & has_report
        rows, records = _find_records(breakers, keys.breakers)
        _copy_fields(operations.breakers, rows, records)
        _copy_fields(tables.ends, self._breaker_ends[rows], records)
        np.maximum(tables.ends["refuted_at_us"], 0, out=tables.ends["refuted_at_us"])  # Without _SETTLED_DOUBT.
        tables.branches["plausible"][self._breaker_ends[rows] // 2] = records["plausible"]
        tables.ends["assumed_report"][self._breaker_ends[rows] ^ 1] = records["assumed_far_report"]
        # An unchanged report must not look like an operation.
        tables.ends["report"][self._breaker_ends] = operations.breakers["position"]
        openings.add_suspected_buses(np.flatnonzero(np.isin(keys.buses, suspected_keys)))
        rows, records = _find_records(buses, keys.buses)
        _copy_fields(operations.buses, rows, records)
        if not np.isnan(rate):
            has_rate = self._has_angle.copy()
            has_rate[rows] &= records["had_slack"]
            rows = np.flatnonzero(has_rate)
            tables.buses["has_rate"][rows] = tables.buses["had_slack"][rows] = True
            for name in ("measured_rate", "latest_rate", "previous_rate", "island_rate"):
                tables.buses[name][rows] = rate

        rows, records = _find_records(quantities, keys.quantities[: len(self._quantity_map)])
        _copy_fields(tables.facts, self._quantity_map["row"][rows], records)
        failures.gateways["is_frozen"][self._quantity_map["gateway"][rows[records["is_frozen"]]]] = True

        setting_keys = keys.quantities[len(self._quantity_map) :]
        rows, records = _find_records(positions, setting_keys)
        settings.positions[:] = settings.model_positions
        settings.positions[rows] = records["position"]
        settings.confirmed_at_us[:] = as_of_us - MAX_CONFIRMATION_DELAY_US
        rows, records = _find_records(changes, setting_keys)
        settings.changes = np.zeros(len(rows), CHANGE_HISTORY_DTYPE)
        settings.changes["setting"] = rows
        _copy_fields(settings.changes, slice(None), records)
        settings.remove_invalid_positions()
        # The older readings must be advanced by these changes again.
        operations.has_new_operation = bool(operations.breakers["changed_at_us"].any() or len(settings.changes))
        return int(as_of_us)

    def continue_facts(self, state: State | None, state_as_of_us: int, quantities: RecordArray, as_of_us: int) -> None:
        """Before the first frame after a checkpoint, let `state` stand for the readings that `quantities` replace.

        Otherwise nothing would show a step that happened while the area was moving.
        """
        tables, rows = self._tables, self._quantity_map["row"]
        if state_as_of_us > as_of_us:  # The cluster's clock has been corrected.
            for table in (tables.ends, tables.facts):
                for name in (name for name in table.dtype.names or () if table.dtype[name] == np.int64):
                    np.minimum(table[name], as_of_us - STEP_MEMORY_US, out=table[name])
        if state is None or not 0 <= as_of_us - state_as_of_us <= STEP_MEMORY_US:
            return
        values = np.full((len(tables.rows) // 2, 2), np.nan)
        buses, branches = (
            np.where(table["label"] == Label.OBSERVED, table["value"], np.nan)
            for table in (state.buses, state.branches)
        )
        values[: tables.own_count, 1] = buses[:, 0]
        values[tables.injection_start : tables.flow_start] = buses[:, 2:] / self._base_mva
        values[tables.flow_start :][: 2 * len(branches)] = branches[:, :4].reshape(-1, 2) / self._base_mva
        is_replaced = (quantities["oldest_age_us"] < as_of_us - state_as_of_us) & np.isfinite(values.flat[rows])
        is_replaced &= (tables.facts["time_us"][rows] == 0) & (quantities["variance"] > 0)
        variances, rows = (quantities["variance"] * self._quantity_map["scale"] ** 2)[is_replaced], rows[is_replaced]
        tables.facts["value"][rows], tables.facts["variance"][rows] = values.flat[rows], variances
        tables.facts["time_us"][rows] = tables.reported_times_us[:] = state_as_of_us
        np.copyto(tables.first_times_us, tables.facts["time_us"], where=tables.facts["time_us"] > 0)


@compile_helper
def _write_breakers(codec: CheckpointCodec, history: RecordArray, has_report: bool, as_of_us: int) -> int:
    tables, count = codec._tables, 0
    for index in range(len(history)):
        end_index, is_closed = np.uint64(codec._breaker_ends[index]), codec._is_closed[index]
        past, end, branch = history[index], tables.ends[end_index], tables.branches[end_index >> np.uint64(1)]
        is_default = past.position == (CLOSED if is_closed else OPEN) or not has_report
        is_default &= end.has_been_closed == (is_closed and has_report) and not end.is_inferred_open
        is_default &= not (end.is_doubted or end.is_refuted or end.may_be_cut or past.changed_at_us > 0)
        is_default &= branch.plausible == 0 or end.report == UNREPORTED
        if is_default and as_of_us - end.confirmed_at_us >= STEP_MEMORY_US:
            continue
        record, count = codec._breaker_records[count], count + 1
        record.key, record.changed_at_us, record.position = (
            codec._breaker_keys[index],
            past.changed_at_us,
            past.position,
        )
        record.opened_at_us, record.refuted_at_us = end.opened_at_us, end.refuted_at_us
        record.confirmed_at_us, record.switched_flow = end.confirmed_at_us, end.switched_flow
        record.is_doubted, record.is_refuted, record.may_be_cut = end.is_doubted, end.is_refuted, end.may_be_cut
        record.has_been_closed, record.is_inferred_open = end.has_been_closed, end.is_inferred_open
        record.plausible, record.is_distrusted = branch.plausible, end.is_distrusted
        record.assumed_report = end.assumed_report
        record.assumed_far_report = tables.ends[codec._breaker_ends[index] ^ 1].assumed_report
    return count


@compile_helper
def _write_buses(codec: CheckpointCodec, history: RecordArray) -> tuple[int, float]:
    """Return the number of records, and the rate of the angles in an island with a slack bus."""
    count, rate, has_rate = 0, math.nan, False
    for index in range(len(history)):
        bus, past = codec._tables.buses[index], history[index]
        if not has_rate and bus.had_slack and bus.has_rate:
            rate, has_rate = bus.island_rate, True
        if past.restored_at_us > 0 or (codec._has_angle[index] and not bus.had_slack):
            record, count = codec._bus_records[count], count + 1
            record.key, record.had_slack = codec._bus_keys[index], bus.had_slack
            record.dead_until_us, record.restored_at_us = past.dead_until_us, past.restored_at_us
    return count, rate


@compile_inline
def _has_unchecked_step(tables: Tables, index: int) -> bool:
    """Return whether the latest step of row `index` is large, and a sensor error of its size would leave no outlier."""
    fact, row = tables.facts[index], tables.rows[index]
    is_large = (fact.step_size**2 > MIN_LONE_STEP_SIGMAS**2 * fact.variance) & (row.weight > 0)
    return bool(is_large & (fact.step_size**2 * (1 - row.weight * row.variance) < SENSOR_COST * fact.variance))


@compile_helper
def _write_quantities(codec: CheckpointCodec, failures: FailureDetector, as_of_us: int) -> int:
    tables, count, has_record = codec._tables, 0, False
    for has_failed in failures.has_failed:
        has_record |= has_failed
    for index in range(2 * tables.link_start):
        has_record |= tables.facts[index].is_transformed | _has_unchecked_step(tables, index)
    for index in range(len(tables.ends)):
        has_record |= has_dropped(tables, index, as_of_us - DOUBTED_DROP_MEMORY_US)
    for index in range(len(codec._quantity_map) if has_record else 0):
        row, gateway = make_unsigned(codec._quantity_map[index].row), make_unsigned(codec._quantity_map[index].gateway)
        fact = tables.facts[row]
        is_listed = fact.is_transformed or failures.has_failed[gateway]
        is_listed |= row < 2 * tables.link_start and _has_unchecked_step(tables, widen_integer(row))
        is_recent = fact.step_time_us > as_of_us - DOUBTED_DROP_MEMORY_US
        if is_recent and 2 * tables.flow_start <= row < 2 * tables.current_start and row % 2 == 0:
            end_index = widen_integer(row) // 2 - tables.flow_start
            is_doubted = tables.ends[end_index].is_doubted or tables.ends[end_index ^ 1].is_doubted
            memory_us = DOUBTED_DROP_MEMORY_US if is_doubted else STEP_MEMORY_US
            is_listed |= has_dropped(tables, end_index, as_of_us - memory_us)
        if is_listed:
            record, count = codec._quantity_records[count], count + 1
            record.key, record.is_frozen = codec._quantity_keys[index], failures.gateways[gateway].is_frozen
            record.value, record.time_us, record.variance = fact.value, fact.time_us, fact.variance
            record.step_time_us, record.step_start_us = fact.step_time_us, fact.step_start_us
            record.step_size, record.fingerprint, record.flags = fact.step_size, fact.fingerprint, fact.flags
            record.is_repeated, record.is_transformed = fact.is_repeated, fact.is_transformed
            record.is_misscaled = fact.is_misscaled
    return count


@compile_entry
def write_records(
    codec: CheckpointCodec, operations: OperationHistory, failures: FailureDetector, as_of_us: int
) -> tuple[bool, float, int, int, int]:
    """Fill the codec's buffers. Return the header's flag and rate, and the counts of breakers, buses and quantities."""
    has_report = False
    for past in operations.breakers:
        has_report |= past.position != 0
    breaker_count = _write_breakers(codec, operations.breakers, has_report, as_of_us)
    bus_count, rate = _write_buses(codec, operations.buses)
    return has_report, rate, breaker_count, bus_count, _write_quantities(codec, failures, as_of_us)
