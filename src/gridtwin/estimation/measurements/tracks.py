"""Follows each quantity's successive readings: the current one, the previous one, and the last that was clean."""

import math

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.compilation import compile_inline
from gridtwin.estimation.network.layout import ACCEPTED, Tables
from gridtwin.estimation.parameters import (
    CRITICAL_REDUNDANCY,
    DRIFT_VARIANCE_PER_S,
    EVENT_SPREAD_US,
    MATCH_SIGMAS,
    MIN_CHECKED_REDUNDANCY,
    NOISY_VARIANCE_RATIO,
    SENSOR_COST,
    STEP_MEMORY_US,
    STEP_SIGMAS,
)
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US

FLOW, LOAD, VOLTAGE, ANGLE = range(4)
"""A current, and an injection at a source, count as flows."""
UNTESTED, CORROBORATED, UNCORROBORATED, CONTRADICTED = range(4)
_DISPUTED, _SCANNED, _ON_CHANGE = int(QuantityFlag.DISPUTED), int(QuantityFlag.SCANNED), int(QuantityFlag.ON_CHANGE)

READING_DTYPE = np.dtype(
    [("time_us", "i8"), ("oldest_time_us", "i8"), ("value", "f8"), ("variance", "f4"), ("factor", "f4")]
)
"""A fused reading in its frame's unit; `time_us` is 0 without one. `factor` is 1 outside a burst."""
TRACK_DTYPE = np.dtype(
    [
        ("current", READING_DTYPE),
        ("previous", READING_DTYPE),
        ("clean", READING_DTYPE),  # The latest one outside a burst that another reading or the estimate confirmed.
        ("quiet_value", "f4"),  # Of the latest earlier one outside a burst, also an unconfirmed one.
        ("quiet_variance", "f4"),  # 0 without one.
        ("innovation", "f4"),  # `current` minus the nearer of the other two; NaN if that is no evidence.
        ("innovation_variance", "f4"),
        ("nominal_variance", "f4"),  # Of `current`, without the noise that its frame has found.
        ("fingerprint", "u2"),
        ("bus", "i4"),  # -1 for a zero injection, which no change moves.
        ("kind", "u1"),
        ("is_slow", "?"),  # A change may have happened long before the time of `current`.
        ("is_periodic", "?"),  # The next reading will arrive within about 2 s.
        ("is_open", "?"),  # The alignment has found no event that explains the step.
        ("is_disputed", "?"),
        ("support", "i1"),  # The result of `_test_step`.
        ("has_stepped", "?"),  # Since `clean`, and not in a burst.
    ],
    align=True,
)


@compile_inline
def get_aged_variance(reading: RecordArray, time_us: int | RecordArray) -> float:
    return float(reading["variance"] * (1 + DRIFT_VARIANCE_PER_S * 1e-6 * max(int(time_us - reading["time_us"]), 0)))


@compile_inline
def is_step(track: RecordArray) -> bool:
    return bool(track["innovation"] ** 2 > STEP_SIGMAS**2 * track["innovation_variance"])


@compile_inline
def get_burst_variance(track: RecordArray) -> float:
    return float(max(track["current"]["variance"], track["current"]["factor"] * track["nominal_variance"]))


@compile_inline
def _agrees(first: RecordArray, second: RecordArray) -> bool:
    spread = first["variance"] + get_aged_variance(second, first["time_us"])
    return bool(second["time_us"] > 0 and (first["value"] - second["value"]) ** 2 < STEP_SIGMAS**2 * spread)


@compile_inline
def measure_lasting_step(track: RecordArray) -> float:
    """Return the size of the step from the last reading before a burst to the first after it; 0 without one."""
    current, variance = track["current"], float(track["quiet_variance"])
    is_after_burst = track["previous"]["factor"] > 1 and current["factor"] == 1 and current["time_us"] > 0
    size = abs(float(current["value"] - track["quiet_value"]))
    return size * bool(is_after_burst and variance > 0 and size**2 > STEP_SIGMAS**2 * (variance + current["variance"]))


@compile_inline
def _copy_reading(source: RecordArray, target: RecordArray) -> None:
    target["value"], target["variance"], target["factor"] = source["value"], source["variance"], source["factor"]
    target["time_us"], target["oldest_time_us"] = source["time_us"], source["oldest_time_us"]


@compile_inline
def _retire_reading(track: RecordArray, row: RecordArray, step_counts: FloatArray) -> None:
    """Make `current` the previous reading, and count the step before it as reverted or confirmed."""
    current, previous, clean = track["current"], track["previous"], track["clean"]
    is_repeated, is_returned = _agrees(current, previous), _agrees(current, clean)
    if clean["time_us"] > 0 and is_repeated != is_returned and not _agrees(previous, clean):
        step_counts[int(is_repeated)] += 1
    if current["factor"] == 1:
        track["quiet_value"], track["quiet_variance"] = current["value"], current["variance"]
        redundancy = 1 - row["weight"] * row["variance"]
        is_checked = row["weight"] > 0 and row["verdict"] == ACCEPTED and redundancy > MIN_CHECKED_REDUNDANCY
        is_checked &= row["residual"] ** 2 * row["weight"] < 9 * redundancy
        if not (is_repeated or is_returned or is_checked):
            track["has_stepped"] = True
        elif not is_returned or current["variance"] < 2 * get_aged_variance(clean, current["time_us"]):
            _copy_reading(current, clean)
            track["has_stepped"] = False
    _copy_reading(current, previous)


