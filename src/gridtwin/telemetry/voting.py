"""Turns the readings of each analog quantity's redundant sensors into one value with a calibrated variance.

Reading i has the weight w_i = a_i / (f_i * sigma_i^2). The age factor a_i falls linearly with age and is 1 for the
newest fused reading. The noise factor f_i is 1 unless its gateway's redundant sensors scatter significantly more than
their sigmas state, at that event time. The fused value is sum(w_i * z_i) / sum(w_i), with the variance 1 / sum(w_i).

For each area, `fusion` calls `exclude_unusable_readings`, `fuse_quantities`, `noise.estimate_noise`, `vote_quantities`.
"""

from typing import Any, NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.frame import NO_AGE_US, QuantityFlag, RejectionReason
from gridtwin.model.sensors import MAX_READING_AGE_US, Quality
from gridtwin.telemetry.layout import CONFLICT_BIT, TableLayout
from gridtwin.telemetry.marks import is_distrusted

AGREEMENT_SIGMAS = 6.0
"""Two estimates of one value agree within this many standard deviations of their difference."""
ZERO_WEIGHT_AGE_US = 2 * MAX_READING_AGE_US
MIN_AGE_FACTOR = 0.25
VOTE_WINDOW_US = 2_500_000
"""Readings that are more than this older than a contradicting reading have no vote against it."""

NOISE_PERIOD_SHIFT = 18
NOISE_PERIOD_COUNT = 32
"""Noise is estimated for each gateway and each period of 2^NOISE_PERIOD_SHIFT microseconds of event time."""
MAX_NOISE_SIGMAS = 12.0
"""A quantity with a larger residual has a faulty sensor or has changed, and says nothing about noise."""
MAX_NOISE_SQUARE = 32.0
"""The most that one residual adds to a scatter."""

CANDIDATE_DTYPE = np.dtype(
    [
        ("time_us", "<i8"),
        ("value", "<f8"),
        ("variance", "<f8"),
        ("sensor_index", "<u4"),
        ("cluster", "<i2"),
        ("period", "<u2"),
    ]
)
SCATTER_DTYPE = np.dtype([("square_sum", "<f4"), ("count", "<f4")])
"""A sum of squared normalized residuals, and its expected value."""

_CLOCK_UNSYNCHRONIZED = int(Quality.CLOCK_UNSYNCHRONIZED)
_DISPUTED_FLAG = int(QuantityFlag.DISPUTED)
_ZERO_FLAG = int(QuantityFlag.ZERO)
_ON_CHANGE_FLAG = int(QuantityFlag.ON_CHANGE)
_NO_CLUSTER = -1


class VotingArrays(NamedTuple):
    """The inputs of the kernels, and their scratch space."""

    slots: RecordArray
    timing: RecordArray
    reported_from_us: Int64Array
    reported_until_us: Int64Array
    """For each gateway, the newest interval without a gap, as seen from the as-of time."""
    is_excluded: BoolArray
    member_start: IndexArray
    member_end: IndexArray
    members: RecordArray
    is_angle: BoolArray
    quantity_gateway: IndexArray
    sensor_gateway: IndexArray
    candidates: RecordArray
    gateway_scatter: RecordArray
    is_gateway_suspect: BoolArray
    period_scatter: RecordArray
    noise_factor: FloatArray
    """For each gateway and period, in float32."""
    reviews: IndexArray
    """The quantities that need more than `fuse_quantities`."""


def create_voting_arrays(
    layout: TableLayout, slots: RecordArray, reported_from_us: Int64Array, reported_until_us: Int64Array
) -> VotingArrays:
    groups, gateway_count = layout.quantity_groups, len(layout.gateway_area)
    return VotingArrays(
        slots,
        layout.timing,
        reported_from_us,
        reported_until_us,
        np.zeros(len(slots), np.bool_),
        groups.start,
        groups.end,
        groups.members,
        layout.is_angle,
        layout.quantity_gateway,
        layout.sensor_gateway,
        np.zeros(layout.max_group_size + 1, CANDIDATE_DTYPE),
        np.zeros(gateway_count, SCATTER_DTYPE),
        np.zeros(gateway_count, np.bool_),
        np.zeros((gateway_count, NOISE_PERIOD_COUNT), SCATTER_DTYPE),
        np.ones((gateway_count, NOISE_PERIOD_COUNT), np.float32),
        np.zeros(len(layout.is_angle), np.int32),
    )


