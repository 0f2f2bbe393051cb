"""Widens the sigmas of a finished state. It reads only the frame and the state, never a search's conclusion.

It changes no value. Whichever explanation the estimator has chosen, each sigma then covers these alternatives:

1. The quantity's own reading is right, unless its sensor is rejected. So is that of a flow from which it follows.
2. An injection whose reading is over 5 s old has stepped since.
3. A change of the value is wrong, until readings from after its publication confirm it.
4. A doubt that has widened the sigma still holds, until the readings of that time are replaced.

The last two need a series of live versions. `history.hindsight` is their form for a past state.
See journal/final-checks.md.
"""

import math

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_inline,
)
from gridtwin.estimation.publication.cells import (
    ANGLE_COLUMN,
    CELLS_PER_ELEMENT,
    LOADING_COLUMN,
    NO_ROW,
    VOLTAGE_COLUMN,
    CellIndex,
    get_cell,
)
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Reason, State
from gridtwin.model.tables import find_rows
from gridtwin.structs import Struct, define_struct

COVERING_SIGMAS = 5.0
"""Derived: an alternative within this many sigmas leaves one for noise before the value is false."""
POWER_READING_SIGMAS = 5.0
"""Derived: noise moves less than one of a million readings further from its value."""
VOLTAGE_READING_SIGMAS = 4.0
"""Fitted: lower, because only this reading may show a wrong tap. With 3, sigmas grew on clean data."""
CHANGE_SIGMAS = 4.0
"""Derived: noise seldom moves an estimate further. In the smallest recent sigma, because a doubt hides no change."""
NOISE_GROWTH_PER_S = 0.05
"""Fitted: the relative rate at which that smallest sigma rises."""
HELD_SIGMA_SHARE = 0.25
"""Fitted: of the largest sigma that was published with the present readings."""
OLD_HELD_SIGMA_SHARE = 0.8
"""Derived: the same for readings that are over 5 s old, and so confirm no value of the last 5 s. The estimator covers a
doubt with 4 sigmas, and this share covers it with COVERING_SIGMAS."""
MIN_VOLTAGE_ERROR_PU, MIN_POWER_ERROR_MW = 0.01, 5.0
"""Derived: a smaller error is no false value."""
OLD_READING_SHARE = 0.05
"""Fitted: six of these cover a step of 30%, and a sigma of this share of the value still counts as covered."""
_SENSOR_REJECTED = int(Reason.SENSOR_REJECTED)
_FAR_END = 2
"""The bit in which the cells of the same flow at the two ends of a branch differ."""

_HISTORY_DTYPE = np.dtype(
    [
        ("changed_at_us", "i8"),
        ("held_at_us", "i8"),
        ("confirmed_value", "f4"),  # The last that later readings have confirmed; NaN before the first value.
        ("latest_value", "f4"),  # At the latest change or confirmation.
        ("noise_sigma", "f4"),  # The smallest recent sigma; infinite before the first.
        ("held_sigma", "f4"),  # The largest sigma since `held_at_us`.
        ("held_share", "f4"),
    ]
)
DOUBT_DTYPE = np.dtype(
    [
        ("key", "<i8"),
        ("column", "u1"),  # That of a branch counts from CELLS_PER_ELEMENT.
        *((name, "<f4") for name in ("confirmed_value", "noise_sigma", "held_sigma")),
        *((name, "<u2") for name in ("change_age_ms", "held_age_ms")),
    ]
)
"""A checkpoint's record of a cell whose history keeps it from being a false value. For the others, the version's state
stands in. Every cell with a widened sigma would take 1.2 MB for each version of a storm."""
_MAX_STORED_AGE_MS = np.iinfo(np.uint16).max


@compile_inline
def _get_own_row(index: CellIndex, quantities: RecordArray, target: RecordArray, cell: int) -> int:
    """Return the row of the cell's reading, or NO_ROW if it has none or its sensor is rejected."""
    row = index.cell_rows[cell]
    is_read = row != NO_ROW and math.isfinite(quantities[row].value) and target["reason"] != _SENSOR_REJECTED
    return int(row) if is_read else NO_ROW


@compile_inline
def _raise_sigma(index: CellIndex, buses: RecordArray, branches: RecordArray, cell: int, min_sigma: float) -> None:
    """An exact zero stays exact: it follows from a position, an energization or the model."""
    target, branch = get_cell(buses, branches, cell), cell // CELLS_PER_ELEMENT - len(buses)
    if 0 < target["sigma"] < min_sigma:
        target["sigma"] = min_sigma
        if branch >= 0 and branches[branch, LOADING_COLUMN].sigma < min_sigma * index.loading_scales[branch]:
            branches[branch, LOADING_COLUMN].sigma = min_sigma * index.loading_scales[branch]


