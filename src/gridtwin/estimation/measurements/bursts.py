"""Detects bursts of noise from each quantity's successive readings, before a solve sees them.

A frame's variances contain the noise that redundant sensors show (`telemetry.noise`). What that misses appears as
steps. Flows step alike in a burst and in a change of the grid, but a change moves one load and shifts a gateway's
voltages together, and prompt sensors report it at one time. A hidden Markov model over each gateway's event time weighs
these, with a prior from how many of the area's recent steps were reverted by the next reading.

A noisy reading gets the variance of its burst, and is fused with the quantity's last clean reading while that is fresh.
See journal/noise-bursts.md.
"""

import math

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_helper,
    compile_inline,
    widen_integer,
)
from gridtwin.estimation.measurements.facts import revoke_step
from gridtwin.estimation.measurements.tracks import (
    ANGLE,
    CONTRADICTED,
    CORROBORATED,
    LOAD,
    UNTESTED,
    VOLTAGE,
    create_tracks,
    get_aged_variance,
    get_burst_variance,
    is_step,
    measure_lasting_step,
    update_track,
)
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import (
    BURST_END_RATES,
    BURST_NOISY_SHARE,
    BURST_PROBABILITIES,
    BURST_VARIANCE_FACTORS,
    CHANGE_END_RATES,
    CHANGE_RATE,
    CHANGED_LOAD_SHARES,
    CHANGED_VOLTAGE_SHARES,
    CORROBORATION_ODDS,
    EVENT_SPREAD_US,
    LARGE_CHANGE_VARIANCE_FACTOR,
    MAX_BURST_ODDS,
    MAX_SHARED_STEP_COUNT,
    NOISY_VARIANCE_RATIO,
    OPEN_STEP_ODDS,
    PERSISTENT_BURST_ODDS,
    PERSISTENT_NOISE_S,
    PRIOR_STEP_COUNTS,
    QUIET_UPDATE_INTERVAL_US,
    SENSOR_FAULT_LIKELIHOOD,
    STEP_COUNT_TIME_S,
    STEP_MEMORY_US,
    STEP_SIGMAS,
    STRONG_BURST_VARIANCE_RATIO,
    URGENT_SIGMAS,
)
from gridtwin.model.frame import QUANTITY_DTYPE, QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.structs import Struct, define_struct

PERIOD_SHIFT = 18
PERIOD_COUNT = (STEP_MEMORY_US >> PERIOD_SHIFT) + 2
"""The model has one state in each period of 2^PERIOD_SHIFT microseconds."""
_FACTORS = (*BURST_VARIANCE_FACTORS, LARGE_CHANGE_VARIANCE_FACTOR)
_FIRST_CHANGE = 1 + len(BURST_VARIANCE_FACTORS)
STATE_COUNT = _FIRST_CHANGE + len(_FACTORS)
"""State 0 is quiet. The bursts follow, and then the changes, each with its variance factor."""
_DISPUTED, _SCANNED = int(QuantityFlag.DISPUTED), int(QuantityFlag.SCANNED)

SUMMARY_DTYPE = np.dtype([("value", "f4"), ("variance", "f4")])
"""A quantity at its track's latest update. Reading these instead of the tracks makes a quiet gateway cheap."""


@define_struct
class BurstFilter(Struct):
    """Follows one area's quantities from frame to frame."""

    tables: Tables
    quantity_map: RecordArray
    tracks: RecordArray
    summaries: RecordArray
    member_start: IndexArray
    members: RecordArray
    """The quantities, grouped by gateway. `tracks` and `summaries` have this order."""
    is_active: BoolArray
    """Whether each gateway had a step or a noisy reading in the previous frame."""
    step_counts: FloatArray
    """Shape (gateway_count, 2): the recent steps that the next reading reverted, and those that it confirmed."""
    noisy_times_s: FloatArray
    """For each gateway, the recent integral of the share of its readings that are noisy."""
    workspace: FloatArray
    filtered: RecordArray
    """The latest frame's quantities with the noisy readings replaced, if there are any."""
    as_of_us: int = 0