@compile_leaf_kernel
def _get_confirmed_time_us(
    time_us: int, gateway: int, reported_from_us: Int64Array, reported_until_us: Int64Array
) -> int:
    """Return the time up to which an on-change sensor's report at `time_us` is known to be its newest."""
    is_confirmed = time_us >= max(reported_from_us[gateway], 1)
    return int(max(time_us, reported_until_us[gateway])) if is_confirmed else time_us


@compile_inline_kernel
def _get_evidence_age_us(arrays: VotingArrays, sensor: int, timing: Any, as_of_us: int) -> int:
    """Return the age of the sensor's newest reading under the label rules, or -1 if it has none or it has expired."""
    time_us = arrays.slots[sensor]["stamp"] >> 8
    if timing["flags"] & _ON_CHANGE_FLAG:
        gateway = arrays.sensor_gateway[sensor]
        time_us = _get_confirmed_time_us(time_us, gateway, arrays.reported_from_us, arrays.reported_until_us)
    return int(as_of_us - time_us) if (time_us != 0) & (as_of_us - time_us <= 1000 * timing["max_age_ms"]) else -1


@compile_inline_kernel
def _hash_value(value: float) -> int:
    bits = np.int64(np.float32(value).view(np.uint32))
    return int(bits + (bits >> 16))


@compile_leaf_kernel
def _exclude_reading(
    excluded: RecordArray, excluded_count: int, sensor: int, value: float, age_us: int, reason: RejectionReason
) -> int:
    row = excluded[excluded_count]
    row["sensor_index"] = sensor
    row["value"] = value
    row["age_us"] = age_us
    row["reason"] = reason.value
    return excluded_count + 1


@compile_inline_kernel
def exclude_unusable_readings(
    arrays: VotingArrays,
    marks: Int64Array,
    has_future: bool,
    suppressed_sensors: IndexArray,
    sensors: tuple[int, int],
    as_of_us: int,
    excluded: RecordArray,
    excluded_count: int,
) -> int:
    """List the unexpired readings in the range `sensors` that are unusable by themselves, and set `is_excluded`.

    `suppressed_sensors` ascend from that range on. Returns the new count of `excluded`.
    """
    slots, is_excluded = arrays.slots, arrays.is_excluded
    min_stamp = max(as_of_us - MAX_READING_AGE_US, 1) << 8
    # Unsigned indices need no test for a negative value, which would take most of these loops' time.
    start, end = np.uint64(sensors[0]), np.uint64(sensors[1])
    for sensor in range(start, end):
        is_excluded[sensor] = False
    is_plain = not has_future
    for sensor in suppressed_sensors:
        if sensor >= sensors[1]:
            break
        is_excluded[sensor], is_plain = True, False
    quality_bits = 0
    for sensor in range(start, end):
        quality_bits |= slots[sensor]["stamp"]
    if is_plain and quality_bits & 0xFF == 0:
        return excluded_count
    for sensor in range(start, end):
        stamp = slots[sensor]["stamp"]
        if not (stamp & 0xFF or has_future or is_excluded[sensor]):
            continue
        value, age_us = slots[sensor]["value"], _get_evidence_age_us(arrays, sensor, arrays.timing[sensor], as_of_us)
        marked_time_us = marks[sensor, 0, 1] if has_future else 0
        may_be_marked = marked_time_us != 0 and is_distrusted(marks[sensor], stamp >> 8, as_of_us)
        if age_us < 0:
            if marked_time_us << 8 >= min_stamp:
                excluded_count = _exclude_reading(
                    excluded, excluded_count, sensor, np.nan, 0, RejectionReason.CLOCK_ERROR
                )
            is_excluded[sensor] |= stamp & 0xFF != 0 or (stamp != 0 and may_be_marked)
            continue
        if is_excluded[sensor]:
            reason = RejectionReason.SUPPRESSED
        elif stamp & CONFLICT_BIT:
            reason = RejectionReason.IDENTITY_CONFLICT
        elif stamp & _CLOCK_UNSYNCHRONIZED or may_be_marked:
            reason = RejectionReason.CLOCK_ERROR
        elif stamp & 0xFF:
            reason = RejectionReason.BAD_QUALITY
        else:
            continue
        is_excluded[sensor] = True
        excluded_count = _exclude_reading(excluded, excluded_count, sensor, value, age_us, reason)
    return excluded_count


