"""The order in which exports list the elements of some areas, and the spelling of enumerations."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.settings import SETTING_ELEMENT_TYPES, complete_settings, find_setting_areas
from gridtwin.model.state import State, ValueFlag
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import find_element_buses, get_element_ids


@dataclass(frozen=True)
class Rows:
    """Elements in the order of their IDs, so that an export does not depend on the partition."""

    system_index: Int64Array
    state_index: Int64Array
    area: IndexArray


def select_elements(system: System, state: State, areas: Sequence[int] | None) -> tuple[Rows, Rows, Rows]:
    """Return the buses, branches and breakers in `state`, the concatenated states of `areas` (None for all)."""
    partition, branch_id = system.partition, system.grid.branches.id
    for area in () if areas is None else areas:
        if not 0 <= area < partition.area_count:
            raise InvalidInputError(f"area={area}; expected 0 to {partition.area_count - 1}")
    selected = np.arange(partition.area_count, dtype=np.int32) if areas is None else np.array(areas, np.int32)

    def select_table(start: IndexArray, state_row_count: int, *keys: NDArray[Any]) -> Rows:
        count = np.diff(start)[selected]
        if count.sum() != state_row_count:
            raise ValueError(f"state has {state_row_count} rows; expected {count.sum()} for areas={areas}")
        index = np.arange(state_row_count) + np.repeat(start[selected] - (np.cumsum(count) - count), count)
        order = np.lexsort([key[index] for key in reversed(keys)])
        return Rows(index[order], order, np.repeat(selected, count)[order])

    breakers = system.breakers
    return (
        select_table(partition.bus_start, len(state.buses), system.grid.buses.id),
        select_table(partition.branch_start, len(state.branches), branch_id),
        select_table(partition.breaker_start, len(state.breakers), branch_id[breakers.branch_index], breakers.side),
    )


def get_names(enumeration: type[IntEnum]) -> list[str]:
    """Return the lower-case member names, indexed by value."""
    names = {int(member): member.name.lower() for member in enumeration}
    return [names.get(value, "") for value in range(max(names) + 1)]


def get_flag_names(flags: int) -> list[str]:
    return [name.lower() for name, flag in ValueFlag.__members__.items() if flags & flag]


def round_values(values: FloatArray) -> FloatArray:
    """Remove binary representation noise such as 1.0123400000000001, and negative zeros."""
    return np.where(np.abs(values) < 100, values.round(12), values.round(9)) + 0.0


def round_sigmas(sigmas: NDArray[Any]) -> FloatArray:
    """Round to 5 significant digits."""
    scale = 10.0 ** (4 - np.floor(np.log10(np.clip(sigmas.astype(np.float64), 1e-17, 1e4))))
    return np.asarray(np.rint(sigmas * scale) / scale)


@dataclass(frozen=True)
class SettingRows:
    """Settings in the order of (kind, element ID)."""

    values: RecordArray
    """SETTING_DTYPE."""
    element_type: ByteArray
    element_id: Int64Array
    bus_index: IndexArray
    area: IndexArray


def select_settings(system: System, state: State, areas: Sequence[int] | None) -> SettingRows:
    """Return the settings in `state`, and those of `areas` (None for all) that have a sensor but no frame."""
    values = complete_settings(system, state.settings, areas)
    element_type = SETTING_ELEMENT_TYPES[values["kind"]]
    element_id = get_element_ids(system.grid, element_type, values["element_index"])
    bus_index = find_element_buses(system.grid, element_type, values["element_index"])
    rows = SettingRows(values, element_type, element_id, bus_index, find_setting_areas(system, values))
    return select_rows(rows, np.lexsort((element_id, values["kind"])))