@compile_inline
def _widen_dependent_cells(
    index: CellIndex, quantities: RecordArray, buses: RecordArray, branches: RecordArray, cell: int, sigma: float
) -> None:
    """Add the `sigma` of a flow to those of its far end and its buses' injections that have no reading."""
    end_buses = index.end_buses[cell // CELLS_PER_ELEMENT - len(buses)]
    first_cell, second_cell = (CELLS_PER_ELEMENT * end_buses[0], CELLS_PER_ELEMENT * end_buses[1])
    for other in (cell ^ _FAR_END, first_cell + 2 + cell % 2, second_cell + 2 + cell % 2):
        target = get_cell(buses, branches, other)
        if _get_own_row(index, quantities, target, other) == NO_ROW:
            _raise_sigma(index, buses, branches, other, math.sqrt(target["sigma"] ** 2 + sigma**2))


@compile_entry
def cover_own_readings(index: CellIndex, quantities: RecordArray, buses: RecordArray, branches: RecordArray) -> None:
    """Apply the rules 1 and 2 to a state's `buses` and `branches`. `quantities` are the frame's."""
    for cell in range(len(index.cell_rows)):
        target, column = get_cell(buses, branches, cell), cell % CELLS_PER_ELEMENT
        row, is_on_bus = _get_own_row(index, quantities, target, cell), cell < buses.size
        if row == NO_ROW or (is_on_bus and column == ANGLE_COLUMN):
            continue
        distance = abs(target["value"] - quantities[row].value)
        noise_sigmas = VOLTAGE_READING_SIGMAS if is_on_bus and column == VOLTAGE_COLUMN else POWER_READING_SIGMAS
        if distance**2 > noise_sigmas**2 * quantities[row].variance:
            _raise_sigma(index, buses, branches, cell, distance / COVERING_SIGMAS)
            if not is_on_bus:
                _widen_dependent_cells(index, quantities, buses, branches, cell, distance / COVERING_SIGMAS)
        if is_on_bus and column > ANGLE_COLUMN and quantities[row].oldest_age_us > MAX_READING_AGE_US:
            _raise_sigma(index, buses, branches, cell, OLD_READING_SHARE * abs(float(target["value"])))


@compile_inline
def _update_history(past: RecordArray, value: float, sigma: float, read_at_us: int, as_of_us: int) -> None:
    """`read_at_us` is the time of the oldest reading on which the known `value` rests."""
    past["held_share"] = OLD_HELD_SIGMA_SHARE if as_of_us - read_at_us > MAX_READING_AGE_US else HELD_SIGMA_SHARE
    if 0 < sigma < past["noise_sigma"]:
        past["noise_sigma"] = sigma
    if abs(value - past["latest_value"]) > CHANGE_SIGMAS * past["noise_sigma"]:
        past["latest_value"], past["changed_at_us"] = value, as_of_us
    elif read_at_us > past["changed_at_us"] or math.isnan(past["confirmed_value"]):
        past["latest_value"] = past["confirmed_value"] = value
    elif math.isnan(past["latest_value"]):  # A checkpoint came without its state.
        past["latest_value"] = value
    if sigma > past["held_sigma"] or read_at_us > past["held_at_us"]:
        past["held_sigma"], past["held_at_us"] = sigma, as_of_us


@compile_inline
def _compute_min_sigma(past: RecordArray, value: float) -> float:
    return float(max(abs(value - past["confirmed_value"]) / COVERING_SIGMAS, past["held_share"] * past["held_sigma"]))


@compile_inline
def _needs_record(past: RecordArray, cell: int, bus_cell_count: int) -> bool:
    is_voltage = cell < bus_cell_count and cell % CELLS_PER_ELEMENT == VOLTAGE_COLUMN
    harmless_sigma = (MIN_VOLTAGE_ERROR_PU if is_voltage else MIN_POWER_ERROR_MW) / COVERING_SIGMAS
    return _compute_min_sigma(past, float(past["latest_value"])) > max(float(past["noise_sigma"]), harmless_sigma)


@define_struct
class ConfirmationHistory(Struct):
    """What one area's live versions have published, for the rules 3 and 4."""

    index: CellIndex
    cells: RecordArray
    as_of_us: int
    has_doubt: bool
    """Whether a checkpoint may need a record of any cell."""

    def __init__(self, index: CellIndex, bus_keys: Int64Array, branch_keys: Int64Array) -> None:
        self.index, self._bus_count, self.has_doubt = index, len(bus_keys), True
        self._keys = np.concatenate([bus_keys, branch_keys]).astype(np.int64)
        self.cells = np.zeros(len(index.cell_rows), _HISTORY_DTYPE)
        self.cells["confirmed_value"] = self.cells["latest_value"] = np.nan
        self.cells["held_share"], self.cells["noise_sigma"] = OLD_HELD_SIGMA_SHARE, np.inf

    def encode_doubts(self) -> bytes:
        if not self.has_doubt:
            return b""
        doubts = np.empty(len(self.cells), DOUBT_DTYPE)
        return doubts[: _list_doubts(self.cells, self._keys, self._bus_count, self.as_of_us, doubts)].tobytes()

    def adopt_history(self, state: State | None, encoded_doubts: bytes, as_of_us: int) -> None:
        """Continue from the version of `as_of_us`, which another worker or model has published."""
        history, doubts = self.cells, np.frombuffer(encoded_doubts, DOUBT_DTYPE)
        if state is not None:
            cells = np.concatenate([state.buses, state.branches[:, :CELLS_PER_ELEMENT]]).ravel()
            history["confirmed_value"] = history["latest_value"] = cells["value"]
            history["noise_sigma"] = np.where(cells["sigma"] > 0, cells["sigma"], np.inf)
        is_on_branch, self.as_of_us = doubts["column"] >= CELLS_PER_ELEMENT, as_of_us
        for is_selected, first, stop in ((~is_on_branch, 0, self._bus_count), (is_on_branch, self._bus_count, None)):
            elements, is_found = find_rows(self._keys[first:stop], doubts["key"])
            records = doubts[is_found & is_selected]
            rows = (
                CELLS_PER_ELEMENT * (first + elements[is_found & is_selected]) + records["column"] % CELLS_PER_ELEMENT
            )
            for name in ("confirmed_value", "noise_sigma", "held_sigma"):
                history[name][rows] = records[name]
            history["changed_at_us"][rows] = as_of_us - 1000 * records["change_age_ms"].astype(np.int64)
            history["held_at_us"][rows] = as_of_us - 1000 * records["held_age_ms"].astype(np.int64)


@compile_entry
def cover_history(
    confirmation: ConfirmationHistory,
    quantities: RecordArray,
    buses: RecordArray,
    branches: RecordArray,
    ages_us: IndexArray,
    as_of_us: int,
) -> None:
    """Add a live version's `buses` and `branches` to the history, and apply the rules 3 and 4 to them.

    `quantities` are its frame's, and `ages_us` are of the oldest reading near each bus.
    """
    index, history, has_doubt = confirmation.index, confirmation.cells, False
    elapsed_us, confirmation.as_of_us = as_of_us - confirmation.as_of_us, as_of_us
    for cell in range(len(history) if elapsed_us < 0 else 0):  # The cluster's clock was corrected.
        past = history[cell]
        past.changed_at_us, past.held_at_us = min(past.changed_at_us, as_of_us), min(past.held_at_us, as_of_us)
    noise_growth = 1 + NOISE_GROWTH_PER_S * 1e-6 * min(max(elapsed_us, 0), MAX_READING_AGE_US)
    for cell in range(len(history)):
        target, past, element = get_cell(buses, branches, cell), history[cell], cell // CELLS_PER_ELEMENT
        past.noise_sigma *= noise_growth
        has_doubt |= math.isnan(target["value"]) and _needs_record(past, cell, buses.size)
        if math.isnan(target["value"]) or (cell < buses.size and cell % CELLS_PER_ELEMENT == ANGLE_COLUMN):
            continue
        row = _get_own_row(index, quantities, target, cell)
        if row != NO_ROW:
            age_us = quantities[row].oldest_age_us
        elif cell < buses.size:
            age_us = ages_us[element]
        else:
            first, second = index.end_buses[element - len(buses), 0], index.end_buses[element - len(buses), 1]
            age_us = max(ages_us[first], ages_us[second])
        value = float(target["value"])
        _update_history(past, value, float(target["sigma"]), as_of_us - age_us, as_of_us)
        min_sigma = _compute_min_sigma(past, value)
        _raise_sigma(index, buses, branches, cell, min_sigma)
        if cell >= buses.size and row != NO_ROW and index.cell_rows[cell ^ _FAR_END] == NO_ROW:
            _raise_sigma(index, buses, branches, cell ^ _FAR_END, min_sigma)
        has_doubt |= _needs_record(past, cell, buses.size)
    confirmation.has_doubt = has_doubt


@compile_entry
def _list_doubts(history: RecordArray, keys: Int64Array, bus_count: int, as_of_us: int, doubts: RecordArray) -> int:
    count = 0
    for cell in range(len(history)):
        past, element = history[cell], cell // CELLS_PER_ELEMENT
        if _needs_record(past, cell, CELLS_PER_ELEMENT * bus_count):
            doubt, count = doubts[count], count + 1
            doubt.key, doubt.column = (
                keys[element],
                cell % CELLS_PER_ELEMENT + CELLS_PER_ELEMENT * (element >= bus_count),
            )
            doubt.confirmed_value, doubt.noise_sigma = past.confirmed_value, past.noise_sigma
            doubt.held_sigma = past.held_sigma
            doubt.change_age_ms = min((as_of_us - past.changed_at_us) // 1000, _MAX_STORED_AGE_MS)
            doubt.held_age_ms = min((as_of_us - past.held_at_us) // 1000, _MAX_STORED_AGE_MS)
    return count