@compile_leaf_kernel
def _get_age_factor(age_us: int) -> float:
    return max(1.0 - age_us * (1.0 / ZERO_WEIGHT_AGE_US), MIN_AGE_FACTOR)


@compile_leaf_kernel
def _write_quantity(
    row: Any, count: int, value: float, weight_sum: float, newest_age_us: int, oldest_age_us: int
) -> None:
    row["sensor_count"] = min(count, 255)
    row["value"] = value if count else np.nan
    row["variance"] = _get_age_factor(newest_age_us) / weight_sum if count else np.nan
    row["newest_age_us"] = newest_age_us if count else NO_AGE_US
    row["oldest_age_us"] = oldest_age_us if count else NO_AGE_US


@compile_inline_kernel
def fuse_quantities(
    arrays: VotingArrays, gateway: int, ordered: RecordArray, as_of_us: int, quantities: RecordArray
) -> None:
    """Fill the rows of the `ordered` quantities of `gateway` as if all usable readings agreed, and add their scatter.

    `quantities` has a row for each of the system's.
    """
    slots, is_excluded, members = arrays.slots, arrays.is_excluded, arrays.members
    scatter = arrays.gateway_scatter[gateway]
    for item in ordered:
        count = oldest_age_us = flags = fingerprint = 0
        newest_age_us = NO_AGE_US
        origin = weight_sum = weighted_sum = square_sum = 0.0
        for member_index in range(np.uint64(item["start"]), np.uint64(item["end"])):
            member = members[member_index]
            sensor = member["sensor_index"]
            slot, age_us = slots[sensor], _get_evidence_age_us(arrays, sensor, member, as_of_us)
            if (age_us < 0) | is_excluded[sensor]:
                continue
            flags |= member["flags"]
            fingerprint += _hash_value(slot["value"])
            value = slot["value"] * member["scale"]
            origin = origin if count else value
            difference, weight = value - origin, member["weight"] * _get_age_factor(age_us)
            count += 1
            weight_sum += weight
            weighted_sum += weight * difference
            square_sum += weight * difference * difference
            newest_age_us, oldest_age_us = min(newest_age_us, age_us), max(oldest_age_us, age_us)
        row, shift = quantities[item["quantity"]], weighted_sum / weight_sum
        _write_quantity(row, count, origin + shift, weight_sum, newest_age_us, oldest_age_us)
        # The chi-square bounds every pair's statistic. The row is disputed until `vote_quantities` decides.
        chi_square = (square_sum - weighted_sum * shift) / _get_age_factor(oldest_age_us) if count > 1 else 0.0
        flags |= _DISPUTED_FLAG * (not chi_square <= AGREEMENT_SIGMAS**2)
        row["flags"] = flags | _ZERO_FLAG * ((count > 0) & (origin == 0) & (square_sum == 0))
        row["fingerprint"] = fingerprint & 0xFFFF
        if (count > 1) & (chi_square < MAX_NOISE_SIGMAS**2):
            scatter["square_sum"] += min(square_sum - weighted_sum * shift, MAX_NOISE_SQUARE + count)
            scatter["count"] += count - 1


