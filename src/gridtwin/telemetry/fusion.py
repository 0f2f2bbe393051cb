"""Passes each area through all steps of `voting` and `noise` while its sensors are in the CPU cache."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.frame import QuantityFlag
from gridtwin.protocol.prefetching import MAX_SENSOR_COUNT, prefetch_rows
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.noise import estimate_noise
from gridtwin.telemetry.voting import (
    NOISE_PERIOD_COUNT,
    VotingArrays,
    exclude_unusable_readings,
    fuse_quantities,
    vote_quantities,
)

_DISPUTED_FLAG = int(QuantityFlag.DISPUTED)


class FusionArrays(NamedTuple):
    """Those with the names of TableLayout's and TableArrays' fields are the same."""

    marks: Int64Array
    area_has_future: BoolArray
    gateway_start: IndexArray
    gateway_sensor_start: IndexArray
    quantity_start: IndexArray
    area_run_start: IndexArray
    quantity_runs: RecordArray
    ordered_quantities: RecordArray
    has_exclusions: BoolArray
    """For each gateway, whether it had an unusable reading when it was last fused."""
    excluded: RecordArray


def create_fusion_arrays(
    layout: TableLayout, marks: Int64Array, area_has_future: BoolArray, excluded: RecordArray
) -> FusionArrays:
    return FusionArrays(
        marks,
        area_has_future,
        layout.gateway_start,
        layout.gateway_sensor_start,
        layout.quantity_start,
        layout.area_run_start,
        layout.quantity_runs,
        layout.ordered_quantities,
        np.zeros(len(layout.gateway_area), np.bool_),
        excluded,
    )


@compile_inline_kernel
def _count_below(ascending: IndexArray, limit: int) -> int:
    low, high = 0, len(ascending)
    while low < high:
        middle = (low + high) >> 1
        low, high = (middle + 1, high) if ascending[middle] < limit else (low, middle)
    return low


@compile_inline_kernel
def _list_reviews(
    arrays: VotingArrays, fusion: FusionArrays, area: int, is_skipped: BoolArray, quantities: RecordArray
) -> int:
    """Write the area's disputed quantities and those of its suspect gateways to `reviews`, and return their count."""
    for gateway in range(fusion.gateway_start[area], fusion.gateway_start[area + 1]):
        scatter = arrays.gateway_scatter[gateway]
        limit = scatter["count"] + 2.0 * (2.0 * scatter["count"]) ** 0.5
        arrays.is_gateway_suspect[gateway] = scatter["square_sum"] > limit
        if arrays.is_gateway_suspect[gateway]:
            sensor_start = fusion.gateway_sensor_start
            prefetch_rows(arrays.sensor_gateway, sensor_start[gateway], sensor_start[gateway + 1])
        if not is_skipped[gateway]:
            for period in range(NOISE_PERIOD_COUNT):
                scatter = arrays.period_scatter[np.uint64(gateway), period]
                scatter["square_sum"] = scatter["count"] = 0.0
                arrays.noise_factor[np.uint64(gateway), period] = 1.0
    review_count = np.uint64(0)
    for quantity in range(np.uint64(fusion.quantity_start[area]), np.uint64(fusion.quantity_start[area + 1])):
        is_suspect = arrays.is_gateway_suspect[np.uint64(arrays.quantity_gateway[quantity])]
        arrays.reviews[review_count] = quantity
        review_count += np.uint64(is_suspect | (quantities[quantity]["flags"] & _DISPUTED_FLAG != 0))
    return int(np.int64(review_count))


@compile_leaf_kernel
def fuse_areas(
    arrays: VotingArrays,
    fusion: FusionArrays,
    suppressed_sensors: IndexArray,
    areas: IndexArray,
    as_of_us: int,
    skips_disputes: bool,
    is_skipped: BoolArray,
    quantities: RecordArray,
) -> int:
    """Fill the rows of `areas` in `quantities`, and `excluded`, and return the row count of the latter.

    `suppressed_sensors` are ascending.
    A skipped gateway keeps its noise factors and its undisputed rows. With `skips_disputes`, `excluded` is incomplete.
    """
    excluded_count, sensor_start = 0, fusion.gateway_sensor_start
    for area in areas:
        start, end = fusion.quantity_start[area], fusion.quantity_start[area + 1]
        prefetch_rows(fusion.ordered_quantities, start, end)
        prefetch_rows(quantities, start, end)
        prefetch_rows(arrays.member_start, start, end)
        prefetch_rows(arrays.member_end, start, end)
        for gateway in range(fusion.gateway_start[area], fusion.gateway_start[area + 1]):
            arrays.gateway_scatter[gateway]["square_sum"] = arrays.gateway_scatter[gateway]["count"] = 0.0
            if not is_skipped[gateway] or (fusion.has_exclusions[gateway] and not skips_disputes):
                sensors, previous_count = (sensor_start[gateway], sensor_start[gateway + 1]), excluded_count
                prefetch_rows(arrays.slots, sensors[0], min(sensors[1], sensors[0] + MAX_SENSOR_COUNT))
                excluded_count = exclude_unusable_readings(
                    arrays,
                    fusion.marks,
                    fusion.area_has_future[area],
                    suppressed_sensors[_count_below(suppressed_sensors, sensors[0]) :],
                    sensors,
                    as_of_us,
                    fusion.excluded,
                    excluded_count,
                )
                fusion.has_exclusions[gateway] = excluded_count > previous_count
        for run in fusion.quantity_runs[fusion.area_run_start[area] : fusion.area_run_start[area + 1]]:
            if not is_skipped[run["gateway"]]:
                ordered = fusion.ordered_quantities[run["start"] : run["end"]]
                prefetch_rows(arrays.members, ordered[0]["start"], ordered[-1]["end"])
                fuse_quantities(arrays, run["gateway"], ordered, as_of_us, quantities)
        review_count = _list_reviews(arrays, fusion, area, is_skipped, quantities)
        if review_count:
            estimate_noise(arrays, review_count, as_of_us, quantities)
            excluded_count = vote_quantities(
                arrays, review_count, as_of_us, quantities, fusion.excluded, excluded_count, skips_disputes
            )
    return excluded_count
