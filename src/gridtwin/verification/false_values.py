"""P5 against ground truth, on every version and on past states: false values, wrong breakers, wrong energization."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from itertools import groupby

import numpy as np
from msgspec.structs import replace

from gridtwin.arrays import BoolArray, FloatArray, Int64Array, RecordArray
from gridtwin.model.sensors import MAX_READING_AGE_US, SensorKind
from gridtwin.model.state import Label, State
from gridtwin.runtime.process import get_core_count
from gridtwin.verification.clock import format_offset
from gridtwin.verification.exemptions import Pocket, PublishedTopology, get_row_buses
from gridtwin.verification.field import Field, flatten_tables
from gridtwin.verification.network import get_kind_offsets
from gridtwin.verification.records import ERROR_DTYPE, MAX_DURATIONS_S, VersionErrors
from gridtwin.verification.summary import Findings

FALSE_VALUE_SIGMAS = 6.0
MIN_FALSE_ERRORS = np.array([0.01, np.inf, 5.0, 5.0, 5.0, 5.0, np.inf])
"""By analog SensorKind."""
EXEMPTION_INTERVAL_US = 500_000
"""The versions of one such interval share one decision on exemptions, which needs a solve."""
MAX_THREAD_COUNT = 16
MAX_STORED_ERROR_COUNT = 20_000_000


def _create_errors(index: RecordArray, value: RecordArray, true_value: RecordArray) -> RecordArray:
    errors = np.zeros(len(index), ERROR_DTYPE)
    errors["index"], errors["value"], errors["true_value"] = index, value[index], true_value[index]
    return errors


class ErrorFinder:
    def __init__(self, field: Field) -> None:
        self._field, grid = field, field.system.grid
        self._min_error = MIN_FALSE_ERRORS.repeat(np.diff(get_kind_offsets(grid)))
        cells = np.arange(4 * (len(grid.buses) + len(grid.branches))).reshape(-1, 4)
        row_cells = flatten_tables(grid, cells[: len(grid.buses)], cells[len(grid.buses) :])
        self._row_cells = np.nan_to_num(row_cells).astype(np.int64)
        times_us = field.flow_times_us
        window_counts = np.searchsorted(times_us, times_us + MAX_READING_AGE_US) - np.arange(len(times_us))
        self._get_truth = lru_cache(int(window_counts.max()) + 4)(self._load_truth)

    def _load_truth(self, flow_index: int) -> tuple[RecordArray, RecordArray, BoolArray]:
        truth = self._field.get_truth(int(self._field.flow_times_us[flow_index]))
        quantities = flatten_tables(self._field.system.grid, truth.buses, truth.branches)
        return quantities.astype(np.float32), truth.breaker_positions, truth.is_energized

    def _list_flows(self, as_of_us: int) -> range:
        """Return the true states of the 5 s up to `as_of_us`, newest first."""
        times_us = [as_of_us - MAX_READING_AGE_US, as_of_us]
        first, last = np.maximum(np.searchsorted(self._field.flow_times_us, times_us, side="right") - 1, 0).tolist()
        return range(last, first - 1, -1)

    def find_errors(self, state: State, as_of_us: int, received_at_us: int) -> VersionErrors:
        """A position or energization is wrong if it differs from truth at `as_of_us`."""
        grid, flows = self._field.system.grid, self._list_flows(as_of_us)
        value, sigma = (flatten_tables(grid, state.buses[name], state.branches[name]) for name in ("value", "sigma"))
        limit = np.maximum(FALSE_VALUE_SIGMAS * sigma, self._min_error)
        true_value, positions, is_energized = self._get_truth(flows[0])
        rows = np.flatnonzero(np.abs(value - true_value) > limit)
        # Loading each whole truth would take seconds, which the caller would count as the error's duration.
        for time_us in self._field.flow_times_us[flows[1:]].tolist():
            if len(rows):
                earlier_value = self._field.get_true_cells(time_us, self._row_cells[rows]).astype(np.float32)
                rows = rows[np.abs(value[rows] - earlier_value) > limit[rows]]
        values = _create_errors(rows, value, true_value)
        values["sigma"] = sigma[rows]
        breakers, buses = (
            _create_errors(np.flatnonzero((label != Label.UNKNOWN) & (shown != truth)), shown, truth)
            for label, shown, truth in (
                (state.breakers["label"], state.breakers["position"], positions),
                (state.energized["label"], state.energized["value"], is_energized),
            )
        )
        return VersionErrors(as_of_us, received_at_us, int(np.isfinite(limit).sum()), values, breakers, buses)

    def find_never_true(self, errors: VersionErrors) -> list[BoolArray]:
        """Return, for each table, the errors that were not true at any time in the 5 s up to the as-of time."""
        masks = [np.ones(len(table), bool) for table in errors.tables]
        for flow_index in self._list_flows(errors.as_of_us):
            for mask, table, truth in list(zip(masks, errors.tables, self._get_truth(flow_index), strict=True))[1:]:
                mask &= table["value"] != truth[table["index"]]
        return masks


def find_exemptions(field: Field, versions: Sequence[VersionErrors]) -> list[list[BoolArray]]:
    """Return which errors of each table of each version are exempt, on the topology of the version with the most."""
    system, chosen = field.system, max(reversed(versions), key=lambda item: sum(map(len, item.tables)))
    rows, breakers, buses = (
        np.concatenate([version.tables[table]["index"] for version in versions]) for table in range(3)
    )
    if not any(map(len, (rows, breakers, buses))):
        return [[np.zeros(0, bool)] * 3 for _ in versions]
    branches = system.breakers.branch_index[breakers]
    centres = np.concatenate([get_row_buses(system.grid)[rows], system.grid.branches.from_bus_index[branches], buses])
    topology = PublishedTopology(
        chosen.as_of_us, chosen.received_at_us, chosen.breakers["index"], chosen.buses["index"]
    )
    pocket = Pocket(field, topology, np.unique(centres))
    return [
        [
            pocket.find_exempt_values(*(version.values[name] for name in ("index", "value", "sigma", "true_value"))),
            pocket.find_exempt_breakers(version.breakers["index"]),
            pocket.find_exempt_energization(version.buses["index"], version.buses["value"] > 0),
        ]
        for version in versions
    ]


def describe_error(field: Field, name: str, error: np.void) -> str:
    index, system = int(error["index"]), field.system
    values = f"{error['value']:.4g} for {error['true_value']:.4g}"
    if name == "wrong_breaker":
        return f"breaker index {index} (branch index {system.breakers.branch_index[index]}) has position {values}"
    if name == "wrong_energization":
        return f"bus index {index} has energized {values}"
    offsets = get_kind_offsets(system.grid)
    kind = SensorKind(int(np.searchsorted(offsets, index, side="right")) - 1)
    element = index - offsets[kind]
    subject = (
        f"bus index {element}" if kind < SensorKind.P_FLOW_MW else f"branch index {element // 2} end {element % 2}"
    )
    return f"{subject} has {kind.name.lower()} {values}, with sigma {error['sigma']:.2g}"


def check_durations(
    field: Field, name: str, times_us: Int64Array, tables: Sequence[RecordArray], findings: Findings
) -> set[int]:
    """Return the indices whose errors last too long, from their first version's receipt to that of a right one."""
    previous, start_us, longest_us = np.zeros(0, ERROR_DTYPE), np.zeros(0, np.int64), 0
    violating, evidence = set[int](), ""
    for errors, time_us, next_time_us in zip(tables, times_us, [*times_us[1:], times_us[-1]], strict=True):
        _, continued, earlier = np.intersect1d(errors["index"], previous["index"], True, return_indices=True)
        earlier_start_us, start_us, previous = start_us[earlier], np.full(len(errors), time_us), errors
        start_us[continued] = earlier_start_us
        duration_us: FloatArray = next_time_us - start_us
        violating.update(errors["index"][duration_us > 1e6 * MAX_DURATIONS_S[name]].tolist())
        if len(errors) and duration_us[row := duration_us.argmax()] > longest_us:
            longest_us, start = duration_us[row], format_offset(field, start_us[row])
            evidence = f"{name} for {longest_us / 1e6:.2f} s from {start}: {describe_error(field, name, errors[row])}"
    findings.add_maximum(f"{name}_max_s", longest_us / 1e6)
    if violating:
        findings.add_violation("P5", evidence, len(violating))
    return violating


