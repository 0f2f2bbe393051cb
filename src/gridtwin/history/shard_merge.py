"""Derives the changes of breakers whose reports are on several shards, as after a gateway or an area has moved.

A shard lacks some of the reports between its own, so only the merged runs of all shards show what has changed.
"""

import asyncio
from collections.abc import Awaitable, Callable

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.history import breaker_index
from gridtwin.history.claims import merge_claims
from gridtwin.history.messages import ScanBreakerChanges, ScanBreakerRuns, ScannedBreakerRuns
from gridtwin.history.position_changes import StatusSensors, list_changes
from gridtwin.history.summary_kernels import CLAIM_DTYPE
from gridtwin.model.shard_map import ShardMap
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US


def find_multi_shard_breakers(sensors: StatusSensors, is_requested: BoolArray, shard_map: ShardMap) -> BoolArray:
    is_selected = sensors.select_keys(is_requested)
    stored_shards = [shard_map.list_stored_shards(area) for area in range(len(shard_map.area_shards))]
    lowest, highest = np.array([(shards[0], shards[-1]) for shards in stored_shards])[sensors.area[is_selected]].T
    breakers, some_shard = sensors.breaker_index[is_selected], np.zeros(len(is_requested), np.int64)
    some_shard[breakers] = lowest
    is_multi_shard = np.zeros(len(is_requested), np.bool_)
    is_multi_shard[breakers[(lowest != highest) | (lowest != some_shard[breakers])]] = True
    return is_multi_shard


async def merge_shard_reports(
    sensors: StatusSensors,
    is_pending: BoolArray,
    query: ScanBreakerChanges,
    fetch_runs: Callable[[ScanBreakerRuns], Awaitable[list[ScannedBreakerRuns]]],
) -> RecordArray:
    """Return POSITION_CHANGE_DTYPE of the breakers in `is_pending`, for the range and retirements of `query`."""
    first_us, interrupted, parts = query.start_us - STATUS_LOOKBACK_US, b"", list[RecordArray]()
    while True:
        arguments = first_us, query.start_us, query.end_us, np.flatnonzero(is_pending).tolist(), query.retirements
        responses = await fetch_runs(ScanBreakerRuns({}, *arguments, interrupted, model_hash=query.model_hash))
        runs, expandable = await asyncio.to_thread(_merge_runs, sensors, responses)
        if len(expandable):
            interrupted += expandable.tobytes()
            continue
        claims = np.frombuffer(b"".join(response.claims for response in responses), CLAIM_DTYPE)
        changes, is_pending = await asyncio.to_thread(
            _derive_changes, sensors, len(is_pending), query, runs, claims, first_us
        )
        earlier_us = max(response.earlier_us for response in responses)
        if not is_pending.any() or earlier_us == first_us:
            return breaker_index.join_changes([*parts, changes])
        parts.append(changes[~is_pending[changes["breaker_index"]]])
        first_us = earlier_us


def _merge_runs(sensors: StatusSensors, responses: list[ScannedBreakerRuns]) -> tuple[RecordArray, RecordArray]:
    """Return the ordered runs, and those that a report on another shard interrupts."""
    runs = np.frombuffer(b"".join(response.runs for response in responses), breaker_index.RUN_DTYPE)
    runs = runs[breaker_index.order_runs(sensors, runs)]
    return runs, runs[breaker_index.void_conflicts(sensors, runs)]


def _derive_changes(
    sensors: StatusSensors,
    breaker_count: int,
    query: ScanBreakerChanges,
    runs: RecordArray,
    claims: RecordArray,
    first_us: int,
) -> tuple[RecordArray, BoolArray]:
    """Return the changes, and the breakers that need the reports before `first_us`."""
    first_report_us = np.full(len(sensors.identity), breaker_index.NO_REPORT_US)
    breaker_index.record_first_reports(sensors, runs, first_us, query.end_us, first_report_us)
    changes, context_start_us = list_changes(sensors, runs, merge_claims(claims), query.retirements, query.start_us)
    needed_us = np.full(breaker_count, query.start_us)
    return changes, breaker_index.find_pending_breakers(sensors, needed_us, context_start_us, first_report_us, first_us)
