"""The JSON form of a state, assembled column by column from encoded fragments (journal/state-export.md)."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import Int64Array, RecordArray, TextArray
from gridtwin.model.export.selection import (
    Rows,
    get_flag_names,
    get_names,
    round_sigmas,
    round_values,
    select_elements,
    select_settings,
)
from gridtwin.model.frame import NO_AGE_US, Evidence, RejectionReason
from gridtwin.model.sensors import ElementType, Position, Side
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, Label, Reason, SettingKind, State
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.times import format_time

_CHUNK_ROW_COUNT = 1024
"""Bounds the time for which one call holds the GIL, and keeps the fragments in the CPU cache."""

_Fragments = list[bytes | list[bytes]]
"""The parts of a row's text. Each is a constant, or has one item per row."""

_LABELS, _REASONS = get_names(Label), get_names(Reason)


class JsonEncoder:
    def __init__(self, system: System) -> None:
        self._system = system

    def encode(self, state: State, areas: Sequence[int] | None, header: Mapping[str, object]) -> bytes:
        """Return one object with the keys of `header`, then the tables from buses to rejected_sensors."""
        buses, branches, breakers = select_elements(self._system, state, areas)
        rejections, settings = state.rejections, self._describe_settings(state, areas)
        rejected_sensors = [
            {"id": sensor_id.decode(), "reason": RejectionReason(reason).name.lower(), "since": format_time(since_us)}
            for sensor_id, reason, since_us in sorted(
                zip(
                    self._system.sensors.id[rejections["sensor_index"]].tolist(),
                    rejections["reason"].tolist(),
                    rejections["since_us"].tolist(),
                    strict=True,
                )
            )
        ]
        return b"".join(
            [
                msgspec.json.encode({**header, "buses": []})[:-2],
                *_encode_rows(buses, lambda rows: self._encode_buses(state, rows)),
                b'],"branches":[',
                *_encode_rows(branches, lambda rows: self._encode_branches(state, rows)),
                b'],"breakers":[',
                *_encode_rows(breakers, lambda rows: self._encode_breakers(state, rows)),
                b'],"settings":%b' % msgspec.json.encode(settings) if settings else b"]",
                b',"rejected_sensors":%b}' % msgspec.json.encode(rejected_sensors),
            ]
        )

    def _describe_settings(self, state: State, areas: Sequence[int] | None) -> list[dict[str, object]]:
        rows = select_settings(self._system, state, areas)
        values, kinds, element_types = rows.values, get_names(SettingKind), get_names(ElementType)
        numbers = map(_encode_numbers, (round_values(values["value"]), round_sigmas(values["sigma"])))
        labels = _encode_labels(values) if len(values) else []
        bus_id = self._system.grid.buses.id[rows.bus_index]
        columns = (values["kind"], rows.element_type, rows.element_id, bus_id, rows.area, values["reported_value"])
        return [
            {
                "kind": kinds[kind],
                "element_type": element_types[element_type],
                "element_id": element_id,
                "bus_id": bus,
                "area": area,
                "setting": msgspec.Raw(b'{"value":%b,"sigma":%b%b' % (value, sigma, label)),
                "reported_value": reported,
            }
            for kind, element_type, element_id, bus, area, reported, value, sigma, label in zip(
                *(column.tolist() for column in columns), *numbers, labels, strict=False
            )
        ]

    def _encode_buses(self, state: State, rows: Rows) -> _Fragments:
        buses, energized = self._system.grid.buses, state.energized[rows.state_index]
        return [
            *(b'{"id":', _encode_numbers(buses.id[rows.system_index])),
            *(b',"name":', _encode_texts(buses.name[rows.system_index])),
            *_encode_source_ids(buses.source_id, rows),
            *(b',"area":', _encode_numbers(rows.area)),
            *_encode_analog_columns(BUS_COLUMNS, state.buses, rows),
            *(b',"energized":{"value":', _encode_choices([False, True], energized["value"], energized["label"])),
            _encode_critical_ages(energized),
            _encode_labels(energized),
            b"}",
        ]

    def _encode_branches(self, state: State, rows: Rows) -> _Fragments:
        branches, bus_id, index = self._system.grid.branches, self._system.grid.buses.id, rows.system_index
        return [
            *(b'{"id":', _encode_numbers(branches.id[index])),
            *(b',"name":', _encode_texts(branches.name[index])),
            *_encode_source_ids(branches.source_id, rows),
            *(b',"area":', _encode_numbers(rows.area)),
            *(b',"from_bus_id":', _encode_numbers(bus_id[branches.from_bus_index[index]])),
            *(b',"to_bus_id":', _encode_numbers(bus_id[branches.to_bus_index[index]])),
            *_encode_analog_columns(BRANCH_COLUMNS, state.branches, rows),
            b"}",
        ]

    def _encode_breakers(self, state: State, rows: Rows) -> _Fragments:
        system, values = self._system, state.breakers[rows.state_index]
        breakers, positions = select_rows(system.breakers, rows.system_index), get_names(Position)
        age_us, report_time_us = values["evidence_age_us"], values["last_report_time_us"]
        return [
            *(b'{"id":', _encode_texts(system.sensors.id[breakers.sensor_index])),
            *(b',"area":', _encode_numbers(rows.area)),
            *(b',"branch_id":', _encode_numbers(system.grid.branches.id[breakers.branch_index])),
            *(b',"side":', _encode_choices(get_names(Side), breakers.side)),
            *(b',"position":{"value":', _encode_choices(positions, values["position"], values["label"])),
            _encode_labels(values),
            *(b',"evidence":', _encode_choices(get_names(Evidence), values["evidence"])),
            *(b',"evidence_age_ms":', _encode_numbers(np.where(age_us == NO_AGE_US, np.nan, age_us / 1000))),
            *(
                b',"last_reported_position":',
                _encode_choices(positions, values["last_report_position"], report_time_us),
            ),
            *(b',"last_reported_time":', _encode_times(report_time_us)),
            b"}",
        ]


