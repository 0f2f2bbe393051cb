"""Votes among the redundant sensors of each analog quantity, and fuses the readings that agree.

With the newest fused reading at t, reading i has the weight w_i = 1 / (sigma_i^2 * (1 + (t - t_i) / AGING_US)).
The fused value is sum(w_i * z_i) / sum(w_i), and its variance is 1 / sum(w_i).
"""

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_kernel
from gridtwin.model.frame import NO_AGE_US, QuantityFlag, RejectionReason
from gridtwin.model.sensors import MAX_READING_AGE_US, Quality
from gridtwin.telemetry.layout import CONFLICT_BIT

AGREEMENT_SIGMAS = 4.0
"""Two estimates of one value agree within this many standard deviations of their difference."""
AGING_US = 5_000_000
"""A reading that is this much older than the newest one has half its weight."""
VOTE_WINDOW_US = 1_000_000
"""Readings that are more than this older than a contradicting reading have no vote against it."""

CANDIDATE_DTYPE = np.dtype(
    [
        ("time_us", "<i8"),
        ("value", "<f8"),
        ("variance", "<f8"),
        ("sensor_index", "<i4"),
        ("cluster", "<i4"),
    ]
)

_CLOCK_UNSYNCHRONIZED = int(Quality.CLOCK_UNSYNCHRONIZED)
_DISPUTED_FLAG = int(QuantityFlag.DISPUTED)
_NO_CLUSTER = -1


@compile_kernel
def _exclude_reading(
    excluded: RecordArray, excluded_count: int, sensor: int, value: float, age_us: int, reason: RejectionReason
) -> int:
    row = excluded[excluded_count]
    row["sensor_index"] = sensor
    row["value"] = value
    row["age_us"] = age_us
    row["reason"] = reason.value
    return excluded_count + 1


@compile_kernel
def exclude_unusable_readings(
    slots: RecordArray,
    future_time_us: Int64Array,
    area_has_future: BoolArray,
    suppressed_sensors: IndexArray,
    sensor_start: IndexArray,
    areas: IndexArray,
    as_of_us: int,
    is_excluded: BoolArray,
    excluded: RecordArray,
) -> int:
    """List the unexpired readings that are unusable by themselves, set `is_excluded`, and return their count."""
    excluded_count = 0
    min_stamp = max(as_of_us - MAX_READING_AGE_US, 1) << 8
    for area in areas:
        start, end = sensor_start[area], sensor_start[area + 1]
        is_excluded[start:end] = False
        for sensor in suppressed_sensors:
            if start <= sensor < end:
                is_excluded[sensor] = True
        has_future = area_has_future[area]
        for sensor in range(start, end):
            stamp = slots[sensor]["stamp"]
            if not (stamp & 0xFF or has_future or is_excluded[sensor]):
                continue
            value, age_us = slots[sensor]["value"], as_of_us - (stamp >> 8)
            marked_time_us = future_time_us[sensor] if has_future else 0
            if stamp < min_stamp:
                if marked_time_us << 8 >= min_stamp:
                    excluded_count = _exclude_reading(
                        excluded, excluded_count, sensor, np.nan, 0, RejectionReason.CLOCK_ERROR
                    )
                is_excluded[sensor] |= stamp & 0xFF != 0 or (stamp != 0 and marked_time_us == stamp >> 8)
                continue
            if is_excluded[sensor]:
                reason = RejectionReason.SUPPRESSED
            elif stamp & CONFLICT_BIT:
                reason = RejectionReason.IDENTITY_CONFLICT
            elif stamp & _CLOCK_UNSYNCHRONIZED or marked_time_us == stamp >> 8:
                reason = RejectionReason.CLOCK_ERROR
            elif stamp & 0xFF:
                reason = RejectionReason.BAD_QUALITY
            else:
                continue
            is_excluded[sensor] = True
            excluded_count = _exclude_reading(excluded, excluded_count, sensor, value, age_us, reason)
    return excluded_count


