"""Tells whether the readings that a moved gateway's former shard has stored are also under the gateway's new key."""

from collections import defaultdict
from collections.abc import Iterable

from gridtwin.log.client import ShardClient
from gridtwin.log.head.version_cuts import VersionCuts
from gridtwin.model.shard_map import ShardMap
from gridtwin.telemetry.crew_reports.client import MIN_SCAN_TIMEOUT_S
from gridtwin.telemetry.crew_reports.core import Cursor, ReadingKind
from gridtwin.telemetry.crew_reports.messages import ReadingSummary, SummaryRequest
from gridtwin.telemetry.crew_reports.spans import Span
from gridtwin.telemetry.crew_reports.watches import Location, Watch


async def has_unforwarded_readings(
    shards: ShardClient, shard_map: ShardMap, watch: Watch, cuts: VersionCuts, span: Span
) -> bool:
    """`span` lies within the time of the model of `shard_map` and `watch`."""
    if not (former := await _fetch_readings(shards, shard_map, watch.former_locations, cuts, span)):
        return False
    locations = [(sensor_id, watch.analog_locations[sensor_id]) for sensor_id in {item[0] for item in former}]
    current = await _fetch_readings(shards, shard_map, locations, cuts, span)
    # A void copy under the new key leaves nothing of the reading to test.
    return any({item, (*item[:2], ReadingKind.VOID)}.isdisjoint(current) for item in former)


async def _fetch_readings(
    shards: ShardClient, shard_map: ShardMap, locations: Iterable[tuple[bytes, Location]], cuts: VersionCuts, span: Span
) -> set[tuple[bytes, int, int]]:
    """Return the sensor ID, event time and ReadingKind of each."""
    areas: defaultdict[int, list[tuple[bytes, int]]] = defaultdict(list)
    for sensor_id, (area, address) in locations:
        areas[area].append((sensor_id, address))
    readings, after_us = set[tuple[bytes, int, int]](), span[0] - 1
    for area, points in areas.items():
        addresses, groups = [address for _, address in points], list(range(0, 2 * len(points), 2))
        cut = cuts.get_cut(area, shard := shard_map.area_shards[area])
        request = SummaryRequest(addresses, groups, after_us, Cursor(None, after_us), span[1], cut, True, True)
        summary = await shards.call(shard, request, ReadingSummary, MIN_SCAN_TIMEOUT_S, channel="scans")
        readings.update((points[group // 2][0], time_us, kind) for group, kind, time_us, _ in summary.spans)
    return readings