@compile_inline_kernel
def collect_candidates(arrays: VotingArrays, quantity: int, as_of_us: int) -> int:
    """Write the quantity's usable readings to `candidates`, and return their count."""
    count = 0
    for member_index in range(np.uint64(arrays.member_start[quantity]), np.uint64(arrays.member_end[quantity])):
        member = arrays.members[member_index]
        sensor = member["sensor_index"]
        age_us = _get_evidence_age_us(arrays, sensor, member, as_of_us)
        value = arrays.slots[sensor]["value"] * member["scale"]
        if age_us < 0 or arrays.is_excluded[sensor]:
            continue
        if count and arrays.is_angle[quantity]:
            value -= 360.0 * np.rint((value - arrays.candidates[0]["value"]) / 360.0)
        candidate = arrays.candidates[np.uint64(count)]
        candidate["time_us"] = as_of_us - age_us
        candidate["period"] = (arrays.slots[sensor]["stamp"] >> (8 + NOISE_PERIOD_SHIFT)) & (NOISE_PERIOD_COUNT - 1)
        candidate["value"] = value
        candidate["variance"] = 1.0 / member["weight"]
        candidate["sensor_index"] = sensor
        count += 1
    return count


@compile_leaf_kernel
def _assign_clusters(candidates: RecordArray, count: int) -> int:
    """Sort newest first, group the readings that agree, and return the cluster count. Cluster 0 has the newest."""
    for index in range(count):
        candidates[index]["cluster"] = _NO_CLUSTER
        candidates[count] = candidates[index]  # The spare row.
        while index and candidates[index - 1]["time_us"] < candidates[count]["time_us"]:
            candidates[index] = candidates[index - 1]
            index -= 1
        candidates[index] = candidates[count]
    cluster_count = 0
    mean = variance = 0.0
    for seed in range(count):
        if candidates[seed]["cluster"] != _NO_CLUSTER:
            continue
        candidates[seed]["cluster"] = cluster_count
        mean, variance = candidates[seed]["value"], candidates[seed]["variance"]
        for index in range(seed + 1, count):
            other = candidates[index]
            difference, total_variance = other["value"] - mean, variance + other["variance"]
            if other["cluster"] == _NO_CLUSTER and difference**2 <= AGREEMENT_SIGMAS**2 * total_variance:
                other["cluster"] = cluster_count
                mean += difference * variance / total_variance
                variance *= other["variance"] / total_variance
        cluster_count += 1
    if cluster_count == 1 and count > 2:
        # The first readings were compared with few others, so test each against the mean of all the rest.
        max_square, worst = AGREEMENT_SIGMAS**2, -1
        for index in range(count):
            own_variance = candidates[index]["variance"]
            square = (candidates[index]["value"] - mean) ** 2 / max(own_variance - variance, 0.1 * own_variance)
            if square > max_square:
                max_square, worst = square, index
        if worst >= 0:
            for index in range(count):
                candidates[index]["cluster"] = (index == worst) != (worst == 0)
            return 2
    return cluster_count


@compile_leaf_kernel
def _choose_cluster(
    candidates: RecordArray, count: int, cluster_count: int, sensor_gateway: IndexArray, reported_until_us: Int64Array
) -> int:
    """Return the cluster that wins the vote, or _NO_CLUSTER for a tie."""
    if cluster_count == 1:
        return 0
    second_time_us = candidates[1]["time_us"]
    is_step = candidates[1]["cluster"] == 0
    for index in range(2, count):
        if candidates[index]["cluster"] != 0 and candidates[index]["time_us"] == second_time_us:
            is_step = False
    if is_step:
        return 0  # Two sensors agree on a value that is newer than every contradicting reading.

    # An older reading testifies against the newest one only if its gateway has been heard since, and so had the
    # opportunity to report a real change.
    newest_time_us = candidates[0]["time_us"]
    winner, max_vote_count = _NO_CLUSTER, 0
    for cluster in range(cluster_count):
        vote_count = 0
        is_recent = False
        for index in range(count):
            candidate = candidates[index]
            if candidate["cluster"] == cluster:
                is_recent |= candidate["time_us"] >= newest_time_us - VOTE_WINDOW_US
                heard_us = max(candidate["time_us"], reported_until_us[sensor_gateway[candidate["sensor_index"]]])
                vote_count += is_recent and (cluster == 0 or heard_us >= newest_time_us)
        if vote_count > max_vote_count:
            winner, max_vote_count = cluster, vote_count
        elif vote_count == max_vote_count:
            winner = _NO_CLUSTER
    return winner


