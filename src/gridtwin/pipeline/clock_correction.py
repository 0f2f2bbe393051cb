"""Lets the as-of time return to the cluster clock after versions were published with a clock that was ahead.

A clock that is now behind looks the same to a sequencer, and following it would show old readings as current. The
time therefore goes back only if no usable reading lies in the period that it would pass through again.
Overrides that the wrong clock has dated are first moved before that period.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable

import numpy as np
import structlog
from msgspec import UNSET
from msgspec.structs import replace

from gridtwin.errors import DataDeletedError, GridtwinError, UnavailableError
from gridtwin.log.client import ShardClient
from gridtwin.log.head.manifest import Manifest
from gridtwin.log.head.version_cuts import VersionCuts
from gridtwin.model.sensors import MAX_READING_AGE_US, Quality
from gridtwin.model.times import format_time
from gridtwin.protocol.batch import MAX_EVENT_TIME_US
from gridtwin.protocol.overrides import Override, get_original, get_target_sensor
from gridtwin.runtime.context import NodeContext
from gridtwin.telemetry.messages import (
    MAX_PAGE_READING_COUNT,
    STORED_READING_DTYPE,
    OverridesRequest,
    ReadingsRequest,
    ReadingsResponse,
)
from gridtwin.telemetry.queries import OVERRIDE_TIMEOUT_S, TelemetryQueries
from gridtwin.versions.messages import MAX_AS_OF_LEAD_US

CHECK_INTERVAL_S = 1.0
SCAN_TIMEOUT_S = 30.0
LIVE_MARGIN_US = 5_000_000
"""Readings that arrive during the scan must not count, so it starts this far ahead of the clock."""
RESTART_MARGIN_US = 3_000_000
"""The first as-of time after a correction trails the clock by less than this."""
OVERRIDE_REVIEW_INTERVAL_S = 10.0

logger = structlog.get_logger()


class ClockCorrection:
    def __init__(self, get_time_us: Callable[[], int]) -> None:
        self.problem = ""
        """Why versions stay ahead of the clock."""
        self._get_time_us = get_time_us
        self._is_permitted = False

    def is_due(self, manifest: Manifest | None) -> bool:
        """Whether the successor of `manifest` is to take its as-of time from the clock, although that is earlier."""
        return self._is_permitted and manifest is not None and self._is_ahead(manifest)

    async def run(
        self, context: NodeContext, shards: ShardClient, get_led_manifest: Callable[[], Manifest | None]
    ) -> None:
        review_due_s = 0.0
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if (manifest := get_led_manifest()) is None or not self._is_ahead(manifest):
                self._is_permitted, self.problem = False, ""
                if manifest is not None and time.monotonic() >= review_due_s:
                    with contextlib.suppress(GridtwinError):
                        await self._review_overrides(context, shards, manifest)
                        review_due_s = time.monotonic() + OVERRIDE_REVIEW_INTERVAL_S
                continue
            try:
                queries = await asyncio.to_thread(TelemetryQueries, context.system, shards)
                await _require_unused_period(context, shards, queries, manifest)
                await _redate_overrides(queries, self._get_time_us(), manifest, 0)
            except GridtwinError as error:
                self._is_permitted = False
                self.problem = (
                    f"versions have as_of={format_time(manifest.as_of_us)}, ahead of the cluster clock, and cannot "
                    f"go back: {error}; correct the clock if it is behind, or else wait, or restore a backup"
                )
            else:
                logger.warning("as_of_time_set_back", version=manifest.version, as_of_us=manifest.as_of_us)
                self._is_permitted, self.problem = True, ""

    async def _review_overrides(self, context: NodeContext, shards: ShardClient, manifest: Manifest) -> None:
        """The clock may have been ahead while overrides were written, but no version."""
        for shard in context.shard_map.shards:
            request = OverridesRequest(self._get_time_us() + MAX_AS_OF_LEAD_US, selection="later")
            later = await shards.call(shard, request, list[Override], OVERRIDE_TIMEOUT_S)
            if any(item.created_at_us > request.as_of_us for item in later):
                queries = await asyncio.to_thread(TelemetryQueries, context.system, shards)
                if not self._is_ahead(manifest):
                    await _redate_overrides(
                        queries, now_us := self._get_time_us(), manifest, now_us + MAX_AS_OF_LEAD_US
                    )

    def _is_ahead(self, manifest: Manifest) -> bool:
        return manifest.as_of_us > self._get_time_us() + MAX_AS_OF_LEAD_US


async def _require_unused_period(
    context: NodeContext, shards: ShardClient, queries: TelemetryQueries, manifest: Manifest
) -> None:
    """Raise an error if a model change or a usable reading lies ahead of the clock."""
    now_us = context.clock.get_time_us()
    if any(item.first_as_of_us > now_us for item in (await context.models.list_activations(manifest))[1:]):
        raise UnavailableError("the model was changed at a time ahead of the clock")
    point_count = len(queries.catalog)
    cuts = VersionCuts(manifest, shards.initial_shard_count)
    for shard in context.shard_map.shards:
        start_us = context.clock.get_time_us() + LIVE_MARGIN_US
        request = ReadingsRequest([(0, point_count)], start_us, MAX_EVENT_TIME_US, MAX_PAGE_READING_COUNT)
        await _require_no_good_reading(shards, shard, request)
        # The cuts have not advanced since the clock was set back, so their readings are not live.
        request = replace(request, start_us=now_us - MAX_READING_AGE_US - RESTART_MARGIN_US, end_us=start_us)
        for cut in cuts.list_cuts(shard):
            with contextlib.suppress(DataDeletedError):
                await _require_no_good_reading(shards, shard, replace(request, cut=cut))


async def _require_no_good_reading(shards: ShardClient, shard: int, request: ReadingsRequest) -> None:
    while True:
        response = await shards.call(shard, request, ReadingsResponse, SCAN_TIMEOUT_S, channel="scans")
        readings = np.frombuffer(response.readings, STORED_READING_DTYPE)
        if (readings["quality"] == Quality.GOOD).any():
            raise UnavailableError(f"{shard=} has good readings ahead of the clock, or that would be current again")
        if response.is_last_page:
            return
        request = replace(request, after=(int(readings["event_time_us"][-1]), int(readings["sensor_index"][-1])))


async def _redate_overrides(queries: TelemetryQueries, now_us: int, manifest: Manifest, min_time_us: int) -> None:
    """For each target with an override after `min_time_us`, log its newest one again, dated before the next version.

    The target's writers are refused until the newest original is cancelled, which therefore happens last.
    """
    time_us = now_us - RESTART_MARGIN_US
    histories: defaultdict[tuple[str, int], list[Override]] = defaultdict(list)
    for item in await queries.list_overrides(time_us, selection="later"):
        histories[item.kind, get_target_sensor(queries.catalog.system, item)].append(item)
    for history in (items for items in histories.values() if items[-1].created_at_us > min_time_us):
        newest = history[-1]
        remaining_us = max(newest.expires_at_us - max(newest.created_at_us, manifest.as_of_us), 0)
        copy = replace(
            newest,
            created_at_us=time_us,
            expires_at_us=time_us + remaining_us,
            # The true time of a crew report is unknown, so any earlier reading may have contradicted it.
            overruled_at_us=time_us if newest.position else 0,
            disputed_at_us=min(newest.disputed_at_us, time_us),
            confirmations_us=UNSET,
        )
        logger.warning("override_redated", sensor_index=newest.sensor_index, created_at_us=newest.created_at_us)
        await queries.append_override(copy)
        for original in dict.fromkeys(map(get_original, history)):
            await queries.append_override(replace(original, is_cancelled=True))