def check_versions(
    field: Field,
    versions: Sequence[VersionErrors],
    findings: Findings,
    copy_field: Callable[[], Field] | None = None,
) -> list[VersionErrors]:
    """Add the figures and violations of consecutive `versions` to `findings`, and return their non-exempt errors.

    With `copy_field`, exemptions are decided in threads, each on a Field of its own.
    """
    findings.mark_checked("P5")
    groups = [list(group) for _, group in groupby(versions, lambda item: item.as_of_us // EXEMPTION_INTERVAL_US)]
    with ThreadPoolExecutor(min(get_core_count(), MAX_THREAD_COUNT) if copy_field else 1) as executor:
        exemptions = list(
            executor.map(lambda group: find_exemptions(copy_field() if copy_field else field, group), groups)
        )
    remaining = []
    for members, group_masks in zip(groups, exemptions, strict=True):
        for version, masks in zip(members, group_masks, strict=True):
            values, breakers, buses = (table[~mask] for table, mask in zip(version.tables, masks, strict=True))
            remaining.append(replace(version, values=values, breakers=breakers, buses=buses))
            findings.add_sum("checked_value_count", version.value_count)
            findings.add_sum("false_value_count", len(values))
            for name, mask in zip(MAX_DURATIONS_S, masks, strict=True):
                findings.add_sum(f"exempt_{name}_count", mask.sum())
    times_us = np.array([version.received_at_us for version in remaining])
    for table, name in enumerate(MAX_DURATIONS_S if remaining else ()):
        check_durations(field, name, times_us, [version.tables[table] for version in remaining], findings)
    return remaining


class ErrorMonitor:
    """Keeps the errors of each version. Finding them is fast enough to do live; `finish` is not."""

    def __init__(self, field: Field) -> None:
        self.versions: list[VersionErrors] = []
        self.is_overflowed = False
        """More than MAX_STORED_ERROR_COUNT errors were found, so the later versions were not kept."""
        self._field, self._finder, self._error_count = field, ErrorFinder(field), 0

    def add_version(self, state: State, as_of_us: int, received_at_us: int) -> None:
        errors = self._finder.find_errors(state, as_of_us, received_at_us)
        self._error_count += sum(map(len, errors.tables))
        self.is_overflowed = self._error_count > MAX_STORED_ERROR_COUNT
        if not self.is_overflowed:
            self.versions.append(errors)

    def finish(self, findings: Findings) -> list[VersionErrors]:
        return check_versions(self._field, self.versions, findings)


def check_past_state(
    field: Field, state: State, time_us: int, delivered_by_us: int, findings: Findings
) -> list[RecordArray]:
    """Return the non-exempt errors of each table.

    A past state is stored for ever, so it may have no false value, nor a position or energization that never was.
    """
    findings.mark_checked("P5")
    finder = ErrorFinder(field)
    errors = finder.find_errors(state, time_us, delivered_by_us)
    masks = finder.find_never_true(errors)
    findings.add_sum("checked_past_state_count", 1)
    exemptions = find_exemptions(field, [errors])[0] if any(mask.any() for mask in masks) else masks
    tables = [table[mask & ~is_exempt] for table, mask, is_exempt in zip(errors.tables, masks, exemptions, strict=True)]
    for name, remaining in zip(MAX_DURATIONS_S, tables, strict=True):
        findings.add_sum(f"past_{name}_count", len(remaining))
        if len(remaining):
            evidence = (
                f"in the past state at {format_offset(field, time_us)}, {describe_error(field, name, remaining[0])}"
            )
            findings.add_violation("P5", evidence, len(remaining))
    return tables
