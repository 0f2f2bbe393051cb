"""Kernels that generate readings from counter-based random numbers.

Every random number is a hash of the seed and of what it decides, so any process can generate any flush, in any order.
A flush is built in two passes: `select_*` chooses the identities, and `fill_values` computes their values.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.intrinsics import prefetch_item
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Position, Quality, SensorKind
from gridtwin.simulator.tables import (
    CHATTER_INTERVAL_US,
    CORRUPT_FLAG,
    DUPLICATE_FLAG,
    EXCEPTION_SIGMAS,
    NOISY_FLAG,
    UNSET_CLOCK_FLAG,
    CorruptionKind,
)

IMPAIRMENT_KINDS = ("late", "reordered", "duplicated", "noisy", "lost")
LATE, REORDERED, DUPLICATED, NOISY, LOST, UNIMPAIRED = range(6)
MAX_REORDER_FLUSH_COUNT = 3
NORMAL_QUANTILE_COUNT = 1 << 14

_PHASE_STREAM, _COUNT_STREAM, _BURST_STREAM, _IMPAIRMENT_STREAM, _NOISE_STREAM, _BACKLOG_STREAM = range(6)
_DEADBAND_STREAM = 6
_INVALID_QUALITY = int(Quality.INVALID)
_POSITION_SUM = int(Position.OPEN) + int(Position.CLOSED)
_FAR_PAST_US = -(1 << 62)


class SignalTables(NamedTuple):
    """What each sensor reads at any time."""

    seed: int
    truth: RecordArray
    flow_times_us: Int64Array
    length_us: int
    """The live rows repeat with this period."""
    sensors: RecordArray
    gateway_sensor_start: IndexArray
    corruptions: RecordArray
    drifts: RecordArray
    normal_quantiles: FloatArray
    noise_factor: float
    max_report_delay_us: int


class ScheduleTables(NamedTuple):
    """When each sensor reports, and when its reading is sent. Durations are in flush intervals."""

    flush_interval_us: int
    flush_count: int
    report_interval: int
    integrity_interval: int
    poll_interval: int
    """Between two integrity polls of the analog sensors with a deadband."""
    phase_us: Int64Array
    """Gateway g makes flush j at j * flush_interval_us + phase_us[g], for the intervals since its previous flush."""
    flush_periods: Int64Array
    flush_residues: Int64Array
    unset_clock_flushes: Int64Array
    """Shape (gateway_count, 2): a half-open range of flush indices."""
    offline_flushes: Int64Array
    """Shape (gateway_count, period_count, 2): half-open ranges of flush indices."""
    extra_counts: FloatArray
    """Shape (front_position_count, gateway_count): the mean readings per flush above the minimum rate."""
    burst_length: int
    burst_probability: float
    burst_intensity: float
    """The share of a burst's readings that is impaired."""
    impairment_kinds: Int64Array
    max_delay: int


@compile_inline_kernel
def mix_bits(bits: np.uint64) -> np.uint64:
    """Apply the SplitMix64 finalizer."""
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


