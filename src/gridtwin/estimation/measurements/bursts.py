"""Detects bursts of noise from each quantity's successive readings, before a solve sees them.

A frame's variances contain the noise that redundant sensors show (`telemetry.noise`). What that misses appears as
steps. Flows step alike in a burst and in a change of the grid, but a change moves one load and shifts a gateway's
voltages together, and prompt sensors report it at one time. A hidden Markov model over each gateway's event time weighs
these, with a prior from how many of the area's recent steps were reverted by the next reading.

A noisy reading gets the variance of its burst, and is fused with the quantity's last clean reading while that is fresh.
See journal/noise-bursts.md.
"""

import math
from dataclasses import replace

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.facts import revoke_step
from gridtwin.estimation.network.layout import ACCEPTED, Tables
from gridtwin.estimation.parameters import (
    BURST_END_RATE,
    BURST_NOISY_SHARE,
    BURST_PROBABILITIES,
    BURST_VARIANCE_FACTORS,
    CHANGE_END_RATES,
    CHANGE_RATE,
    CHANGED_LOAD_SHARES,
    CHANGED_VOLTAGE_SHARES,
    CORROBORATION_ODDS,
    DRIFT_VARIANCE_PER_S,
    EVENT_SPREAD_US,
    LARGE_CHANGE_VARIANCE_FACTOR,
    MAX_BURST_ODDS,
    MAX_SHARED_STEP_COUNT,
    MIN_CHECKED_REDUNDANCY,
    MIN_HOLD_VARIANCE_RATIO,
    NOISY_VARIANCE_RATIO,
    PRIOR_STEP_COUNTS,
    SENSOR_FAULT_LIKELIHOOD,
    STEP_COUNT_TIME_S,
    STEP_MEMORY_US,
    STEP_SIGMAS,
)
from gridtwin.model.frame import QUANTITY_DTYPE, Frame, QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US

PERIOD_SHIFT = 18
PERIOD_COUNT = (STEP_MEMORY_US >> PERIOD_SHIFT) + 2
"""The model has one state in each period of 2^PERIOD_SHIFT microseconds."""
_FACTORS = (*BURST_VARIANCE_FACTORS, LARGE_CHANGE_VARIANCE_FACTOR)
_FIRST_CHANGE = 1 + len(BURST_VARIANCE_FACTORS)
STATE_COUNT = _FIRST_CHANGE + len(_FACTORS)
"""State 0 is quiet. The bursts follow, and then the changes, each with its variance factor."""
FLOW, LOAD, VOLTAGE, ANGLE = range(4)
"""A current, and an injection at a source, count as flows."""
_DISPUTED, _SCANNED = int(QuantityFlag.DISPUTED), int(QuantityFlag.SCANNED)

READING_DTYPE = np.dtype(
    [("value", "f8"), ("time_us", "i8"), ("oldest_time_us", "i8"), ("variance", "f4"), ("factor", "f4")]
)
"""A fused reading in its frame's unit; `time_us` is 0 without one. `factor` is 1 outside a burst."""
TRACK_DTYPE = np.dtype(
    [
        ("current", READING_DTYPE),
        ("previous", READING_DTYPE),
        ("clean", READING_DTYPE),  # The latest one outside a burst that another reading or the estimate confirmed.
        ("innovation", "f4"),  # `current` minus the nearer of the other two; NaN if that is no evidence.
        ("innovation_variance", "f4"),
        ("nominal_variance", "f4"),  # Of `current`, without the noise that its frame has found.
        ("fingerprint", "u2"),
        ("bus", "i4"),  # -1 for a zero injection, which no change moves.
        ("kind", "u1"),
        ("is_slow", "?"),  # A change may have happened long before the time of `current`.
        ("is_disputed", "?"),
        ("support", "i1"),  # The result of `_test_step`.
        ("has_stepped", "?"),  # Since `clean`, and not in a burst.
    ],
    align=True,
)


@compile_inline
def _get_aged_variance(reading: RecordArray, time_us: int | RecordArray) -> float:
    return float(reading["variance"] * (1 + DRIFT_VARIANCE_PER_S * 1e-6 * max(int(time_us - reading["time_us"]), 0)))


@compile_inline
def _is_step(track: RecordArray) -> bool:
    return bool(track["innovation"] ** 2 > STEP_SIGMAS**2 * track["innovation_variance"])


@compile_inline
def _get_burst_variance(track: RecordArray) -> float:
    return float(max(track["current"]["variance"], track["current"]["factor"] * track["nominal_variance"]))


