"""Decides when to fetch missing entries, and from which peer."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from gridtwin.log.entries import get_stream_kind
from gridtwin.log.messages import LogFetch
from gridtwin.log.state import PeerState, ProtocolLimits, SendMessage, StreamState

MAX_FETCHES_PER_PEER_AND_KIND = 2
SOURCE_SWITCH_MARGIN_S = 0.1
"""A fetch is abandoned if another source's contact is this much newer, since its own source is probably paused."""
PAUSE_FRACTION = 0.5
"""After each response a stream pauses for this fraction of the fetch's duration, leaving bandwidth for appends."""


class _Fetch(NamedTuple):
    peer_name: str
    started_s: float


class CatchUpPlanner:
    def __init__(self, name: str, limits: ProtocolLimits) -> None:
        self._name = name
        self._limits = limits
        self._fetches: dict[int, _Fetch] = {}
        self.is_active = False
        """Whether a stream has waited for missing entries for more than one call of `plan_fetches`."""

    def handle_response(self, stream: StreamState, peer_name: str, is_empty: bool, now_s: float) -> None:
        fetch = self._fetches.get(stream.stream_id)
        if fetch is None or fetch.peer_name != peer_name:
            return
        del self._fetches[stream.stream_id]
        stream.failed_source = peer_name if is_empty else None
        pause_s = self._limits.fetch_delay_s if is_empty else PAUSE_FRACTION * (now_s - fetch.started_s)
        stream.fetch_time_s = now_s + pause_s

    def cancel_fetch(self, stream_id: int) -> None:
        self._fetches.pop(stream_id, None)

    def plan_fetches(
        self, streams: Iterable[StreamState], peers: Mapping[str, PeerState], now_s: float
    ) -> list[SendMessage]:
        """Return the requests that are due. The streams that lack the least come first: they are the active ones."""
        expired = {
            stream_id: fetch.peer_name
            for stream_id, fetch in self._fetches.items()
            if now_s - fetch.started_s > self._limits.fetch_timeout_s or fetch.peer_name not in peers
        }
        for stream_id in expired:
            del self._fetches[stream_id]
        due = []
        self.is_active = False
        for stream in streams:
            stream.failed_source = expired.get(stream.stream_id, stream.failed_source)
            source = self._choose_source(stream, peers, now_s)
            if source is None:
                stream.fetch_time_s = None
            elif stream.fetch_time_s is None:
                stream.fetch_time_s = now_s + self._limits.fetch_delay_s
            else:
                self.is_active = True
                if now_s >= stream.fetch_time_s and not self._is_in_flight(stream, source, peers):
                    due.append((stream.peer_counts[source.name] - stream.received_count, stream, source))
        due.sort(key=lambda item: item[0])
        return [self._start_fetch(stream, source, now_s) for _, stream, source in due if self._has_slot(stream, source)]

    def _choose_source(self, stream: StreamState, peers: Mapping[str, PeerState], now_s: float) -> PeerState | None:
        sources = [
            peers[name]
            for name, count in stream.peer_counts.items()
            if count > stream.received_count and now_s - peers[name].contact_s < self._limits.contact_timeout_s
        ]
        return max(sources, key=lambda peer: (peer.name != stream.failed_source, peer.contact_s), default=None)

    def _is_in_flight(self, stream: StreamState, source: PeerState, peers: Mapping[str, PeerState]) -> bool:
        fetch = self._fetches.get(stream.stream_id)
        return fetch is not None and source.contact_s - peers[fetch.peer_name].contact_s < SOURCE_SWITCH_MARGIN_S

    def _has_slot(self, stream: StreamState, source: PeerState) -> bool:
        fetch_count = sum(
            fetch.peer_name == source.name and get_stream_kind(stream_id) == stream.kind
            for stream_id, fetch in self._fetches.items()
        )
        return fetch_count < MAX_FETCHES_PER_PEER_AND_KIND

    def _start_fetch(self, stream: StreamState, source: PeerState, now_s: float) -> SendMessage:
        self._fetches[stream.stream_id] = _Fetch(source.name, now_s)
        end_index = min((stream.peer_counts[source.name], *stream.reordered))
        return SendMessage(source.name, LogFetch(self._name, stream.stream_id, stream.received_count, end_index))