def create_filter(tables: Tables, quantity_map: RecordArray, gateway_count: int) -> BurstFilter:
    members = np.argsort(quantity_map["gateway"], kind="stable").astype(np.uint32)
    return BurstFilter(
        tables,
        quantity_map,
        tracks=create_tracks(tables, quantity_map[members]),
        summaries=np.zeros(len(quantity_map), SUMMARY_DTYPE),
        member_start=np.searchsorted(quantity_map["gateway"][members], np.arange(gateway_count + 1)).astype(np.int32),
        members=members,
        is_active=np.zeros(gateway_count, np.bool_),
        step_counts=np.zeros((gateway_count, 2)),
        noisy_times_s=np.zeros(gateway_count),
        workspace=np.zeros((3, PERIOD_COUNT, STATE_COUNT)),
        filtered=np.empty(len(quantity_map), QUANTITY_DTYPE),
    )


@compile_inline
def _add_likelihoods(track: RecordArray, changed_share: float, is_corroborated: bool, likelihoods: FloatArray) -> None:
    """Multiply each state's likelihood by that of the track's innovation, and normalize them."""
    square, variance = float(track["innovation"]) ** 2, float(track["innovation_variance"])
    clean = math.exp(-0.5 * square / variance)
    fault = SENSOR_FAULT_LIKELIHOOD / math.sqrt(1 + square / variance)
    likelihoods[0] *= clean + fault
    for level in range(len(_FACTORS)):
        spread = variance + (_FACTORS[level] - 1) * track["nominal_variance"]
        moved = math.exp(-0.5 * square / spread) * math.sqrt(variance / spread)
        changed = changed_share * moved / (OPEN_STEP_ODDS if track["is_open"] else 1.0)
        likelihoods[_FIRST_CHANGE + level] *= changed + (1 - changed_share) * clean + fault
        if level + 1 < _FIRST_CHANGE:
            moved /= CORROBORATION_ODDS if is_corroborated and track["support"] == CORROBORATED else 1.0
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
    tracks: RecordArray, as_of_us: int, burst_odds: float, is_persistent: bool, workspace: FloatArray
) -> float:
    """Set the factor of the current reading of each of one gateway's quantities. Return the share of noisy ones."""
    likelihoods, posteriors, rates = workspace[0], workspace[1], workspace[2]
    first_period, step_count, slow_count, has_risen, has_fallen = PERIOD_COUNT - 1, 0, 0, False, False
    changed_bus, largest_square, support, is_lasting = -2, 0.0, 0, False
    for track in tracks:
        if track.kind == LOAD and track.bus >= 0 and track.innovation**2 > largest_square * track.innovation_variance:
            changed_bus, largest_square = track.bus, track.innovation**2 / track.innovation_variance
        if track.current.time_us > 0:
            first_period = min(first_period, _get_period(track, as_of_us))
        if is_step(track):
            step_count, slow_count = step_count + 1, slow_count + track.is_slow
            # Obsolete readings can contradict a real step.
            support += 2 if track.support == CORROBORATED else -int(track.support != UNTESTED)
            is_lasting |= EVENT_SPREAD_US <= as_of_us - track.current.time_us < 3 * EVENT_SPREAD_US
            has_risen |= track.kind == VOLTAGE and track.innovation > 0
            has_fallen |= track.kind == VOLTAGE and track.innovation < 0
    for period in range(first_period, PERIOD_COUNT):
        for state in range(STATE_COUNT):
            likelihoods[period, state] = 1.0
    shares = BURST_NOISY_SHARE, CHANGED_LOAD_SHARES[1], CHANGED_VOLTAGE_SHARES[int(has_risen and has_fallen)]
    for track in tracks:
        if not math.isnan(track.innovation):
            share = CHANGED_LOAD_SHARES[0] if track.kind == LOAD and track.bus == changed_bus else shares[track.kind]
            _add_likelihoods(track, share, support > 0, likelihoods[_get_period(track, as_of_us)])
    burst_odds, end_rate = (
        (PERSISTENT_BURST_ODDS, BURST_END_RATES[1]) if is_persistent else (burst_odds, BURST_END_RATES[0])
    )
    rates[0, 0], rates[1, 0] = 1.0, 1 - CHANGE_RATE * (1 + burst_odds)
    for state in range(1, STATE_COUNT):
        is_burst = state < _FIRST_CHANGE
        rates[0, state] = end_rate if is_burst else CHANGE_END_RATES[int(2 * slow_count > step_count)]
        rates[1, state] = CHANGE_RATE * (burst_odds / (_FIRST_CHANGE - 1) if is_burst else 1 / len(_FACTORS))
    _smooth_states(likelihoods[first_period:], rates, posteriors[first_period:], rates[2])
    noisy_count = 0
    for track in tracks:
        probability = factor = 0.0
        posterior = posteriors[max(_get_period(track, as_of_us), first_period)]
        for state in range(1, _FIRST_CHANGE):
            probability, factor = probability + posterior[state], factor + posterior[state] * _FACTORS[state - 1]
        # The solves can soon corroborate a prompt step, but only if they see it.
        is_pending = (
            not (track.is_slow or is_lasting or is_persistent) and as_of_us - track.current.time_us < EVENT_SPREAD_US
        )
        if probability > BURST_PROBABILITIES[1 + is_pending]:
            track.current.factor = max(track.current.factor, factor / probability)
        elif support > 0 and probability < BURST_PROBABILITIES[0]:
            # Only that revokes a burst, whose evidence disappears as the gateway's other sensors report again.
            track.current.factor = 1.0
        elif step_count == 1 and is_step(track) and track.support == CONTRADICTED and track.is_periodic:
            # A robust weight: the next reading will soon tell an outlier from a fault or a tap.
            square = track.innovation**2 / track.nominal_variance
            track.current.factor = square if square < URGENT_SIGMAS**2 else track.current.factor
        noisy_count += track.current.factor > 1
    return noisy_count / len(tracks)


