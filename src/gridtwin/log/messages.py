"""Messages between the replicas of a shard. Any of them may be lost, duplicated, delayed or reordered."""

import math

import msgspec

from gridtwin.log.disk import DiskState
from gridtwin.log.entries import Entry
from gridtwin.log.membership import Membership
from gridtwin.log.segment import Segment


class Probe(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Identifies one LogStatus. A status that echoes a probe was created after it, whatever the clocks say."""

    incarnation: int
    """Random for each start of a replica; never 0."""
    sequence: int
    sent_s: float
    """On the sender's monotonic clock; only the sender interprets it."""


class LogStatus(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Heartbeat, acknowledgement and inventory in one message."""

    sender: str
    epoch: int
    probe: Probe
    echo: Probe | None
    """The newest probe from the receiver."""
    accepted_incarnation: int
    """The receiver's incarnation whose reports the sender counts; 0 for none."""
    applied_sequence: int
    """The newest status of that incarnation up to which the sender knows every change."""
    base_sequence: int
    streams: list[tuple[int, int, int]]
    """(stream_id, durable_count, committed_count) of each stream that changed after status `base_sequence`."""
    is_in_standing: bool
    is_redundant: bool
    """Whatever the sender held when it last saw a new epoch or incarnation is on two present members."""
    is_storing: bool
    is_drained: bool
    disk_state: DiskState
    suspects: list[str]
    """The members that have been unreachable for the sender, or have not stored, for the replacement timeout."""
    record_version: int
    """The newest RECORD_VERSION that the sender understands."""
    has_damaged_segments: bool = False
    replay_bytes_per_s: float = math.inf
    """What the sender's disk has to spare for the replay of all members."""
    is_stalled: bool = False
    """A write has waited for the contact timeout, or has failed, and no later one of its kind has been synced."""
    is_caught_up: bool = False
    working_peers: list[str] = []
    """Those that are in contact with the sender, and say `is_working`."""
    received_counts: dict[int, int] = {}
    """By stream, while the sender's disk is behind. They serve only for flow control."""

    @property
    def is_working(self) -> bool:
        return self.is_storing and not self.is_stalled


class LogEntries(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive entries: pushed by their writer, or in response to LogFetch (none if the read failed).

    A response is also accepted from a node that is not a member.
    """

    sender: str
    stream_id: int
    entries: list[Entry]
    is_response: bool


class LogFetch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    sender: str
    stream_id: int
    start_index: int
    end_index: int


class LogSegmentOffer(msgspec.Struct, frozen=True, array_like=True):
    """The response to LogFetch if the entries are compacted or archived: the requester copies the whole file."""

    sender: str
    segment: Segment


class LogEpochNotice(msgspec.Struct, frozen=True, array_like=True):
    """Tells a member with a lower epoch about the sender's."""

    membership: Membership


PeerMessage = LogStatus | LogEntries | LogFetch | LogEpochNotice
