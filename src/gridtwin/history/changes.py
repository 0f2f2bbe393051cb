"""What differs between two states of the same time."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import asdict

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.history.messages import Element
from gridtwin.history.values import describe_reading, describe_values, get_area_starts, get_element_id
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS, Label, State
from gridtwin.model.system import System, list_area_rows
from gridtwin.protocol.history import ElementKind, LateReading, ValueChange

MIN_CHANGE_SIGMAS = 3.0
LABEL_CHANGE_SIGMAS = 10.0
"""The rank of a value that became known, unknown or exactly 0, among those that moved."""


def list_value_changes(
    system: System, areas: Sequence[int], before: State, after: State, limit: int
) -> tuple[int, list[ValueChange]]:
    """Compare the concatenated states of `areas`. Returns the number of changes and the `limit` largest."""
    tables: list[tuple[ElementKind, Sequence[str]]] = [
        ("breaker", ["position"]),
        ("bus", ["energized"]),
        ("bus", BUS_COLUMNS),
        ("branch", BRANCH_COLUMNS),
    ]
    change_count, ranked = 0, []
    for (kind, columns), scores in zip(tables, _score_states(before, after), strict=True):
        positions = np.flatnonzero(scores > MIN_CHANGE_SIGMAS)
        change_count += len(positions)
        indices = list_area_rows(get_area_starts(system, kind), areas)
        for position in positions[np.argsort(-scores[positions], kind="stable")[:limit]].tolist():
            row, column = divmod(position, len(columns))
            ranked.append((scores[position], Element(kind, int(indices[row])), row, columns[column]))
    ranked.sort(key=lambda item: -item[0])
    return change_count, [
        ValueChange(
            element_kind=element.kind,
            element_id=get_element_id(system, element),
            quantity=quantity,
            before=describe_values(before, element.kind, row)[quantity],
            after=describe_values(after, element.kind, row)[quantity],
        )
        for _, element, row, quantity in ranked[:limit]
    ]


def describe_late_readings(system: System, readings: RecordArray, as_of_us: int) -> list[LateReading]:
    return [
        LateReading(
            **asdict(describe_reading(system, sensor, stamp, value, as_of_us)),
            replaced=describe_reading(system, sensor, old_stamp, old_value, as_of_us) if old_stamp else None,
        )
        for sensor, _, stamp, value, old_stamp, old_value in readings.tolist()
    ]


def _score_states(before: State, after: State) -> list[FloatArray]:
    return [
        _score_switches(before.breakers, after.breakers, "position"),
        _score_switches(before.energized, after.energized, "value"),
        _score_analogs(before.buses, after.buses),
        _score_analogs(before.branches, after.branches),
    ]


def _score_labels(before: RecordArray, after: RecordArray) -> FloatArray:
    return np.where((before["label"] == Label.UNKNOWN) != (after["label"] == Label.UNKNOWN), LABEL_CHANGE_SIGMAS, 0.0)


def _score_switches(before: RecordArray, after: RecordArray, field: str) -> FloatArray:
    is_known = (before["label"] != Label.UNKNOWN) & (after["label"] != Label.UNKNOWN)
    return np.where(is_known & (before[field] != after[field]), np.inf, _score_labels(before, after))


def _score_analogs(before: RecordArray, after: RecordArray) -> FloatArray:
    sigma = np.maximum(np.maximum(before["sigma"], after["sigma"]), 1e-6)
    scores = np.fmax(np.abs(after["value"] - before["value"]) / sigma, _score_labels(before, after))
    is_exactness_changed = ((before["sigma"] == 0) != (after["sigma"] == 0)) & (before["value"] != after["value"])
    return np.asarray(np.maximum(scores, LABEL_CHANGE_SIGMAS * is_exactness_changed).ravel())