@compile_inline
def _agrees(first: RecordArray, second: RecordArray) -> bool:
    spread = first["variance"] + _get_aged_variance(second, first["time_us"])
    return bool(second["time_us"] > 0 and (first["value"] - second["value"]) ** 2 < STEP_SIGMAS**2 * spread)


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
        redundancy = 1 - row["weight"] * row["variance"]
        is_checked = row["weight"] > 0 and row["verdict"] == ACCEPTED and redundancy > MIN_CHECKED_REDUNDANCY
        is_checked &= row["residual"] ** 2 * row["weight"] < 9 * redundancy
        if not (is_repeated or is_returned or is_checked):
            track["has_stepped"] = True
        elif not is_returned or current["variance"] < 2 * _get_aged_variance(clean, current["time_us"]):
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
            spread = nominal_variance + _get_aged_variance(baseline, current["time_us"])
            is_shared = baseline["factor"] > 1 and baseline["time_us"] >= current["oldest_time_us"]
            if math.isnan(innovation) or (difference**2 * variance < innovation**2 * spread and not is_shared):
                innovation, variance = difference, spread
    track["innovation"], track["innovation_variance"] = innovation, variance
    # A step to or from zero, or to the negative, is a switching event or a fault.
    before, after = current["value"] - innovation, current["value"]
    is_switched = min(abs(after), abs(before + after)) ** 2 < 4 * variance
    if _is_step(track) and (is_switched or (before**2 < 4 * variance and track["bus"] >= 0)):
        track["innovation"] = math.nan


@compile_inline
def _test_step(track: RecordArray, row: RecordArray, estimate: float, scale: float) -> int:
    """Return 1 if the other readings of the latest solve predict the track's step, -1 if not, and 0 if they cannot."""
    redundancy = 1 - row["weight"] * row["variance"]
    if redundancy < 0.01:
        return 0
    prediction = row["measured"] - row["residual"] / redundancy if row["weight"] > 0 else estimate
    variance = (row["variance"] + row["excess"]) / redundancy / scale**2 + track["nominal_variance"]
    if track["innovation"] ** 2 < STEP_SIGMAS**2 * variance:
        return 0
    return 1 if (track["current"]["value"] - prediction / scale) ** 2 < 4 * variance else -1


@compile_helper
def _add_likelihoods(track: RecordArray, changed_share: float, is_corroborated: bool, likelihoods: FloatArray) -> None:
    """Multiply each state's likelihood by that of the track's innovation, and normalize them."""
    square, variance = float(track["innovation"]) ** 2, float(track["innovation_variance"])
    clean = math.exp(-0.5 * square / variance)
    fault = SENSOR_FAULT_LIKELIHOOD / math.sqrt(1 + square / variance)
    likelihoods[0] *= clean + fault
    for level in range(len(_FACTORS)):
        spread = variance + (_FACTORS[level] - 1) * track["nominal_variance"]
        moved = math.exp(-0.5 * square / spread) * math.sqrt(variance / spread)
        likelihoods[_FIRST_CHANGE + level] *= changed_share * moved + (1 - changed_share) * clean + fault
        if level + 1 < _FIRST_CHANGE:
            moved /= CORROBORATION_ODDS if is_corroborated and track["support"] > 0 else 1.0
            likelihoods[1 + level] *= BURST_NOISY_SHARE * moved + (1 - BURST_NOISY_SHARE) * clean + fault
    total = 0.0
    for state in range(STATE_COUNT):
        total += likelihoods[state]
    for state in range(STATE_COUNT):
        likelihoods[state] = max(likelihoods[state] / total, 1e-100)


@compile_helper
def _smooth_states(likelihoods: FloatArray, rates: FloatArray, posteriors: FloatArray, backward: FloatArray) -> None:
    """Run the forward-backward algorithm. A state ends with `rates[0]`, and is followed by one from `rates[1]`."""
    ends, starts = rates[0], rates[1]
    for state in range(STATE_COUNT):
        backward[state] = starts[state] / ends[state]
    for period in range(len(likelihoods)):
        prior = posteriors[period - 1] if period else backward
        ended = total = 0.0
        for state in range(STATE_COUNT):
            ended += prior[state] * ends[state]
        for state in range(STATE_COUNT):
            posteriors[period, state] = (prior[state] * (1 - ends[state]) + ended * starts[state]) * likelihoods[
                period, state
            ]
            total += posteriors[period, state]
        for state in range(STATE_COUNT):
            posteriors[period, state] /= total
    for state in range(STATE_COUNT):
        backward[state] = 1.0
    for period in range(len(likelihoods) - 1, -1, -1):
        started = total = 0.0
        for state in range(STATE_COUNT):
            posteriors[period, state] *= backward[state]
            backward[state] *= likelihoods[period, state]
            started, total = started + starts[state] * backward[state], total + posteriors[period, state]
        for state in range(STATE_COUNT):
            posteriors[period, state] /= total
            backward[state] = (1 - ends[state]) * backward[state] / started + ends[state]


