"""The state, limits and actions of the replication protocol in `core`."""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from gridtwin.log.entries import Entry, StreamKind
from gridtwin.log.membership import Membership
from gridtwin.log.messages import LogFetch, LogStatus, PeerMessage, Probe


@dataclass(frozen=True)
class ProtocolLimits:
    heartbeat_interval_s: float = 0.03
    silent_heartbeat_interval_s: float = 0.1
    """Towards a peer that is out of contact."""
    contact_timeout_s: float = 1.0
    replacement_timeout_s: float = 60.0
    drain_timeout_s: float = 10.0
    """A member that has stopped storing in order to leave resumes after this time, and tries again later."""
    caught_up_age_s: float = 10.0
    """A replica counts as caught up if it has the entries of every kind up to this age."""
    window_bytes: int = 16 * 2**20
    """Per stream: the most that is pushed ahead of a peer's receipt, or appended ahead of the acknowledgement."""
    queue_bytes: int = 96 * 2**20
    """Per kind: the most that waits for this replica's disk. It covers a stall of 4 s in the storm."""
    fetch_delay_s: float = 0.025
    """How long a missing entry is assumed to be in flight from its writer."""
    fetch_timeout_s: float = 1.0
    write_retry_delay_s: float = 1.0
    min_rotation_interval_s: float = 1.0
    max_rotation_interval_s: float = 120.0
    segment_bytes: int = 64 * 2**20
    segment_duration_s: float = 60.0
    segment_idle_s: float = 4.0


@dataclass(slots=True)
class StreamState:
    """A replica holds a prefix of each stream, so counts describe it: visible <= durable <= received."""

    stream_id: int
    kind: StreamKind
    received_count: int = 0
    durable_count: int = 0
    committed_count: int = 0
    """Entries that are known to have been synced on two disks, not necessarily this one."""
    visible_count: int = 0
    delivered_count: int = 0
    """Entries that are committed and have been received, so that the live estimate can use them. It is at least
    `visible_count`, and a failed write does not lower it."""
    peer_counts: dict[str, int] = field(default_factory=dict)
    """The durable count that each peer's accepted incarnation has reported."""
    is_written_here: bool = False
    is_installing: bool = False
    writer_name: str | None = None
    """The peer that is waiting for this replica's acknowledgement; None if every peer is to be told."""
    queued_bytes: int = 0
    reordered: dict[int, Entry] = field(default_factory=dict)
    """Entries that arrived before their predecessors, by index."""
    reordered_bytes: int = 0
    progress_s: float = -math.inf
    fetch_time_s: float | None = None
    """When to fetch; None while nothing is known to be missing."""
    failed_source: str | None = None


@dataclass(slots=True)
class PeerState:
    name: str
    joined_s: float
    incarnation: int = 0
    switch_sequence: int = 0
    """This replica's sequence number when it accepted `incarnation`."""
    status: LogStatus | None = None
    probe: Probe | None = None
    applied_sequence: int = 0
    confirmed_sequence: int = 0
    """The peer knows every change up to this replica's status with this sequence number."""
    contact_s: float = -math.inf
    """When this replica sent the newest probe that came back, so both directions worked after it."""
    working_s: float = -math.inf
    """Like `contact_s`, for the newest status that says `is_working`."""
    drained_s: float = math.inf
    """Since when its statuses have said `is_drained`."""
    sent_s: float = -math.inf
    is_status_due: bool = True

    @property
    def record_version(self) -> int:
        return 0 if self.status is None else self.status.record_version

    def get_received_count(self, stream: StreamState) -> int:
        queued_count = 0 if self.status is None else self.status.received_counts.get(stream.stream_id, 0)
        return max(stream.peer_counts.get(self.name, 0), queued_count)

    def get_silence_s(self, now_s: float) -> float:
        return now_s - max(self.contact_s, self.joined_s)


@dataclass(slots=True)
class OwnStream:
    """A stream to which this replica appends."""

    state: StreamState
    opened_s: float
    window: deque[int] = field(default_factory=deque)
    """The payload sizes of the newest entries, together at most `window_bytes`."""
    window_bytes: int = 0
    segment_bytes: int = 0
    segment_start_s: float = -math.inf
    append_s: float = -math.inf

    @property
    def window_start_index(self) -> int:
        return self.state.received_count - len(self.window)


class SendMessage(NamedTuple):
    peer_name: str
    message: PeerMessage


class WriteEntry(NamedTuple):
    """Write and sync `entry` after its predecessors, then call `handle_synced` or `handle_write_failure`."""

    entry: Entry


class ServeFetch(NamedTuple):
    """Read a bounded prefix of the requested entries and send it to the requester as LogEntries."""

    request: LogFetch


class AcknowledgeEntries(NamedTuple):
    stream_id: int
    committed_count: int


class DeliverEntries(NamedTuple):
    """Pass the readings below `delivered_count` to the listeners. They need not be on this replica's disk yet."""

    stream_id: int
    delivered_count: int


class PublishEntries(NamedTuple):
    stream_id: int
    visible_count: int


class AdoptMembership(NamedTuple):
    """Store `membership` durably, and only then call `set_membership`."""

    membership: Membership


Action = SendMessage | WriteEntry | ServeFetch | AcknowledgeEntries | DeliverEntries | PublishEntries | AdoptMembership