@compile_inline_kernel
def draw_bits(seed: int, stream: int, index: int, counter: int) -> int:
    """Return 53 random bits that depend only on the arguments."""
    key = mix_bits(np.uint64(seed * 8 + stream) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(index))
    return int(np.int64(mix_bits(key + np.uint64(counter) * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(11)))


@compile_inline_kernel
def draw_uniform(seed: int, stream: int, index: int, counter: int) -> float:
    return draw_bits(seed, stream, index, counter) * 2.0**-53


@compile_leaf_kernel
def find_row(flow_times_us: Int64Array, length_us: int, time_us: int) -> tuple[int, int, int]:
    """Return the truth row at `time_us`, and the half-open time range in which it holds."""
    cycle_us = max(0, (time_us - 1) // length_us) * length_us
    row = max(0, int(np.searchsorted(flow_times_us, time_us - cycle_us, side="right")) - 1)
    start_us = flow_times_us[row] if row > 0 else _FAR_PAST_US
    if cycle_us > 0:
        start_us = max(start_us, 1)
    end_us = flow_times_us[row + 1] if row + 1 < len(flow_times_us) else length_us + 1
    return row, cycle_us + start_us, cycle_us + end_us


@compile_inline_kernel
def is_active(period: Any, row: int) -> bool:
    return bool(period.start_row <= row < period.end_row)


@compile_leaf_kernel
def compute_corrupt_value(truth: RecordArray, corruption: Any, row: int, time_us: int) -> float:
    """Return what a sensor with an active `corruption` reads, without noise."""
    source_row = corruption.start_row if corruption.is_frozen else row
    value = float(corruption.gain * truth[source_row, corruption.column] + corruption.bias)
    if corruption.kind == CorruptionKind.CHATTER and (time_us // CHATTER_INTERVAL_US) % 2 == 1:
        return _POSITION_SUM - value
    return value


@compile_leaf_kernel
def fill_values(signals: SignalTables, gateway: int, readings: RecordArray) -> None:
    """Compute each reading's value and quality from its sensor, its time and NOISY_FLAG."""
    truth, sensors, corruptions, drifts = signals.truth, signals.sensors, signals.corruptions, signals.drifts
    flow_times_us, quantiles = signals.flow_times_us, signals.normal_quantiles
    first_sensor = signals.gateway_sensor_start[gateway]
    row, row_start_us, row_end_us = 0, 0, 0
    for index in range(len(readings)):
        reading = readings[index]
        time_us = reading.time_us
        if not row_start_us <= time_us < row_end_us:
            row, row_start_us, row_end_us = find_row(flow_times_us, signals.length_us, time_us)
        sensor_index = first_sensor + reading.sensor
        sensor = sensors[np.uint64(sensor_index)]
        value = float(truth[np.uint64(row), np.uint64(sensor.column)])
        sigma = float(sensor.sigma) * (signals.noise_factor if reading.flags & NOISY_FLAG else 1.0)
        reading.quality = 0
        is_rotating = sensor.drift_index >= 0 and is_active(drifts[sensor.drift_index], row)
        if sensor.corruption_index >= 0 and is_active(corruptions[sensor.corruption_index], row):
            corruption = corruptions[sensor.corruption_index]
            value = compute_corrupt_value(truth, corruption, row, time_us)
            reading.quality = corruption.quality
            if corruption.kind == CorruptionKind.NOISY:
                reading.flags |= NOISY_FLAG
            elif corruption.kind != CorruptionKind.SEQUENCE_GAP:
                reading.flags |= CORRUPT_FLAG
            sigma *= corruption.noise_gain
            is_rotating = is_rotating and not corruption.is_frozen and corruption.gain != 0
        if is_rotating:
            drift = drifts[sensor.drift_index]
            value += drift.deg_per_s * 1e-6 * (time_us % signals.length_us - flow_times_us[drift.start_row])
        noise_bits = draw_bits(signals.seed, _NOISE_STREAM, sensor_index, time_us)
        value += sigma * quantiles[np.uint64(noise_bits & (NORMAL_QUANTILE_COUNT - 1))]
        if math.isnan(value):  # A de-energized bus has no angle.
            value = 0.0
            reading.quality |= _INVALID_QUALITY
        elif sensor.kind == SensorKind.ANGLE_DEG:
            value = (value + 180.0) % 360.0 - 180.0
        elif sensor.kind == SensorKind.VOLTAGE_PU or sensor.kind == SensorKind.CURRENT_KA:
            value = abs(value)
        reading.value = value


@compile_inline_kernel
def append_identity(readings: RecordArray, count: int, sensor: int, time_us: int, flags: int) -> int:
    if count >= len(readings):
        raise IndexError("the reading buffer is full")
    reading = readings[np.uint64(count)]
    reading.sensor, reading.time_us, reading.flags = sensor, time_us, flags
    return count + 1


@compile_leaf_kernel
def is_gateway_online(schedule: ScheduleTables, gateway: int, flush_index: int) -> bool:
    cycle_index = flush_index % schedule.flush_count
    periods = schedule.offline_flushes
    for period in range(periods.shape[1]):
        if periods[gateway, period, 0] <= cycle_index < periods[gateway, period, 1]:
            return False
    return flush_index >= 0


@compile_leaf_kernel
def has_unset_clock(schedule: ScheduleTables, gateway: int, flush_index: int) -> bool:
    flushes = schedule.unset_clock_flushes
    return bool(flushes[gateway, 0] <= flush_index % schedule.flush_count < flushes[gateway, 1])


@compile_leaf_kernel
def get_burst(seed: int, schedule: ScheduleTables, gateway: int, burst_index: int) -> tuple[int, int]:
    """Return the impairment kind of one of a gateway's bursts, and its delay (0 if nothing is sent later)."""
    if draw_uniform(seed, _BURST_STREAM, gateway, 2 * burst_index) >= schedule.burst_probability:
        return UNIMPAIRED, 0
    bits = draw_bits(seed, _BURST_STREAM, gateway, 2 * burst_index + 1)
    kind = int(schedule.impairment_kinds[bits % len(schedule.impairment_kinds)])
    if kind in (NOISY, LOST):
        return kind, 0
    shortest = min(MAX_REORDER_FLUSH_COUNT + 1, schedule.max_delay) if kind == LATE else 1
    longest = min(MAX_REORDER_FLUSH_COUNT, schedule.max_delay) if kind == REORDERED else schedule.max_delay
    return kind, shortest + (bits >> 16) % (longest - shortest + 1)


@compile_leaf_kernel
def select_periodic(
    signals: SignalTables,
    schedule: ScheduleTables,
    gateway: int,
    flush_index: int,
    impairment: int,
    is_delayed: bool,
    readings: RecordArray,
    count: int,
) -> int:
    """Append the periodic readings taken in one flush interval: those sent at its end, or those sent later."""
    seed, sensors = signals.seed, signals.sensors
    first_sensor = signals.gateway_sensor_start[gateway]
    start_us = (flush_index - 1) * schedule.flush_interval_us + schedule.phase_us[gateway]
    front_position = flush_index * schedule.flush_interval_us // 1_000_000 % len(schedule.extra_counts)
    extra_count = schedule.extra_counts[front_position, gateway]
    slot_count = schedule.flush_interval_us // 2
    report_interval = schedule.report_interval
    truth_row = signals.truth[find_row(signals.flow_times_us, signals.length_us, start_us)[0]]
    report_phase = (flush_index + first_sensor - 1) % report_interval
    for local_index in range(signals.gateway_sensor_start[gateway + 1] - first_sensor):
        sensor_index = first_sensor + local_index
        sensor = sensors[np.uint64(sensor_index)]
        report_phase = report_phase + 1 if report_phase + 1 < report_interval else 0
        rounding = draw_uniform(seed, _COUNT_STREAM, sensor_index, flush_index)
        is_due = (flush_index + sensor_index) % sensor.scan_interval == 0 if sensor.scan_interval else report_phase == 0
        sample_count = (int(extra_count * sensor.share + rounding) + is_due) * (not sensor.is_on_change)
        if sample_count == 0:
            continue
        sample_count = min(sample_count, slot_count)
        # The samples of an interval always enclose the sensor's fixed phase, which bounds the gap between reports.
        phase = np.uint64(draw_bits(seed, _PHASE_STREAM, sensor_index, 0)) % np.uint64(slot_count)
        prefetch_item(truth_row, np.uint64(sensor.column))
        for sample in range(sample_count):
            time_us = start_us + 2 + 2 * np.int64((np.uint64(sample * slot_count) + phase) // np.uint64(sample_count))
            is_impaired = (
                impairment != UNIMPAIRED
                and draw_uniform(seed, _IMPAIRMENT_STREAM, sensor_index, time_us) < schedule.burst_intensity
            )
            if is_delayed:
                if is_impaired:
                    flags = DUPLICATE_FLAG if impairment == DUPLICATED else 0
                    count = append_identity(readings, count, local_index, time_us, flags)
            elif not is_impaired or impairment == DUPLICATED:
                count = append_identity(readings, count, local_index, time_us, 0)
            elif impairment == NOISY:
                count = append_identity(readings, count, local_index, time_us, NOISY_FLAG)
    return count


@compile_leaf_kernel
def select_exceptions(
    signals: SignalTables,
    gateway: int,
    old_row: int,
    row: int,
    change_us: int,
    start_us: int,
    end_us: int,
    readings: RecordArray,
    flush: Any,
) -> None:
    """Append the reports in (start_us, end_us] of the sensors that the change from `old_row` to `row` moves."""
    truth, sensors, corruptions = signals.truth, signals.sensors, signals.corruptions
    first_sensor = signals.gateway_sensor_start[gateway]
    for local_index in range(signals.gateway_sensor_start[gateway + 1] - first_sensor):
        sensor = sensors[first_sensor + local_index]
        time_us = change_us + sensor.report_delay_us
        if sensor.scan_interval or not start_us < time_us <= end_us:
            continue
        before, after = float(truth[old_row, sensor.column]), float(truth[row, sensor.column])
        is_lost = is_forced = False
        if sensor.corruption_index >= 0:
            corruption = corruptions[sensor.corruption_index]
            if is_active(corruption, old_row):
                before = compute_corrupt_value(truth, corruption, old_row, time_us)
            if is_active(corruption, row):
                after = compute_corrupt_value(truth, corruption, row, time_us)
                is_lost = corruption.kind == CorruptionKind.SEQUENCE_GAP
            if is_active(corruption, old_row) != is_active(corruption, row):
                is_forced = corruption.kind != CorruptionKind.SEQUENCE_GAP
                is_forced = is_forced and (corruption.is_start_reported or not is_active(corruption, row))
        if math.isnan(before) or math.isnan(after):
            is_moved = math.isnan(after) != math.isnan(before)
        elif sensor.deadband:  # Fixed levels, one deadband apart, need no memory of the last report.
            level = draw_uniform(signals.seed, _DEADBAND_STREAM, first_sensor + local_index, 0)
            is_moved = math.floor(before / sensor.deadband + level) != math.floor(after / sensor.deadband + level)
        else:
            is_moved = abs(after - before) > EXCEPTION_SIGMAS * sensor.sigma
        if is_moved and is_lost:
            flush.lost_status_count += 1
        elif is_moved or is_forced:
            flush.end = append_identity(readings, flush.end, local_index, time_us, 0)


@compile_leaf_kernel
def select_statuses(
    signals: SignalTables,
    gateway: int,
    start_us: int,
    end_us: int,
    is_integrity: bool,
    is_poll: bool,
    readings: RecordArray,
    flush: Any,
) -> None:
    """Append the chatter of the interval, with `is_integrity` the on-change breakers, with `is_poll` the analogs."""
    is_toggled = (end_us - 1) // CHATTER_INTERVAL_US != (start_us - 1) // CHATTER_INTERVAL_US
    if not is_integrity and not is_poll and not (is_toggled and len(signals.corruptions)):
        return
    sensors, corruptions = signals.sensors, signals.corruptions
    row = find_row(signals.flow_times_us, signals.length_us, end_us - 1)[0]
    first_sensor = signals.gateway_sensor_start[gateway]
    for local_index in range(signals.gateway_sensor_start[gateway + 1] - first_sensor):
        sensor = sensors[first_sensor + local_index]
        if is_toggled and sensor.corruption_index >= 0:
            corruption = corruptions[sensor.corruption_index]
            if corruption.kind == CorruptionKind.CHATTER and is_active(corruption, row):
                flush.end = append_identity(readings, flush.end, local_index, end_us - 1, 0)
        if sensor.is_on_change and (is_poll if sensor.deadband else is_integrity):
            flush.end = append_identity(readings, flush.end, local_index, end_us, 0)


@compile_leaf_kernel
def select_interval(
    signals: SignalTables, schedule: ScheduleTables, gateway: int, flush_index: int, readings: RecordArray, flush: Any
) -> None:
    """Append to `flush` the identities that an online gateway has to send at the end of one flush interval."""
    end_us = flush_index * schedule.flush_interval_us + schedule.phase_us[gateway]
    start_us = end_us - schedule.flush_interval_us
    row, _, change_us = find_row(signals.flow_times_us, signals.length_us, start_us - signals.max_report_delay_us)
    while change_us <= end_us:
        next_row, _, next_change_us = find_row(signals.flow_times_us, signals.length_us, change_us)
        select_exceptions(signals, gateway, row, next_row, change_us, start_us, end_us, readings, flush)
        row, change_us = next_row, next_change_us
    is_first = not is_gateway_online(schedule, gateway, flush_index - 1)
    is_first = is_first or (has_unset_clock(schedule, gateway, flush_index - 1) and not flush.has_unset_clock)
    is_integrity = is_first or (flush_index + gateway) % schedule.integrity_interval == 0
    is_poll = is_first or (flush_index + 37 * gateway) % schedule.poll_interval == 0
    flush.is_integrity |= is_integrity
    select_statuses(signals, gateway, start_us, end_us, is_integrity, is_poll, readings, flush)

    # Adding the gateway's index staggers the boundaries of bursts.
    newest_burst = (flush_index + gateway) // schedule.burst_length
    impairment = get_burst(signals.seed, schedule, gateway, newest_burst)[0]
    count = select_periodic(signals, schedule, gateway, flush_index, impairment, False, readings, flush.end)
    for burst in range((flush_index + gateway - schedule.max_delay) // schedule.burst_length, newest_burst + 1):
        impairment, delay = get_burst(signals.seed, schedule, gateway, burst)
        source = flush_index - delay
        is_due = delay > 0 and (source + gateway) // schedule.burst_length == burst
        if is_due and is_gateway_online(schedule, gateway, source):
            is_same_clock = has_unset_clock(schedule, gateway, source) == flush.has_unset_clock
            if is_same_clock:
                count = select_periodic(signals, schedule, gateway, source, impairment, True, readings, count)
    flush.end = count


@compile_leaf_kernel
def generate_flushes(
    signals: SignalTables,
    schedule: ScheduleTables,
    gateways: IndexArray,
    flush_index: int,
    readings: RecordArray,
    flushes: RecordArray,
) -> None:
    """Write flush `flush_index` of each of `gateways` into `readings`, and describe it in a row of `flushes`."""
    count = 0
    for position in range(len(gateways)):
        gateway, flush = int(gateways[position]), flushes[position]
        period = schedule.flush_periods[gateway]
        flush.start = flush.end = count
        flush.lost_status_count = 0
        flush.is_integrity = False
        flush.is_online = is_gateway_online(schedule, gateway, flush_index)
        flush.is_due = flush_index % period == schedule.flush_residues[gateway]
        flush.has_unset_clock = has_unset_clock(schedule, gateway, flush_index)
        if not (flush.is_online and flush.is_due):
            continue
        for index in range(flush_index - period + 1, flush_index + 1):
            if is_gateway_online(schedule, gateway, index):
                select_interval(signals, schedule, gateway, index, readings, flush)
        count = flush.end
        fill_values(signals, gateway, readings[flush.start : count])
        if flush.has_unset_clock:
            for index in range(flush.start, count):
                readings[index].flags |= UNSET_CLOCK_FLAG


@compile_leaf_kernel
def generate_backlog_readings(
    signals: SignalTables, gateway: int, start_us: int, duration_us: int, readings: RecordArray
) -> None:
    """Fill `readings` with distinct readings of one gateway, spread evenly over its sensors and the duration."""
    first_sensor = signals.gateway_sensor_start[gateway]
    sensor_count = signals.gateway_sensor_start[gateway + 1] - first_sensor
    local_index = draw_bits(signals.seed, _BACKLOG_STREAM, gateway, start_us) % sensor_count
    spacing = duration_us / 2 / max(1, len(readings))
    for index in range(len(readings)):
        append_identity(readings, index, local_index, start_us + 2 * int(index * spacing), 0)
        local_index = local_index + 1 if local_index + 1 < sensor_count else 0
    fill_values(signals, gateway, readings)


@compile_leaf_kernel
def keep_newest(
    first_sensors: IndexArray,
    flushes: RecordArray,
    readings: RecordArray,
    limits_us: Int64Array,
    excluded_flags: int,
    newest: RecordArray,
) -> None:
    """Update `newest`, one row per sensor, with each flush's readings up to its limit that lack `excluded_flags`."""
    for position in range(len(flushes)):
        for index in range(flushes[position].start, flushes[position].end):
            reading = readings[index]
            target = newest[first_sensors[position] + reading.sensor]
            if target.time_us < reading.time_us <= limits_us[position] and not reading.flags & excluded_flags:
                target.time_us, target.value = reading.time_us, reading.value
                target.quality, target.flags = reading.quality, reading.flags