@compile_inline
def _filter_quantity(tables: Tables, track: RecordArray, row_index: int, quantity: RecordArray, as_of_us: int) -> None:
    """Give `quantity` the variance of its burst, and fuse it with the last clean reading."""
    current, clean = track["current"], track["clean"]
    variance, difference = get_burst_variance(track), current["value"] - clean["value"]
    clean_variance, clean_age_us = get_aged_variance(clean, as_of_us), as_of_us - clean["oldest_time_us"]
    is_strong = track["is_disputed"] or variance > STRONG_BURST_VARIANCE_RATIO * clean_variance
    is_valid = not track["has_stepped"] and clean_age_us < STEP_MEMORY_US and track["kind"] != ANGLE
    # A weak burst gains little from the clean reading, so it takes less risk of hiding a step.
    is_valid &= track["is_disputed"] or difference**2 < (STEP_SIGMAS - (not is_strong)) ** 2 * (
        variance + clean_variance
    )
    if row_index >= 2 * tables.flow_start:
        end = tables.history[row_index].end
        is_valid &= clean_age_us < min(tables.ends[end].change_age_us, tables.ends[end ^ 1].change_age_us)
    is_fresh = is_valid and clean_age_us <= MAX_READING_AGE_US
    if track["is_disputed"]:
        if not (is_fresh and current["factor"] > 1):
            return
        quantity["value"], quantity["variance"], quantity["sensor_count"] = clean["value"], clean_variance, 1
        quantity["newest_age_us"], quantity["flags"] = as_of_us - clean["time_us"], quantity["flags"] & ~_DISPUTED
    elif is_fresh and variance > NOISY_VARIANCE_RATIO * clean_variance:
        gain = clean_variance / (clean_variance + variance)
        quantity["value"], quantity["variance"] = clean["value"] + gain * difference, gain * variance
    else:
        # A reading that agrees with an expired one is no worse than their difference.
        limit = max(current["variance"], difference**2 + clean_variance) if is_valid else math.inf
        quantity["variance"] = min(variance, limit)
        return
    quantity["oldest_age_us"] = clean_age_us
    if is_strong:
        quantity["flags"] |= _SCANNED  # It can hide a change, as a scanned sensor can.


@compile_inline
def _has_moved(summary: RecordArray, quantity: RecordArray) -> bool:
    """Return whether `quantity` has stepped, appeared, disappeared or become noisy since its track was updated."""
    if math.isnan(quantity["value"]):
        return bool(summary["variance"] > 0 or quantity["flags"] & _DISPUTED)
    is_near = (quantity["value"] - summary["value"]) ** 2 < 2 * STEP_SIGMAS**2 * summary["variance"]
    is_near |= math.isnan(summary["value"])
    return not (is_near and quantity["variance"] < NOISY_VARIANCE_RATIO * summary["variance"])


@compile_inline
def _revoke_noisy_step(tables: Tables, track: RecordArray, target: RecordArray, value: float) -> bool:
    """Return whether the track's burst explains a step that has been recorded as a fact."""
    fact = tables.facts[target["row"]]
    is_noise = 0 < (fact.step_size / target["scale"]) ** 2 < 2 * STEP_SIGMAS**2 * get_burst_variance(track)
    if not (is_noise and fact.step_time_us >= track["current"]["oldest_time_us"] and math.isfinite(value)):
        return False
    revoke_step(tables, widen_integer(target["row"]))
    fact.value = value * target["scale"]
    return True


