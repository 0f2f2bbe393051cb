"""Derives the changes of breakers whose reports are on several shards, as after a gateway or an area has moved.

A shard lacks some of the reports between its own, so only the merged runs of all shards show what has changed.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.history import breaker_index
from gridtwin.history.claims import merge_claims
from gridtwin.history.messages import UNRESOLVED_US, ScanBreakerChanges, ScanBreakerRuns, ScannedBreakerRuns
from gridtwin.history.position_changes import StatusSensors, list_changes
from gridtwin.history.shard_client import ScanClient
from gridtwin.history.summary_kernels import CLAIM_DTYPE
from gridtwin.log.head.manifest import Manifest
from gridtwin.model.shard_map import Period, ShardMap
from gridtwin.model.system import System
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US


async def collect_changes(
    scans: ScanClient,
    system: System,
    manifest: Manifest,
    sensors: StatusSensors,
    is_requested: BoolArray,
    query: ScanBreakerChanges,
) -> RecordArray:
    """Return POSITION_CHANGE_DTYPE, each breaker's in the order of time. Only those that need it are merged."""

    def list_areas(is_selected: BoolArray) -> list[int]:
        return list(np.unique(sensors.area[sensors.select_keys(is_selected)]).tolist())

    is_merged = find_multi_shard_breakers(sensors, is_requested, scans.get_map(system))
    query = replace(query, skipped_breakers=np.flatnonzero(is_merged).tolist())
    changes: RecordArray = await scans.fetch_breaker_changes(
        system, manifest, list_areas(is_requested & ~is_merged), query
    )
    changes = changes[is_requested[changes["breaker_index"]]]
    is_merged[changes["breaker_index"][changes["event_time_us"] == UNRESOLVED_US]] = True
    changes = changes[~is_merged[changes["breaker_index"]]]
    changes = changes.take(np.argsort(changes["breaker_index"], kind="stable"))
    if not is_merged.any():
        return np.asarray(changes)
    fetch_runs = partial(scans.fetch_breaker_runs, system, manifest, list_areas(is_merged))
    return np.concatenate([changes, await merge_shard_reports(sensors, is_merged, query, fetch_runs)])


def find_multi_shard_breakers(sensors: StatusSensors, is_requested: BoolArray, shard_map: ShardMap) -> BoolArray:
    """Mark those with points in areas that were on different shards at some time."""
    is_selected, numbers = sensors.select_keys(is_requested), dict[tuple[Period, ...], int]()
    periods = map(shard_map.list_periods, range(len(shard_map.area_shards)))
    key_numbers = np.array([numbers.setdefault(item, len(numbers)) for item in periods])[sensors.area[is_selected]]
    breakers, some_number = sensors.breaker_index[is_selected], np.zeros(len(is_requested), np.int64)
    some_number[breakers] = key_numbers
    is_multi_shard = np.zeros(len(is_requested), np.bool_)
    is_multi_shard[breakers[key_numbers != some_number[breakers]]] = True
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