@compile_inline
def _get_period(track: RecordArray, as_of_us: int) -> int:
    age = (as_of_us >> PERIOD_SHIFT) - (track["current"]["time_us"] >> PERIOD_SHIFT)
    return int(PERIOD_COUNT - 1 - min(max(age, 0), PERIOD_COUNT - 1))


@compile_helper
def _estimate_factors(
    tracks: RecordArray, members: RecordArray, as_of_us: int, burst_odds: float, workspace: FloatArray
) -> None:
    """Set the factor of the current reading of each of one gateway's quantities."""
    likelihoods, posteriors, rates = workspace[0], workspace[1], workspace[2]
    first_period, step_count, slow_count, has_risen, has_fallen = PERIOD_COUNT - 1, 0, 0, False, False
    changed_bus, largest_square, support, is_lasting = -2, 0.0, 0, False
    for index in members:
        track = tracks[index]
        if track.kind == LOAD and track.bus >= 0 and track.innovation**2 > largest_square * track.innovation_variance:
            changed_bus, largest_square = track.bus, track.innovation**2 / track.innovation_variance
        if track.current.time_us > 0:
            first_period = min(first_period, _get_period(track, as_of_us))
        if _is_step(track):
            step_count, slow_count = step_count + 1, slow_count + track.is_slow
            support += track.support + (track.support > 0)  # Obsolete readings can refute a real step.
            is_lasting |= EVENT_SPREAD_US <= as_of_us - track.current.time_us < 3 * EVENT_SPREAD_US
            has_risen |= track.kind == VOLTAGE and track.innovation > 0
            has_fallen |= track.kind == VOLTAGE and track.innovation < 0
    for period in range(first_period, PERIOD_COUNT):
        for state in range(STATE_COUNT):
            likelihoods[period, state] = 1.0
    shares = BURST_NOISY_SHARE, CHANGED_LOAD_SHARES[1], CHANGED_VOLTAGE_SHARES[int(has_risen and has_fallen)]
    for index in members:
        if not math.isnan(tracks[index].innovation):
            track = tracks[index]
            share = CHANGED_LOAD_SHARES[0] if track.kind == LOAD and track.bus == changed_bus else shares[track.kind]
            _add_likelihoods(track, share, support > 0, likelihoods[_get_period(track, as_of_us)])
    rates[0, 0], rates[1, 0] = 1.0, 1 - CHANGE_RATE * (1 + burst_odds)
    for state in range(1, STATE_COUNT):
        is_burst = state < _FIRST_CHANGE
        rates[0, state] = BURST_END_RATE if is_burst else CHANGE_END_RATES[int(2 * slow_count > step_count)]
        rates[1, state] = CHANGE_RATE * (burst_odds / (_FIRST_CHANGE - 1) if is_burst else 1 / len(_FACTORS))
    _smooth_states(likelihoods[first_period:], rates, posteriors[first_period:], rates[2])
    for index in members:
        track, probability, factor = tracks[index], 0.0, 0.0
        posterior = posteriors[max(_get_period(track, as_of_us), first_period)]
        for state in range(1, _FIRST_CHANGE):
            probability, factor = probability + posterior[state], factor + posterior[state] * _FACTORS[state - 1]
        # The solves can soon corroborate a prompt step, but only if they see it.
        is_pending = not (track.is_slow or is_lasting) and as_of_us - track.current.time_us < EVENT_SPREAD_US
        if probability > BURST_PROBABILITIES[1 + is_pending]:
            track.current.factor = max(track.current.factor, factor / probability)
        elif support > 0 and probability < BURST_PROBABILITIES[0]:
            # Only that revokes a burst, whose evidence disappears as the gateway's other sensors report again.
            track.current.factor = 1.0