@compile_inline
def _restore_real_step(tables: Tables, track: RecordArray, target: RecordArray) -> bool:
    """Return whether a step that was taken for noise has lasted. It gets no time, so only the sigmas allow for it."""
    fact, size = tables.facts[target["row"]], measure_lasting_step(track) * target["scale"]
    if fact.step_size > 0 or size == 0:
        return False
    fact.step_size = size
    return True


@compile_inline
def _get_burst_odds(step_counts: FloatArray, gateway: int) -> float:
    reverted_count, confirmed_count = PRIOR_STEP_COUNTS
    for counts in step_counts:
        reverted_count += min(counts[0], MAX_SHARED_STEP_COUNT)
        confirmed_count += min(counts[1], MAX_SHARED_STEP_COUNT)
    odds = (reverted_count + step_counts[gateway, 0]) / (confirmed_count + step_counts[gateway, 1])
    return float(min(odds, MAX_BURST_ODDS))


@compile_entry
def filter_quantities(
    arrays: BurstFilter, quantities: RecordArray, gateway_age_us: RecordArray, as_of_us: int
) -> tuple[bool, bool]:
    """Add `quantities` to the tracks.

    Return whether any reading is noisy, in which case `filtered` is set, and whether a step has turned out to be
    noise, or the reverse.
    """
    tables, step_counts, filtered = arrays.tables, arrays.step_counts, arrays.filtered
    elapsed_us, arrays.as_of_us = abs(as_of_us - arrays.as_of_us), as_of_us
    decay, is_filtered, has_revoked_step = math.exp(-1e-6 * elapsed_us / STEP_COUNT_TIME_S), False, False
    noise_decay = math.exp(-1e-6 * elapsed_us / (3 * PERSISTENT_NOISE_S))
    for gateway in range(len(step_counts)):
        start, stop = arrays.member_start[gateway], arrays.member_start[gateway + 1]
        members, tracks, summaries = arrays.members[start:stop], arrays.tracks[start:stop], arrays.summaries[start:stop]
        counts, has_step = step_counts[gateway], False
        counts[0], counts[1] = decay * counts[0], decay * counts[1]
        arrays.noisy_times_s[gateway] *= noise_decay
        phase_us = (as_of_us + gateway * QUIET_UPDATE_INTERVAL_US // len(step_counts)) % QUIET_UPDATE_INTERVAL_US
        is_due = arrays.is_active[gateway] or phase_us < elapsed_us
        for position in range(0 if is_due else len(members)):
            is_due |= _has_moved(summaries[position], quantities[members[position]])
        if not is_due:
            continue
        for position in range(len(members)):
            track, quantity, summary = tracks[position], quantities[members[position]], summaries[position]
            times = as_of_us, elapsed_us, widen_integer(gateway_age_us[gateway])
            update_track(tables, track, quantity, arrays.quantity_map[members[position]], times, counts)
            summary.value = math.nan if track.kind == ANGLE else quantity.value
            summary.variance = 0.0 if math.isnan(quantity.value) else quantity.variance
            has_step |= is_step(track)
        is_persistent = arrays.noisy_times_s[gateway] > PERSISTENT_NOISE_S
        arrays.is_active[gateway] = has_step or is_persistent
        if arrays.is_active[gateway]:
            odds = _get_burst_odds(step_counts, gateway)
            noisy_share = _estimate_factors(tracks, as_of_us, odds, is_persistent, arrays.workspace)
            arrays.noisy_times_s[gateway] += min(1e-6 * elapsed_us, 1.0) * noisy_share
        for position in range(len(members)):
            track, index = tracks[position], members[position]
            is_noisy = track.current.variance > NOISY_VARIANCE_RATIO * track.clean.variance > 0
            if (is_noisy or track.current.factor > 1) and track.current.time_us > 0:
                for other in range(0 if is_filtered else len(quantities)):
                    filtered[other] = quantities[other]
                arrays.is_active[gateway] = is_filtered = True
                _filter_quantity(tables, track, arrays.quantity_map[index].row, filtered[index], as_of_us)
                has_revoked_step |= _revoke_noisy_step(tables, track, arrays.quantity_map[index], filtered[index].value)
            elif track.kind != ANGLE:
                has_revoked_step |= _restore_real_step(tables, track, arrays.quantity_map[index])
    return is_filtered, has_revoked_step
