"""Proof that a replica has every acknowledged entry up to some time."""

import math
from collections.abc import Callable, Collection, Iterable

from gridtwin.log.entries import StreamKind
from gridtwin.log.state import StreamState


class CompletenessTracker:
    """Every acknowledged entry is on two of three members, so any two in good standing hold all of them together."""

    def __init__(self, kinds: Collection[StreamKind], get_count: Callable[[StreamState], int]) -> None:
        """`get_count` returns how many entries of a stream the replica has: the visible or the delivered ones."""
        self.complete_s = -math.inf
        """Every entry of `kinds` that was acknowledged before this monotonic time is counted by `get_count`."""
        self._get_count = get_count
        self._kinds = kinds
        self._targets: dict[str, tuple[float, dict[int, int]]] = {}

    def add_witness(self, peer_name: str, probe_sent_s: float, unsettled_streams: Iterable[StreamState]) -> None:
        """Note that the peer has reported all that it held after `probe_sent_s`. Both must be in good standing."""
        if peer_name in self._targets or probe_sent_s <= self.complete_s:
            return
        counts = {}
        for stream in unsettled_streams:
            if stream.kind in self._kinds:
                count = max(stream.durable_count, stream.committed_count, stream.peer_counts.get(peer_name, 0))
                if count > self._get_count(stream):
                    counts[stream.stream_id] = count
        if counts:
            self._targets[peer_name] = (probe_sent_s, counts)
        else:
            self.complete_s = probe_sent_s

    def remove_witness(self, peer_name: str) -> None:
        self._targets.pop(peer_name, None)

    def handle_progress(self, stream: StreamState) -> None:
        for peer_name, (time_s, counts) in list(self._targets.items()):
            if counts.get(stream.stream_id, math.inf) <= self._get_count(stream):
                del counts[stream.stream_id]
                if not counts:
                    self.complete_s = max(self.complete_s, time_s)
                    del self._targets[peer_name]