@compile_inline
def _measure_innovation(track: RecordArray) -> None:
    current, previous, clean = track["current"], track["previous"], track["clean"]
    innovation, variance, nominal_variance = math.nan, 1.0, current["variance"]
    if clean["time_us"] > 0 and nominal_variance > NOISY_VARIANCE_RATIO * clean["variance"]:
        nominal_variance = clean["variance"]
    track["nominal_variance"] = nominal_variance
    for baseline in (clean, previous):
        if baseline["time_us"] > max(current["time_us"] - STEP_MEMORY_US, 0):
            difference = current["value"] - baseline["value"]
            spread = nominal_variance + get_aged_variance(baseline, current["time_us"])
            is_shared = baseline["factor"] > 1 and baseline["time_us"] >= current["oldest_time_us"]
            if math.isnan(innovation) or (difference**2 * variance < innovation**2 * spread and not is_shared):
                innovation, variance = difference, spread
    track["innovation"], track["innovation_variance"] = innovation, variance
    # A step to or from zero, or to the negative, is a switching event or a fault.
    before, after = current["value"] - innovation, current["value"]
    is_switched = min(abs(after), abs(before + after)) ** 2 < MATCH_SIGMAS**2 * variance
    if is_step(track) and (is_switched or (before**2 < MATCH_SIGMAS**2 * variance and track["bus"] >= 0)):
        track["innovation"] = math.nan


@compile_inline
def _test_step(track: RecordArray, row: RecordArray, estimate: float, scale: float) -> int:
    """Return whether the other readings of the latest solve predict the track's step."""
    redundancy = 1 - row["weight"] * row["variance"]
    if redundancy < CRITICAL_REDUNDANCY:
        return UNTESTED
    prediction = row["measured"] - row["residual"] / redundancy if row["weight"] > 0 else estimate
    variance = (row["variance"] + row["excess"]) / redundancy / scale**2 + track["nominal_variance"]
    if track["innovation"] ** 2 < STEP_SIGMAS**2 * variance:
        return UNTESTED
    square = (track["current"]["value"] - prediction / scale) ** 2 / variance
    if square < MATCH_SIGMAS**2:
        return CORROBORATED
    return CONTRADICTED if row["weight"] > 0 and square > SENSOR_COST else UNCORROBORATED


@compile_inline
def update_track(
    tables: Tables,
    track: RecordArray,
    quantity: RecordArray,
    target: RecordArray,
    times_us: tuple[int, int, int],
    step_counts: FloatArray,
) -> None:
    """Add a frame's `quantity`. `times_us` are the as-of time, and the ages of the previous frame and the gateway."""
    (as_of_us, elapsed_us, gateway_age_us), current = times_us, track["current"]
    is_disputed, row = quantity["flags"] & _DISPUTED != 0, tables.rows[target["row"]]
    if not (is_disputed or (math.isfinite(quantity["value"]) and 0 < quantity["variance"] < math.inf)):
        track["innovation"], track["is_disputed"], current["time_us"], current["factor"] = math.nan, False, 0, 1.0
        return
    is_repeat = (
        quantity["flags"] & (_ON_CHANGE | _DISPUTED) == 0 and as_of_us - quantity["newest_age_us"] > current["time_us"]
    )
    if quantity["fingerprint"] != track["fingerprint"] or is_repeat or current["time_us"] == 0:
        # Redundant sensors report one by one, so a fused reading is complete once all of them have.
        is_complete = current["time_us"] > 0 and current["oldest_time_us"] > track["previous"]["time_us"]
        if is_complete and not track["is_disputed"]:
            _retire_reading(track, row, step_counts)
        age_us = min(gateway_age_us, MAX_READING_AGE_US) if is_disputed else int(quantity["newest_age_us"])
        oldest_time_us = as_of_us - (age_us if is_disputed else quantity["oldest_age_us"])
        current["factor"] = current["factor"] if oldest_time_us <= current["time_us"] else 1.0
        current["time_us"], current["oldest_time_us"], track["support"] = as_of_us - age_us, oldest_time_us, UNTESTED
        track["is_slow"] = quantity["flags"] & _SCANNED != 0 or max(age_us, elapsed_us) > 2 * EVENT_SPREAD_US
        track["is_open"] = tables.doubts[target["row"]].is_step_open = False
        track["is_periodic"] = not (track["is_slow"] or quantity["flags"] & _ON_CHANGE)
    elif is_step(track):
        track["is_open"] |= tables.doubts[target["row"]].is_step_open
        track["support"] = _test_step(track, row, tables.estimates[target["row"]], float(target["scale"]))
    track["fingerprint"], track["is_disputed"] = quantity["fingerprint"], is_disputed
    if not is_disputed:
        current["value"], current["variance"] = quantity["value"], quantity["variance"]
    if is_disputed or track["kind"] == ANGLE:
        track["innovation"], track["nominal_variance"] = math.nan, current["variance"]
    else:
        _measure_innovation(track)


def create_tracks(tables: Tables, quantity_map: RecordArray) -> RecordArray:
    rows, tracks = quantity_map["row"], np.zeros(len(quantity_map), TRACK_DTYPE)
    buses = tables.history["bus"][rows]
    is_load = (rows < 2 * tables.flow_start) & ~tables.buses["is_source"][buses]
    tracks["bus"] = np.where(quantity_map["is_constrained"], -1, buses)
    tracks["kind"] = np.where(rows < 2 * tables.injection_start, np.where(rows % 2, VOLTAGE, ANGLE), LOAD * is_load)
    return tracks
