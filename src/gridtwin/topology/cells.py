"""Writes single values of a state."""

import math

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_inline
from gridtwin.model.state import Label, Reason

OBSERVED, INFERRED = int(Label.OBSERVED), int(Label.INFERRED)
MEASURED, DETERMINED, UNOBSERVABLE = int(Reason.MEASURED), int(Reason.DETERMINED), int(Reason.UNOBSERVABLE)
DE_ENERGIZED, BREAKER_OPEN = int(Reason.DE_ENERGIZED), int(Reason.BREAKER_OPEN)
TOPOLOGY_UNKNOWN, SENSOR_REJECTED = int(Reason.TOPOLOGY_UNKNOWN), int(Reason.SENSOR_REJECTED)
NO_EVIDENCE = int(Reason.NO_EVIDENCE)
CONTRADICTED, REPORTED_DEAD, NO_RATING = int(Reason.CONTRADICTED), int(Reason.REPORTED_DEAD), int(Reason.NO_RATING)


@compile_inline
def write_unknown(cell: RecordArray, reason: int) -> None:
    cell["value"], cell["sigma"], cell["label"], cell["reason"], cell["flags"] = math.nan, math.nan, 0, reason, 0


@compile_inline
def write_value(cell: RecordArray, value: float, sigma: float, reason: int, flags: int) -> None:
    cell["value"], cell["sigma"], cell["label"], cell["reason"], cell["flags"] = value, sigma, INFERRED, reason, flags


@compile_inline
def withhold_flow(branches: RecordArray, branch: int, reason: int) -> None:
    for column in range(5):
        if branches[branch, column].label:
            write_unknown(branches[branch, column], reason)


@compile_inline
def write_energization(cell: RecordArray, value: int, label: int, reason: int, flags: int, age_us: int) -> None:
    cell["value"], cell["label"], cell["reason"] = value, label, reason
    cell["flags"], cell["evidence_age_us"] = flags, age_us


@compile_inline
def remove_observation(cell: RecordArray) -> None:
    """Relabel a copy of a cell for an element that lacks the sensor."""
    if cell["label"] == OBSERVED:
        cell["label"] = INFERRED
    if cell["reason"] in (MEASURED, SENSOR_REJECTED):
        cell["reason"] = DETERMINED if cell["label"] else UNOBSERVABLE