@compile_leaf_kernel
def _vote(
    arrays: VotingArrays,
    count: int,
    as_of_us: int,
    excluded: RecordArray,
    excluded_count: int,
) -> tuple[int, int]:
    """Keep the winners at the front of `candidates`, exclude the others, and return both new counts."""
    candidates, sensor_gateway, reported_until_us = arrays.candidates, arrays.sensor_gateway, arrays.reported_until_us
    cluster_count = _assign_clusters(candidates, count)
    winner = _choose_cluster(candidates, count, cluster_count, sensor_gateway, reported_until_us)
    winner_count = 0
    confirmed_us = 0  # The time of the winners' second-newest reading.
    for index in range(count):
        if candidates[index]["cluster"] == winner:
            winner_count += 1
            if winner_count == 2:
                confirmed_us = candidates[index]["time_us"]
    kept_count = 0
    for index in range(count):
        candidate = candidates[index]
        if candidate["cluster"] == winner:
            candidates[kept_count] = candidates[index]
            kept_count += 1
            continue
        sensor = candidate["sensor_index"]
        if winner == _NO_CLUSTER:
            reason = RejectionReason.DISPUTED
        elif confirmed_us and max(candidate["time_us"], reported_until_us[sensor_gateway[sensor]]) >= confirmed_us:
            reason = RejectionReason.OUTVOTED
        else:
            reason = RejectionReason.SUPERSEDED
        excluded_count = _exclude_reading(
            excluded, excluded_count, sensor, arrays.slots[sensor]["value"], as_of_us - candidate["time_us"], reason
        )
    return kept_count, excluded_count


@compile_leaf_kernel
def vote_quantities(
    arrays: VotingArrays,
    review_count: int,
    as_of_us: int,
    quantities: RecordArray,
    excluded: RecordArray,
    excluded_count: int,
    skips_disputes: bool,
) -> int:
    """Fuse the listed quantities again, with noise factors and a vote. Returns the new count of `excluded`.

    With `skips_disputes`, disputed rows stay as they are, and `excluded` is unchanged.
    """
    candidates = arrays.candidates
    for review in range(review_count):
        row = quantities[arrays.reviews[review]]
        if skips_disputes and row["flags"] & _DISPUTED_FLAG:
            continue
        count = collect_candidates(arrays, arrays.reviews[review], as_of_us)
        for index in range(count):
            candidate = candidates[index]
            candidate["variance"] *= arrays.noise_factor[
                arrays.sensor_gateway[candidate["sensor_index"]], candidate["period"]
            ]
        if row["flags"] & _DISPUTED_FLAG:
            count, excluded_count = _vote(arrays, count, as_of_us, excluded, excluded_count)
            row["flags"] &= ~_DISPUTED_FLAG if count else _DISPUTED_FLAG
        newest_age_us, oldest_age_us = NO_AGE_US, 0
        weight_sum = weighted_sum = 0.0
        for index in range(count):
            age_us = as_of_us - candidates[index]["time_us"]
            weight = _get_age_factor(age_us) / candidates[index]["variance"]
            weight_sum += weight
            weighted_sum += weight * (candidates[index]["value"] - candidates[0]["value"])
            newest_age_us, oldest_age_us = min(newest_age_us, age_us), max(oldest_age_us, age_us)
        value = candidates[0]["value"] + weighted_sum / weight_sum
        _write_quantity(row, count, value, weight_sum, newest_age_us, oldest_age_us)
        row["flags"] |= _ZERO_FLAG * (value == 0 and candidates[0]["value"] == 0)
    return excluded_count
