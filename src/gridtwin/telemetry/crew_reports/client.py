"""Advances the cursors of crew reports on one shard, by a summary of their watched readings."""

from collections.abc import Sequence

from gridtwin.log.cuts import decode_cut
from gridtwin.telemetry.client import FRAMES_CHANNEL, HEDGE_DELAY_S, RETRY_DELAY_S, ShardCaller
from gridtwin.telemetry.crew_reports.core import Cursor, ReportState
from gridtwin.telemetry.crew_reports.messages import ReadingSummary, SummaryRequest
from gridtwin.telemetry.crew_reports.watches import Watch
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US

MAX_LIVE_LAG_US = 1_000_000
LIVE_TIMEOUT_S = 1.0
MIN_SCAN_TIMEOUT_S = 30.0
"""A scan of more event time gets that time: the first for a report of release 0.4.0 can read 7 days of the log."""
SCAN_RETRY_DELAY_S = 0.5
SCAN_HEDGE_DELAY_S = 1.0


class SummaryQuery:
    """For states that have the same cursor on `shard`."""

    def __init__(self, shard: int, watched: Sequence[tuple[ReportState, Watch]]) -> None:
        self.shard, self.states = shard, [state for state, _ in watched]
        self._start = self.states[0].get_cursor(shard)
        self._sources: list[tuple[ReportState, str | int]] = []
        self._addresses: list[int] = []
        self._groups: list[int] = []
        for state, watch in watched:
            groups: dict[str | int, int] = {}
            for address, source in watch.points[shard]:
                if (group := groups.get(source)) is None:
                    group = groups[source] = 2 * len(self._sources) + isinstance(source, str)
                    self._sources.append((state, source))
                self._addresses.append(address)
                self._groups.append(group)

    async def fetch_summary(
        self, shards: ShardCaller, as_of_us: int, cut: bytes = b"", is_past: bool = False
    ) -> ReadingSummary:
        # A late status from before a report tells whether the first one after it is a change.
        min_time_us = min(state.created_at_us for state in self.states) - STATUS_LOOKBACK_US
        request = SummaryRequest(self._addresses, self._groups, min_time_us, self._start, as_of_us, cut, is_past)
        if is_past or (as_of_us - self._start.as_of_us) > MAX_LIVE_LAG_US:
            timeout_s = max(MIN_SCAN_TIMEOUT_S, (as_of_us - self._start.as_of_us) / 1e6)
            hedge_delay_s, retry_delay_s, channel = SCAN_HEDGE_DELAY_S, SCAN_RETRY_DELAY_S, "scans"
        else:  # On this channel, the replica that has just built the frames answers, so its cut contains theirs.
            timeout_s, hedge_delay_s, retry_delay_s, channel = (
                LIVE_TIMEOUT_S,
                HEDGE_DELAY_S,
                RETRY_DELAY_S,
                FRAMES_CHANNEL,
            )
        return await shards.call(
            self.shard,
            request,
            ReadingSummary,
            timeout_s,
            hedge_delay_s=hedge_delay_s,
            retry_delay_s=retry_delay_s,
            channel=channel,
        )

    def add_summary(self, summary: ReadingSummary, as_of_us: int, newest_as_of_us: int) -> None:
        """`newest_as_of_us` is that of the newest frames that have been requested by now."""
        for group, kind, first_us, last_us in summary.spans:
            state, source = self._sources[group // 2]
            if state.overruled_at_us:
                continue
            if isinstance(source, str):
                state.add_statuses(source, kind, (first_us, last_us))
            else:
                state.add_analogs(source, kind, (first_us, last_us), newest_as_of_us)
        for state in self.states:
            if not state.overruled_at_us:
                state.cursors[self.shard] = Cursor(summary.cut, as_of_us)


def is_known_superset(cut: bytes, other: bytes) -> bool:
    """Return whether `cut` contains `other`, as far as that shows without reading their checkpoints."""
    if cut == other:
        return True
    (checkpoint_id, counts), (other_checkpoint_id, other_counts) = decode_cut(cut), decode_cut(other)
    return checkpoint_id == other_checkpoint_id and all(
        counts.get(key, 0) >= count for key, count in other_counts.items()
    )
