"""A state as one long table with a row for each value, for Arrow, CSV and Parquet."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

from gridtwin.model.export.selection import (
    get_flag_names,
    get_names,
    round_sigmas,
    round_values,
    select_elements,
    select_settings,
)
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import ElementType, Position
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, Label, Reason, SettingKind, State
from gridtwin.model.system import System
from gridtwin.model.times import format_time

TABLE_FORMAT_VERSION = 1
_VALUE_ELEMENT_TYPES = ("bus", "branch", "breaker")
_ELEMENT_TYPES = (*_VALUE_ELEMENT_TYPES, "shunt", "generator")
_VALUE_NAMES = (*BUS_COLUMNS, "energized", *BRANCH_COLUMNS, "position")
_QUANTITIES = (*_VALUE_NAMES, *get_names(SettingKind))
_LAST_FIXED_REASON = int(Reason.OVERRIDE)
"""The dictionary of reasons has later ones only if the state uses them, so that older states keep their bytes (P8)."""
_TEXT_VALUES = ("false", "true", *get_names(Position))


def create_table(system: System, state: State, areas: Sequence[int] | None, version: int, as_of_us: int) -> pa.Table:
    """Return the values of `state`, the concatenated states of `areas` (None for all), with the elements in order."""
    buses, branches, breakers = select_elements(system, state, areas)
    energized, positions = state.energized[buses.state_index, None], state.breakers[breakers.state_index, None]
    energized["evidence_age_us"][energized["flags"] == 0] = NO_AGE_US
    settings = select_settings(system, state, areas)
    bus_cells = state.buses.take(buses.state_index, axis=0)
    branch_cells = state.branches.take(branches.state_index, axis=0)

    def gather_field(name: str, default: Any, sources: Sequence[str] | None = None) -> NDArray[Any]:
        """Return one field of every cell in row order; `sources` names it separately for each of the five tables."""
        parts = [
            cells[source] if source in (cells.dtype.names or ()) else np.full(cells.shape, default)
            for cells, source in zip(
                (bus_cells, energized, branch_cells, positions, settings.values), sources or [name] * 5, strict=True
            )
        ]
        return np.concatenate([np.hstack(parts[:2]).ravel(), *(part.ravel() for part in parts[2:])])

    element_counts = [len(rows.area) for rows in (buses, branches, breakers)]
    element_type = np.repeat(np.arange(len(element_counts)), element_counts)
    value_counts = np.array([len(BUS_COLUMNS) + 1, len(BRANCH_COLUMNS), 1])
    row_counts = np.concatenate([value_counts[element_type], np.ones(len(settings.area), np.int64)])
    element = np.repeat(np.arange(len(row_counts)), row_counts)
    type_codes = np.array([_ELEMENT_TYPES.index(name) for name in get_names(ElementType)])
    element_type = np.concatenate([element_type, type_codes[settings.element_type]])
    quantity_ranges = np.split(np.arange(len(_VALUE_NAMES)), np.cumsum(value_counts)[:-1])
    quantities = [np.tile(*pair) for pair in zip(quantity_ranges, element_counts, strict=True)]
    quantity = np.concatenate([*quantities, len(_VALUE_NAMES) + settings.values["kind"]])
    grid, breaker_rows = system.grid, breakers.system_index
    ids = [
        grid.buses.id[buses.system_index],
        grid.branches.id[branches.system_index],
        system.sensors.id[system.breakers.sensor_index[breaker_rows]],
        settings.element_id,
    ]
    names = [
        grid.buses.name[buses.system_index],
        grid.branches.name[branches.system_index],
        grid.branches.name[system.breakers.branch_index[breaker_rows]],
        grid.buses.name[settings.bus_index].astype(np.result_type(grid.buses.name, grid.branches.name)),
    ]
    is_on_branch = settings.element_type == ElementType.BRANCH
    names[-1][is_on_branch] = grid.branches.name[settings.values["element_index"][is_on_branch]]
    label, age_us = gather_field("label", 0), gather_field("evidence_age_us", NO_AGE_US)
    is_unknown, is_position = label == Label.UNKNOWN, quantity == _QUANTITIES.index("position")
    is_text = is_position | (quantity == _QUANTITIES.index("energized"))
    value = gather_field("value", np.nan)
    text_index = gather_field("", 0, ["", "value", "", "position", ""]) + 2 * is_position
    flags, reason = gather_field("flags", 0), gather_field("reason", 0)
    row_count, has_settings = len(label), len(settings.area) > 0
    columns = {
        "version": pa.array(np.full(row_count, version, np.int64)),
        "as_of": pa.array(np.full(row_count, as_of_us, np.int64), pa.timestamp("us", "UTC")),
        "area": pa.array(np.concatenate([buses.area, branches.area, breakers.area, settings.area])[element]),
        "element_type": _create_dictionary(
            _ELEMENT_TYPES if has_settings else _VALUE_ELEMENT_TYPES, element_type[element]
        ),
        "element_id": pa.concat_arrays([pa.array(part).cast(pa.string()) for part in ids]).take(element),
        "element_name": pa.concat_arrays([pa.array(part).cast(pa.string()) for part in names]).take(element),
        "quantity": _create_dictionary(_QUANTITIES if has_settings else _VALUE_NAMES, quantity),
        "value": pa.array(round_values(value), mask=is_unknown | is_text),
        "text_value": _create_dictionary(_TEXT_VALUES, text_index, is_unknown | ~is_text),
        "sigma": pa.array(round_sigmas(gather_field("sigma", np.nan)), mask=is_unknown | is_text),
        "label": _create_dictionary(get_names(Label), label),
        "reason": _create_dictionary(get_names(Reason)[: 1 + reason.max(initial=_LAST_FIXED_REASON)], reason),
        "flags": _create_dictionary(
            [" ".join(get_flag_names(bits)) for bits in range(flags.max(initial=0) + 1)], flags
        ),
        "evidence_age_ms": pa.array(age_us / 1000, mask=age_us == NO_AGE_US),
    }
    header = {"format_version": str(TABLE_FORMAT_VERSION), "version": str(version), "as_of": format_time(as_of_us)}
    return pa.table(columns, metadata={**header, "model_hash": system.content_hash})


def encode_table(table: pa.Table, file_format: str) -> bytes:
    """Serialize `table` as "arrow" (the IPC file format), "parquet" or "csv"."""
    sink = pa.BufferOutputStream()
    if file_format == "arrow":
        with pa.ipc.new_file(sink, table.schema) as writer:
            writer.write_table(table)
    elif file_format == "parquet":
        pyarrow.parquet.write_table(table, sink, compression="zstd")
    else:
        pyarrow.csv.write_csv(
            pa.table([_format_csv_column(column) for column in table.columns], table.column_names), sink
        )
    content: bytes = sink.getvalue().to_pybytes()
    return content


def _format_csv_column(column: pa.ChunkedArray) -> Any:
    if pa.types.is_timestamp(column.type):
        times = column.cast(pa.int64()).combine_chunks().dictionary_encode()
        return pa.array(map(format_time, times.dictionary.to_pylist()), pa.string()).take(times.indices)
    if pa.types.is_string(column.type):
        # A spreadsheet evaluates a cell that starts with one of these characters; the apostrophe prevents that.
        # One that expects another separator ignores the quotes, and starts a cell after each such separator.
        return pc.replace_substring_regex(column, r"""(^|[;|\t\r\n])([ "]*[=+\-@])""", r"\1'\2")
    return column


def _create_dictionary(names: Sequence[str], index: NDArray[Any], is_null: NDArray[Any] | None = None) -> pa.Array:
    return pa.DictionaryArray.from_arrays(pa.array(index.astype(np.int8), mask=is_null), pa.array(names, pa.string()))