def _encode_source_ids(source_id: TextArray, rows: Rows) -> _Fragments:
    """A model whose file has integer IDs has a column of empty texts, which is one byte wide."""
    is_declared = source_id.itemsize > 1 or source_id[:1].tobytes() not in (b"", b"\0")
    return [b',"source_id":', _encode_texts(source_id[rows.system_index])] if is_declared else []


def _encode_rows(rows: Rows, encode_chunk: Callable[[Rows], _Fragments]) -> list[bytes]:
    chunks = []
    for first in range(0, len(rows.area), _CHUNK_ROW_COUNT):
        row_count = min(_CHUNK_ROW_COUNT, len(rows.area) - first)
        columns: _Fragments = [b",", *encode_chunk(select_rows(rows, np.arange(first, first + row_count)))]
        fragments = [column if isinstance(column, bytes) else b"" for column in columns] * row_count
        for position, column in enumerate(columns):
            if isinstance(column, list):
                fragments[position :: len(columns)] = column
        if first == 0:
            fragments[0] = b""
        chunks.append(b"".join(fragments))
    return chunks


def _encode_analog_columns(names: Sequence[str], table: RecordArray, rows: Rows) -> _Fragments:
    fragments: _Fragments = []
    for name, cells in zip(names, table.take(rows.state_index, axis=0).T, strict=True):
        is_unknown = cells["label"] == Label.UNKNOWN
        fragments += [
            b',"%b":{"value":' % name.encode(),
            _encode_numbers(np.where(is_unknown, np.nan, round_values(cells["value"]))),
            b',"sigma":',
            _encode_numbers(np.where(is_unknown, np.nan, round_sigmas(cells["sigma"]))),
            _encode_labels(cells),
        ]
    return fragments


def _encode_numbers(values: NDArray[Any]) -> list[bytes]:
    """Encode each value; one that is not finite becomes null."""
    return msgspec.json.encode(values.tolist())[1:-1].split(b",")


def _encode_texts(values: TextArray) -> list[bytes]:
    return msgspec.json.Encoder().encode_lines(map(bytes.decode, values.tolist())).splitlines()


def _encode_choices(
    choices: Sequence[object], index: NDArray[Any], is_known: NDArray[Any] | bool = True
) -> list[bytes]:
    fragments = np.array([msgspec.json.encode(choice) for choice in (*choices, None)], object)
    encoded: list[bytes] = fragments[np.where(is_known, index, len(choices))].tolist()
    return encoded


def _encode_times(time_us: Int64Array) -> list[bytes]:
    """Encode each time with microseconds; 0 becomes null."""
    distinct, index = np.unique(time_us, return_inverse=True)
    return _encode_choices(np.datetime_as_string(distinct.view("M8[us]"), timezone="UTC").tolist(), index, time_us)


def _encode_critical_ages(energized: RecordArray) -> list[bytes]:
    fragments, rows = [b""] * len(energized), np.flatnonzero(energized["flags"])
    for row, age_ms in zip(rows.tolist(), _encode_numbers(energized["evidence_age_us"][rows] / 1000), strict=False):
        fragments[row] = b',"evidence_age_ms":' + age_ms
    return fragments


def _encode_labels(cells: RecordArray) -> list[bytes]:
    """Encode the members that end a value's object: label, reason and, if any is set, flags."""
    code = cells["reason"].astype(np.int64) * len(_LABELS) + cells["label"]
    code += cells["flags"].astype(np.int64) * len(_REASONS) * len(_LABELS)
    fragments = np.empty(code.max() + 1, object)
    for used_code in np.flatnonzero(np.bincount(code)).tolist():
        flags, remainder = divmod(used_code, len(_REASONS) * len(_LABELS))
        reason, label = divmod(remainder, len(_LABELS))
        members: dict[str, object] = {"label": _LABELS[label], "reason": _REASONS[reason]}
        if flags:
            members["flags"] = get_flag_names(flags)
        fragments[used_code] = b"," + msgspec.json.encode(members)[1:]
    encoded: list[bytes] = fragments[code].tolist()
    return encoded
