"""Tells whether the readings that a moved gateway's former shard has stored are also under the gateway's new key."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from gridtwin.log.client import ShardClient
from gridtwin.telemetry.crew_reports.client import MIN_SCAN_TIMEOUT_S
from gridtwin.telemetry.crew_reports.core import Cursor, ReadingKind
from gridtwin.telemetry.crew_reports.messages import ReadingSummary, SummaryRequest
from gridtwin.telemetry.crew_reports.spans import Span
from gridtwin.telemetry.crew_reports.watches import Location, Watch


async def has_unforwarded_readings(shards: ShardClient, watch: Watch, cuts: Mapping[int, bytes], span: Span) -> bool:
    """`span` lies within the time of the model of `watch`. `cuts` are by area."""
    if not (former := await _fetch_readings(shards, watch.former_locations, cuts, span)):
        return False
    locations = [(sensor_id, watch.analog_locations[sensor_id]) for sensor_id in {item[0] for item in former}]
    current = await _fetch_readings(shards, locations, cuts, span)
    # A void copy under the new key leaves nothing of the reading to test.
    return any({item, (*item[:2], ReadingKind.VOID)}.isdisjoint(current) for item in former)


async def _fetch_readings(
    shards: ShardClient, locations: Iterable[tuple[bytes, Location]], cuts: Mapping[int, bytes], span: Span
) -> set[tuple[bytes, int, int]]:
    """Return the sensor ID, event time and ReadingKind of each."""
    areas: defaultdict[int, list[tuple[bytes, int]]] = defaultdict(list)
    for sensor_id, (area, address) in locations:
        areas[area].append((sensor_id, address))
    readings, after_us = set[tuple[bytes, int, int]](), span[0] - 1
    for area, points in areas.items():
        addresses, groups = [address for _, address in points], list(range(0, 2 * len(points), 2))
        request = SummaryRequest(addresses, groups, after_us, Cursor(None, after_us), span[1], cuts[area], True, True)
        shard = area % shards.shard_count
        summary = await shards.call(shard, request, ReadingSummary, MIN_SCAN_TIMEOUT_S, channel="scans")
        readings.update((points[group // 2][0], time_us, kind) for group, kind, time_us, _ in summary.spans)
    return readings