@compile_kernel
def _assign_clusters(candidates: RecordArray, count: int) -> int:
    """Sort newest first, group the readings that agree, and return the cluster count. Cluster 0 has the newest."""
    candidates[:count] = candidates[:count][np.argsort(-candidates["time_us"][:count], kind="mergesort")]
    for index in range(count):
        candidates[index]["cluster"] = _NO_CLUSTER
    cluster_count = 0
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
    return cluster_count


@compile_kernel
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


@compile_kernel
def _vote(
    candidates: RecordArray,
    count: int,
    sensor_gateway: IndexArray,
    reported_until_us: Int64Array,
    as_of_us: int,
    excluded: RecordArray,
    excluded_count: int,
) -> tuple[int, int]:
    """Keep the winners at the front of `candidates`, exclude the others, and return both new counts."""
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
            excluded, excluded_count, sensor, candidate["value"], as_of_us - candidate["time_us"], reason
        )
    return kept_count, excluded_count


@compile_kernel
def fuse_quantities(
    slots: RecordArray,
    is_excluded: BoolArray,
    member_start: IndexArray,
    members: RecordArray,
    is_angle: BoolArray,
    sensor_gateway: IndexArray,
    reported_until_us: Int64Array,
    quantity_start: IndexArray,
    areas: IndexArray,
    as_of_us: int,
    candidates: RecordArray,
    quantities: RecordArray,
    excluded: RecordArray,
    excluded_count: int,
) -> int:
    """Fill `quantities` for `areas`, append to `excluded`, and return its new count."""
    min_time_us = max(as_of_us - MAX_READING_AGE_US, 1)
    row_index = 0
    for area in areas:
        for quantity in range(quantity_start[area], quantity_start[area + 1]):
            row = quantities[row_index]
            row_index += 1
            count = 0
            low, high = -np.inf, np.inf  # The intersection of intervals around the readings.
            for member_index in range(member_start[quantity], member_start[quantity + 1]):
                sensor = members[member_index]["sensor_index"]
                time_us = slots[sensor]["stamp"] >> 8
                if time_us < min_time_us or is_excluded[sensor]:
                    continue
                value, sigma = slots[sensor]["value"], np.float64(members[member_index]["sigma"])
                if count and is_angle[quantity]:
                    value -= 360.0 * np.rint((value - candidates[0]["value"]) / 360.0)
                candidate = candidates[count]
                candidate["time_us"] = time_us
                candidate["value"] = value
                candidate["variance"] = sigma * sigma
                candidate["sensor_index"] = sensor
                count += 1
                # Since (a + b) / sqrt(2) <= hypot(a, b), intervals of this width overlap only if the readings agree.
                margin = AGREEMENT_SIGMAS * 0.5**0.5 * sigma
                low, high = max(low, value - margin), min(high, value + margin)
            if low > high:
                count, excluded_count = _vote(
                    candidates, count, sensor_gateway, reported_until_us, as_of_us, excluded, excluded_count
                )
            row["sensor_count"] = min(count, 255)
            row["flags"] = _DISPUTED_FLAG if count == 0 and low > high else 0
            if count == 0:
                row["value"] = row["variance"] = np.nan
                row["newest_age_us"] = row["oldest_age_us"] = NO_AGE_US
                continue
            newest_us = oldest_us = candidates[0]["time_us"]
            for index in range(1, count):
                newest_us = max(newest_us, candidates[index]["time_us"])
                oldest_us = min(oldest_us, candidates[index]["time_us"])
            weight_sum = weighted_sum = 0.0
            for index in range(count):
                candidate = candidates[index]
                weight = AGING_US / (candidate["variance"] * (AGING_US + newest_us - candidate["time_us"]))
                weight_sum += weight
                weighted_sum += weight * (candidate["value"] - candidates[0]["value"])
            row["value"] = candidates[0]["value"] + weighted_sum / weight_sum
            row["variance"] = 1.0 / weight_sum
            row["newest_age_us"] = as_of_us - newest_us
            row["oldest_age_us"] = as_of_us - oldest_us
    return excluded_count