@compile_helper
def _filter_quantity(tables: Tables, track: RecordArray, row_index: int, quantity: RecordArray, as_of_us: int) -> None:
    """Give `quantity` the variance of its burst, and fuse it with the last clean reading."""
    current, clean = track["current"], track["clean"]
    variance, difference = _get_burst_variance(track), current["value"] - clean["value"]
    clean_variance, clean_age_us = _get_aged_variance(clean, as_of_us), as_of_us - clean["oldest_time_us"]
    is_valid = not track["has_stepped"] and clean_age_us < STEP_MEMORY_US and track["kind"] != ANGLE
    if is_valid and not track["is_disputed"] and difference**2 > STEP_SIGMAS**2 * (variance + clean_variance):
        is_valid = False
    if row_index >= 2 * tables.flow_start:
        end = tables.history[row_index].end
        is_valid &= clean_age_us < min(tables.ends[end].change_age_us, tables.ends[end ^ 1].change_age_us)
    is_fresh = is_valid and clean_age_us <= MAX_READING_AGE_US
    if track["is_disputed"]:
        if not (is_fresh and current["factor"] > 1):
            return
        quantity["value"], quantity["variance"], quantity["sensor_count"] = clean["value"], clean_variance, 1
        quantity["newest_age_us"], quantity["flags"] = as_of_us - clean["time_us"], quantity["flags"] & ~_DISPUTED
    elif is_fresh and variance > MIN_HOLD_VARIANCE_RATIO * clean_variance:
        gain = clean_variance / (clean_variance + variance)
        quantity["value"], quantity["variance"] = clean["value"] + gain * difference, gain * variance
    else:
        # A reading that agrees with an expired one is no worse than their difference.
        limit = max(current["variance"], difference**2 + clean_variance) if is_valid else math.inf
        quantity["variance"] = min(variance, limit)
        return
    quantity["oldest_age_us"], quantity["flags"] = clean_age_us, quantity["flags"] | _SCANNED


@compile_entry
def track_readings(
    tables: Tables,
    quantity_map: RecordArray,
    tracks: RecordArray,
    quantities: RecordArray,
    gateway_age_us: RecordArray,
    times_us: tuple[int, int],
    step_counts: FloatArray,
    is_suspect: RecordArray,
) -> bool:
    """Add a frame to `tracks`, and set `is_suspect` for the gateways with a step. Return whether any may be noisy.

    `times_us` are the as-of time, and the time since the previous frame.
    """
    as_of_us, elapsed_us = times_us
    is_found = False
    for index in range(len(tracks)):
        track, quantity, target = tracks[index], quantities[index], quantity_map[index]
        current, is_disputed = track.current, quantity.flags & _DISPUTED != 0
        if not (is_disputed or (math.isfinite(quantity.value) and 0 < quantity.variance < math.inf)):
            track.innovation, track.is_disputed, current.time_us, current.factor = math.nan, False, 0, 1.0
            continue
        if quantity.fingerprint != track.fingerprint or current.time_us == 0:
            # Redundant sensors report one by one, so a fused reading is complete once all of them have.
            if current.time_us > 0 and current.oldest_time_us > track.previous.time_us and not track.is_disputed:
                _retire_reading(track, tables.rows[target.row], step_counts[target.gateway])
            age_us = min(gateway_age_us[target.gateway], MAX_READING_AGE_US) if is_disputed else quantity.newest_age_us
            oldest_time_us = as_of_us - (age_us if is_disputed else quantity.oldest_age_us)
            current.factor = current.factor if oldest_time_us <= current.time_us else 1.0
            current.time_us, current.oldest_time_us = as_of_us - age_us, oldest_time_us
            track.support = 0
            track.is_slow = quantity.flags & _SCANNED != 0 or max(age_us, elapsed_us) > 2 * EVENT_SPREAD_US
        elif _is_step(track):
            row, estimate = tables.rows[target.row], tables.estimates[target.row]
            track.support = _test_step(track, row, estimate, target.scale)
        track.fingerprint, track.is_disputed = quantity.fingerprint, is_disputed
        if is_disputed or track.kind == ANGLE:
            track.innovation = math.nan
            current.variance = track.nominal_variance = current.variance if is_disputed else quantity.variance
        else:
            current.value, current.variance = quantity.value, quantity.variance
            _measure_innovation(track)
        is_suspect[target.gateway] |= _is_step(track)
        is_found |= _is_step(track) or current.factor > 1
        is_found |= current.variance > MIN_HOLD_VARIANCE_RATIO * track.clean.variance > 0
    return is_found


