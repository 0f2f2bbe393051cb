"""Lets the as-of time return to the cluster clock after versions were published with a clock that was ahead.

A clock that is now behind looks the same to a sequencer, and following it would show old readings as current. The
time therefore goes back only if no usable reading lies in the period that it would pass through again.
"""

import asyncio
from collections.abc import Callable

import numpy as np
import structlog

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.client import ShardClient
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import Quality
from gridtwin.model.times import format_time
from gridtwin.protocol.batch import MAX_EVENT_TIME_US
from gridtwin.runtime.context import NodeContext
from gridtwin.telemetry.messages import MAX_PAGE_READING_COUNT, STORED_READING_DTYPE, ReadingsRequest, ReadingsResponse
from gridtwin.versions.manifest import Manifest
from gridtwin.versions.messages import MAX_AS_OF_LEAD_US

CHECK_INTERVAL_S = 1.0
SCAN_TIMEOUT_S = 30.0
LIVE_MARGIN_US = 5_000_000
"""Readings that arrive during the scan must not count, so it starts this far ahead of the clock."""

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
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if (manifest := get_led_manifest()) is None or not self._is_ahead(manifest):
                self._is_permitted, self.problem = False, ""
                continue
            try:
                await _require_unused_period(context, shards, manifest)
            except GridtwinError as error:
                self._is_permitted = False
                self.problem = (
                    f"versions have as_of={format_time(manifest.as_of_us)}, ahead of the cluster clock, and cannot "
                    f"go back: {error}; correct the clock if it is behind, or else wait, or restore a backup"
                )
            else:
                logger.warning("as_of_time_set_back", version=manifest.version, as_of_us=manifest.as_of_us)
                self._is_permitted, self.problem = True, ""

    def _is_ahead(self, manifest: Manifest) -> bool:
        return manifest.as_of_us > self._get_time_us() + MAX_AS_OF_LEAD_US


async def _require_unused_period(context: NodeContext, shards: ShardClient, manifest: Manifest) -> None:
    """Raise an error if a model change or a usable reading lies ahead of the clock."""
    now_us = context.clock.get_time_us()
    if any(item.first_as_of_us > now_us for item in (await context.models.list_activations(manifest))[1:]):
        raise UnavailableError("the model was changed at a time ahead of the clock")
    point_count = len(await asyncio.to_thread(PointCatalog, context.system))
    for shard in range(shards.shard_count):
        after, is_last_page = None, False
        start_us = context.clock.get_time_us() + LIVE_MARGIN_US
        while not is_last_page:
            request = ReadingsRequest([(0, point_count)], start_us, MAX_EVENT_TIME_US, MAX_PAGE_READING_COUNT, after)
            response = await shards.call(shard, request, ReadingsResponse, SCAN_TIMEOUT_S, channel="scans")
            readings = np.frombuffer(response.readings, STORED_READING_DTYPE)
            if (readings["quality"] == Quality.GOOD).any():
                raise UnavailableError(f"{shard=} has good readings ahead of the clock")
            if not (is_last_page := response.is_last_page):
                after = (int(readings["event_time_us"][-1]), int(readings["sensor_index"][-1]))