@compile_entry
def filter_quantities(
    tables: Tables,
    quantity_map: RecordArray,
    tracks: RecordArray,
    gateways: tuple[RecordArray, RecordArray, RecordArray],
    as_of_us: int,
    step_counts: FloatArray,
    workspace: FloatArray,
    quantities: RecordArray,
) -> bool:
    """Replace the noisy readings in `quantities`. Return whether one of them had passed as a step.

    `gateways` holds the start of each gateway in a list of quantities, that list, and which gateways are suspect.
    """
    member_start, members, is_suspect = gateways
    has_revoked_step, (reverted_count, confirmed_count) = False, PRIOR_STEP_COUNTS
    for counts in step_counts:
        reverted_count += min(counts[0], MAX_SHARED_STEP_COUNT)
        confirmed_count += min(counts[1], MAX_SHARED_STEP_COUNT)
    for gateway in range(len(is_suspect)):
        if is_suspect[gateway]:
            own = members[member_start[gateway] : member_start[gateway + 1]]
            odds = (reverted_count + step_counts[gateway, 0]) / (confirmed_count + step_counts[gateway, 1])
            _estimate_factors(tracks, own, as_of_us, min(odds, MAX_BURST_ODDS), workspace)
            is_suspect[gateway] = False
    for index in range(len(tracks)):
        track, target, quantity = tracks[index], quantity_map[index], quantities[index]
        current, fact = track.current, tables.facts[target.row]
        variance = _get_burst_variance(track)
        if current.time_us == 0 or not (
            current.factor > 1 or variance > MIN_HOLD_VARIANCE_RATIO * track.clean.variance
        ):
            continue
        _filter_quantity(tables, track, target.row, quantity, as_of_us)
        is_noise = 0 < (fact.step_size / target.scale) ** 2 < 2 * STEP_SIGMAS**2 * variance
        if is_noise and fact.step_time_us >= current.oldest_time_us and math.isfinite(quantity.value):
            revoke_step(tables, widen_integer(target.row))
            fact.value, has_revoked_step = quantity.value * target.scale, True
    return has_revoked_step


class BurstFilter:
    """Follows one area's quantities from frame to frame."""

    def __init__(self, tables: Tables, quantity_map: RecordArray, gateway_count: int) -> None:
        self._tables, self._quantity_map = tables, quantity_map
        rows, self._tracks = quantity_map["row"], np.zeros(len(quantity_map), TRACK_DTYPE)
        self._tracks["bus"] = tables.history["bus"][rows]
        is_source = tables.buses["is_source"][self._tracks["bus"]]
        self._tracks["bus"][quantity_map["is_constrained"]] = -1
        self._tracks["kind"] = np.select(
            [rows < 2 * tables.injection_start, (rows < 2 * tables.flow_start) & ~is_source],
            [np.where(rows % 2, VOLTAGE, ANGLE), LOAD],
            FLOW,
        )
        members = np.argsort(quantity_map["gateway"], kind="stable")
        member_start = np.searchsorted(quantity_map["gateway"][members], np.arange(gateway_count + 1))
        self._gateways = member_start, members, np.zeros(gateway_count, np.bool_)
        self._workspace = np.zeros((3, PERIOD_COUNT, STATE_COUNT))
        self._step_counts, self._as_of_us = np.zeros((gateway_count, 2)), 0
        """Each gateway's recent steps that the next reading reverted, and those that it confirmed."""

    def filter_frame(self, frame: Frame, as_of_us: int) -> tuple[Frame, bool]:
        """Return `frame` with its noisy readings replaced, and whether an earlier step has turned out to be noise."""
        tables, quantity_map, tracks, counts = self._tables, self._quantity_map, self._tracks, self._step_counts
        elapsed_us, self._as_of_us = abs(as_of_us - self._as_of_us), as_of_us
        counts *= math.exp(-1e-6 * elapsed_us / STEP_COUNT_TIME_S)
        ages_us, times_us = frame.gateway_age_us, (as_of_us, elapsed_us)
        if not track_readings(
            tables, quantity_map, tracks, frame.quantities, ages_us, times_us, counts, self._gateways[2]
        ):
            return frame, False
        quantities = frame.quantities.view(np.uint8).copy().view(QUANTITY_DTYPE)
        has_revoked_step = filter_quantities(
            tables, quantity_map, tracks, self._gateways, as_of_us, counts, self._workspace, quantities
        )
        return replace(frame, quantities=quantities), has_revoked_step
