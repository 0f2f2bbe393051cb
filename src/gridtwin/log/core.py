"""The replication protocol of one replica. It reads no clock and does no I/O: events come in, actions go out.

Rules (docs/log.md gives the reasons):

1. A stream has one writer, ever. A replica stores a prefix of each stream and never truncates it.
2. An entry is committed once two members have reported it synced, and visible where it is committed and synced. The two
   must be in different failure domains, unless the shard has only one. Committed readings are delivered to the live
   estimate as soon as they have been received, so a replica whose disk stalls still serves frames.
3. A peer's reports count only while it is a member and until another incarnation of it is accepted.
4. A replica is in good standing if every acknowledged entry that it lacks is on both other members. It is so once every
   member has found its own entries on two members after seeing it restart. Nothing weaker suffices, because a disk can
   lose its newest entries without a trace.
5. A replica stores nothing until it has confirmed its epoch, with the metadata store or with every peer.

The caller passes monotonic times, calls `handle_tick` after the delay that it last returned, and executes
`take_actions` after each event.
"""

import math
import random
from collections.abc import Collection, Mapping
from operator import attrgetter

from gridtwin.errors import UnavailableError
from gridtwin.log.catch_up import CatchUpPlanner
from gridtwin.log.completeness import CompletenessTracker
from gridtwin.log.disk import REFUSAL_STATE, DiskState
from gridtwin.log.entries import READING_KINDS, Entry, StreamKind, create_stream_id, get_stream_kind
from gridtwin.log.membership import Membership
from gridtwin.log.messages import LogEntries, LogEpochNotice, LogFetch, LogStatus, PeerMessage, Probe
from gridtwin.log.segment import RECORD_VERSION
from gridtwin.log.state import (
    AcknowledgeEntries,
    Action,
    AdoptMembership,
    DeliverEntries,
    OwnStream,
    PeerState,
    ProtocolLimits,
    PublishEntries,
    SendMessage,
    ServeFetch,
    StreamState,
    WriteEntry,
)

MAX_STREAM_ENTRY_COUNT = 2**31
DISK_RETRY_DELAY_S = 5.0
RESPONSIVE_HEARTBEAT_COUNT = 5


class ReplicationCore:
    def __init__(
        self,
        name: str,
        membership: Membership,
        stored_counts: Mapping[int, tuple[int, int]],
        limits: ProtocolLimits,
        random_source: random.Random,
        now_s: float,
    ) -> None:
        """`stored_counts` maps each stream on this replica's disk to its durable and its committed count."""
        self.name = name
        self.membership = membership
        self.limits = limits
        self.streams: dict[int, StreamState] = {}
        self.unsettled_streams: dict[int, StreamState] = {}
        """The streams with an entry, here or on a peer, that is not visible here."""
        self.peers: dict[str, PeerState] = {}
        self.live_completeness = CompletenessTracker([StreamKind.LIVE], attrgetter("delivered_count"))
        self.readings_completeness = CompletenessTracker(READING_KINDS, attrgetter("delivered_count"))
        self.history_completeness = CompletenessTracker(list(StreamKind), attrgetter("visible_count"))
        self._trackers = self.live_completeness, self.readings_completeness, self.history_completeness
        self.is_in_standing = False
        self.has_published_entries = False
        """The caller sets this once it has passed all that the newest version names to `require_entries`."""
        self.needs_published_entries = False
        """A command has formatted the disk, so the peers may lack the same entries."""
        self.salvageable_indexes: dict[int, Collection[int]] = {}
        """For each stream, the entries that the caller can supply from damaged files."""
        self.has_damaged_segments = False
        self.replay_bytes_per_s = math.inf
        self.is_epoch_confirmed = False
        """The caller sets this too, after it has read the membership from the metadata store and applied it."""
        self.is_draining = False
        self.is_stalled = False
        self.disk_state = DiskState.NORMAL
        self._random = random_source
        self._incarnation = random_source.randrange(1, 2**63)
        self._sequence = 0
        self._change_sequences: dict[int, int] = {}
        """For each stream the first status that reports its present counts, in increasing order."""
        self._redundancy_counts: dict[int, int] = {}
        self._own_streams: dict[StreamKind, OwnStream] = {}
        self._rotation_intervals_s = dict.fromkeys(StreamKind, limits.min_rotation_interval_s)
        self._queued_bytes = dict.fromkeys(StreamKind, 0)
        self._unsynced_since_s: dict[StreamKind, float] = {}
        """For each kind, since when its writes have been waiting or failing without any sync."""
        self._write_retry_s = -math.inf
        self._quorums: list[tuple[str, str]] = []
        self._partner_names: set[str] = set()
        """The peers that form a quorum with this replica."""
        self._catch_up = CatchUpPlanner(name, limits)
        self._actions: list[Action] = []
        for stream_id, (durable_count, committed_count) in stored_counts.items():
            stream = self._get_stream(stream_id)
            stream.received_count = stream.durable_count = durable_count
            stream.committed_count = min(committed_count, durable_count)
            self._mark_changed(stream)
        self.set_membership(membership, now_s)

    @property
    def is_redundant(self) -> bool:
        return not self._redundancy_counts and not any(map(self._is_salvage_pending, self.salvageable_indexes))

    def is_storing(self, now_s: float) -> bool:
        return (
            self.is_epoch_confirmed
            and not self.is_draining
            and self.disk_state < DiskState.FULL
            and now_s >= self._write_retry_s
        )

    def is_working(self, now_s: float) -> bool:
        return self.is_storing(now_s) and not self.is_stalled

    def is_caught_up(self, now_s: float) -> bool:
        return now_s - self.history_completeness.complete_s < self.limits.caught_up_age_s

    def is_drained(self) -> bool:
        """Whether this replica has stopped storing and every peer has all of its entries."""
        return self.is_draining and all(
            stream.peer_counts.get(name, 0) >= stream.received_count
            for stream in self.streams.values()
            for name in self.peers
        )

    def get_suspects(self, now_s: float) -> list[str]:
        timeout_s = self.limits.replacement_timeout_s
        return [name for name, peer in self.peers.items() if now_s - max(peer.working_s, peer.joined_s) > timeout_s]

    def get_current_statuses(self, now_s: float) -> list[LogStatus]:
        """Return the newest status of each peer that is in contact and in the same epoch."""
        return [
            peer.status
            for peer in self.peers.values()
            if peer.status is not None
            and peer.status.epoch == self.membership.epoch
            and now_s - peer.contact_s < self.limits.contact_timeout_s
        ]

    def has_silent_peer(self, now_s: float) -> bool:
        return any(peer.get_silence_s(now_s) > self.limits.contact_timeout_s for peer in self.peers.values())

    def is_waiting_for_disks(self, now_s: float) -> bool:
        """Whether both peers answer, and have received this replica's oldest live entry that is not committed."""
        own = self._own_streams.get(StreamKind.LIVE)
        return own is not None and all(
            self._is_responsive(peer, now_s) and peer.get_received_count(own.state) > own.state.committed_count
            for peer in self.peers.values()
        )

    def can_peers_commit(self, stream: StreamState, min_count: int, now_s: float) -> bool:
        """Whether `stream` is written here, and two peers that form a quorum answer and have synced `min_count`."""
        if not stream.is_written_here or all(self.name in pair for pair in self._quorums):
            return False
        return all(
            self._is_responsive(peer, now_s) and stream.peer_counts.get(name, 0) >= min_count
            for name, peer in self.peers.items()
        )

    def _is_responsive(self, peer: PeerState, now_s: float) -> bool:
        is_recent = now_s - peer.contact_s < RESPONSIVE_HEARTBEAT_COUNT * self.limits.heartbeat_interval_s
        return is_recent and peer.status is not None and peer.status.is_storing

    def require_entries(self, counts: Mapping[int, int]) -> None:
        """Note that the entries below `counts` are committed. The replica is not complete until it shows them."""
        for stream_id, count in counts.items():
            self._update_stream(self._get_stream(stream_id), count)

    def find_missing_entries(self, counts: Mapping[int, int], now_s: float) -> dict[int, int]:
        """Return the next index of each stream of which no member in contact has all entries below `counts`."""
        names = [status.sender for status in self.get_current_statuses(now_s)]
        missing = {}
        for stream_id, count in counts.items():
            stream = self.streams.get(stream_id) or StreamState(stream_id, get_stream_kind(stream_id))
            if count > max([stream.received_count, *(stream.peer_counts.get(name, 0) for name in names)]):
                missing[stream_id] = stream.received_count
        return missing

    def check_writable(self, kind: StreamKind, now_s: float) -> None:
        """Raise UnavailableError, naming the cause, if an entry of `kind` would not be acknowledged soon."""
        refusal_state = REFUSAL_STATE[kind]
        if self.disk_state >= refusal_state:
            raise UnavailableError(f"log node {self.name} has disk_state={self.disk_state.name}", DISK_RETRY_DELAY_S)
        if not self.is_storing(now_s):
            raise UnavailableError(f"log node {self.name} is starting, draining or recovering from a failed write")
        statuses = self.get_storing_statuses(now_s)
        partner_states = [status.disk_state for status in statuses if status.sender in self._partner_names]
        if not partner_states:
            condition = " in another failure domain" if statuses else ""
            raise UnavailableError(f"log node {self.name} reaches no other replica that stores entries{condition}")
        # Replay must not use any replica's reserve; the other kinds need only a quorum.
        peer_state = max(item.disk_state for item in statuses) if kind == StreamKind.REPLAY else min(partner_states)
        if peer_state >= refusal_state:
            raise UnavailableError(f"a peer of {self.name} has disk_state={peer_state.name}", DISK_RETRY_DELAY_S)
        self._rotate_stream(kind, now_s)
        own = self._own_streams.get(kind)
        if not self._has_queue_space(kind) or (own is not None and own.state.committed_count < own.window_start_index):
            raise UnavailableError(f"log node {self.name} has too many bytes awaiting fsync")

    def append(
        self, kind: StreamKind, payload: bytes, min_event_us: int, max_event_us: int, now_s: float, plain_bytes: int = 0
    ) -> Entry:
        """A segment is limited by its decoded size, on which the memory of its readers depends."""
        self.check_writable(kind, now_s)
        own = self._own_streams.get(kind)
        if own is None or own.state.received_count >= MAX_STREAM_ENTRY_COUNT:
            stream_id = create_stream_id(kind, self._random.getrandbits(61))
            own = self._own_streams[kind] = OwnStream(self._get_stream(stream_id), now_s)
            own.state.is_written_here = True
        stream, limits = own.state, self.limits
        starts_segment = (
            own.segment_bytes >= limits.segment_bytes
            or now_s - own.segment_start_s >= limits.segment_duration_s
            or now_s - own.append_s >= limits.segment_idle_s
        )
        if starts_segment:
            own.segment_bytes, own.segment_start_s = 0, now_s
        entry = Entry(stream.stream_id, stream.received_count, min_event_us, max_event_us, payload, starts_segment)
        message = LogEntries(self.name, stream.stream_id, [entry], False)
        recipients = [name for name in self.peers if self._is_in_window(name, own)]
        self._store_entry(stream, entry, now_s)
        self._actions.extend(SendMessage(name, message) for name in recipients)
        own.append_s = now_s
        own.segment_bytes += max(len(payload), plain_bytes)
        own.window.append(len(payload))
        own.window_bytes += len(payload)
        while own.window_bytes > limits.window_bytes and len(own.window) > 1:
            own.window_bytes -= own.window.popleft()
        return entry

    def set_membership(self, membership: Membership, now_s: float) -> None:
        """Apply `membership`, which is already durable and includes this replica."""
        self.membership, self._quorums = membership, membership.list_quorums()
        self._partner_names = {name for pair in self._quorums if self.name in pair for name in pair} - {self.name}
        for name in list(self.peers):
            if name not in membership.names:
                self._forget_reports(self.peers.pop(name))
        for name in membership.names:
            if name != self.name:
                self.peers.setdefault(name, PeerState(name, now_s)).is_status_due = True
        self._start_redundancy_check()

    def handle_message(self, message: PeerMessage, now_s: float) -> None:
        if isinstance(message, LogEpochNotice):
            if message.membership.shard == self.membership.shard and message.membership.epoch > self.membership.epoch:
                self._actions.append(AdoptMembership(message.membership))
        elif message.sender not in self.peers and not (isinstance(message, LogEntries) and message.is_response):
            return
        elif isinstance(message, LogStatus):
            self._handle_status(self.peers[message.sender], message, now_s)
        elif isinstance(message, LogEntries):
            self._handle_entries(message, now_s)
        else:
            self._handle_fetch(message)

    def handle_synced(self, stream_id: int, durable_count: int, payload_bytes: int) -> None:
        """Note that the entries below `durable_count` are synced; `payload_bytes` is the size of the new ones."""
        stream = self.streams[stream_id]
        stream.durable_count = durable_count
        stream.queued_bytes -= payload_bytes
        self._queued_bytes[stream.kind] -= payload_bytes
        self._unsynced_since_s.pop(stream.kind, None)
        self._mark_changed(stream)
        self._update_stream(stream)
        # Only live entries need to become visible on the peers before the next heartbeat.
        if stream.kind == StreamKind.LIVE or not stream.is_written_here:
            for peer in self.peers.values():
                peer.is_status_due |= stream.writer_name in (None, peer.name)

    def handle_write_failure(self, stream_id: int, now_s: float) -> None:
        """Note that the caller has dropped every unsynced entry of the stream. They are fetched again later."""
        stream = self.streams[stream_id]
        stream.received_count = stream.durable_count
        self._queued_bytes[stream.kind] -= stream.queued_bytes
        stream.queued_bytes = 0
        self._unsynced_since_s[stream.kind] = -math.inf
        self._write_retry_s = now_s + self.limits.write_retry_delay_s
        if self._is_own_stream(stream):
            # The dropped entries may exist on a peer, so their indexes must never be assigned again.
            del self._own_streams[stream.kind]
        self._update_stream(stream)

    def begin_install(self, stream_id: int, first_index: int, now_s: float) -> bool:
        """Return whether the caller may copy a committed segment that starts at `first_index` as a whole file.

        If so, the stream accepts no entries until `handle_installed`.
        """
        stream = self._get_stream(stream_id)
        is_next = stream.received_count == stream.durable_count == first_index
        if not is_next or stream.is_installing or not self.is_storing(now_s):
            return False
        stream.is_installing = True
        return True

    def handle_installed(self, stream_id: int, durable_count: int) -> None:
        """End an installation; `durable_count` is unchanged if it failed."""
        stream = self.streams[stream_id]
        stream.is_installing = False
        self._catch_up.cancel_fetch(stream_id)
        if durable_count > stream.durable_count:
            stream.received_count = durable_count
            stream.reordered, stream.reordered_bytes, stream.writer_name = {}, 0, None
            stream.committed_count = max(stream.committed_count, durable_count)
            self.handle_synced(stream_id, durable_count, 0)

    def handle_tick(self, now_s: float) -> float:
        """Return the delay until the next tick."""
        limits = self.limits
        for kind, queued_bytes in self._queued_bytes.items():
            if queued_bytes:
                self._unsynced_since_s.setdefault(kind, now_s)
            elif now_s > self._write_retry_s + limits.caught_up_age_s:  # Nothing has repeated the failed write.
                self._unsynced_since_s.pop(kind, None)
        self.is_stalled = now_s - min(self._unsynced_since_s.values(), default=now_s) > limits.contact_timeout_s
        for peer in self.peers.values():
            is_silent = peer.get_silence_s(now_s) > limits.contact_timeout_s
            interval_s = limits.silent_heartbeat_interval_s if is_silent else limits.heartbeat_interval_s
            peer.is_status_due |= now_s - peer.sent_s >= 0.8 * interval_s
        for stream in self.unsettled_streams.values():
            if stream.reordered and now_s - stream.progress_s > 5 * limits.fetch_timeout_s:
                stream.reordered, stream.reordered_bytes = {}, 0
        if self.is_storing(now_s):
            streams = (
                stream
                for stream in self.unsettled_streams.values()
                if self._queued_bytes[stream.kind] < limits.window_bytes // 2 and not stream.is_installing
            )
            self._actions.extend(self._catch_up.plan_fetches(streams, self.peers, now_s))
        return limits.heartbeat_interval_s / (8 if self._catch_up.is_active else 1)

    def take_actions(self, now_s: float) -> list[Action]:
        for peer in self.peers.values():
            if peer.is_status_due:
                self._send_status(peer, now_s)
        actions, self._actions = self._actions, []
        return actions

    def _get_stream(self, stream_id: int) -> StreamState:
        stream = self.streams.get(stream_id)
        if stream is None:
            stream = self.streams[stream_id] = StreamState(stream_id, get_stream_kind(stream_id))
        return stream

    def _is_salvage_pending(self, stream_id: int) -> bool:
        """Whether a damaged file may still yield an entry of the stream that is not on two members."""
        stream, indexes = self._get_stream(stream_id), self.salvageable_indexes[stream_id]
        *_, two_disk_count, highest_count = sorted((0, stream.durable_count, *stream.peer_counts.values()))
        is_unknown = any(peer.status is None for peer in self.peers.values())
        return is_unknown or highest_count in indexes or two_disk_count < min(highest_count, max(indexes) + 1)

    def _is_own_stream(self, stream: StreamState) -> bool:
        own = self._own_streams.get(stream.kind)
        return own is not None and own.state is stream

    def _has_queue_space(self, kind: StreamKind) -> bool:
        return self._queued_bytes[kind] < self.limits.queue_bytes

    def _is_in_window(self, peer_name: str, own: OwnStream) -> bool:
        return self.peers[peer_name].get_received_count(own.state) >= own.window_start_index

    def get_storing_statuses(self, now_s: float) -> list[LogStatus]:
        return [
            peer.status
            for peer in self.peers.values()
            if peer.status is not None
            and peer.status.is_storing
            and now_s - peer.contact_s < self.limits.contact_timeout_s
        ]

    def _mark_changed(self, stream: StreamState) -> None:
        self._change_sequences.pop(stream.stream_id, None)
        self._change_sequences[stream.stream_id] = self._sequence + 1

    def _store_entry(self, stream: StreamState, entry: Entry, now_s: float) -> None:
        stream.received_count += 1
        stream.queued_bytes += len(entry.payload)
        stream.progress_s = now_s
        self._queued_bytes[stream.kind] += len(entry.payload)
        self.unsettled_streams[stream.stream_id] = stream
        self._actions.append(WriteEntry(entry))
        self._deliver_entries(stream)

    def _deliver_entries(self, stream: StreamState) -> None:
        delivered_count = min(stream.received_count, stream.committed_count)
        if delivered_count > stream.delivered_count and stream.kind in READING_KINDS:
            stream.delivered_count = delivered_count
            self._actions.append(DeliverEntries(stream.stream_id, delivered_count))
            self.live_completeness.handle_progress(stream)
            self.readings_completeness.handle_progress(stream)

    def _update_stream(self, stream: StreamState, reported_committed_count: int = 0) -> None:
        stream_id = stream.stream_id
        *_, two_disk_count, highest_count = sorted((0, stream.durable_count, *stream.peer_counts.values()))
        has_shared_domain = len(self._quorums) < math.comb(len(self.peers) + 1, 2)
        quorum_count = self._count_quorum_entries(stream) if has_shared_domain else two_disk_count
        committed_count = max(quorum_count, reported_committed_count)
        if committed_count > stream.committed_count:
            previous_count, stream.committed_count = stream.committed_count, committed_count
            self._mark_changed(stream)
            if stream.is_written_here:
                self._actions.append(AcknowledgeEntries(stream_id, committed_count))
            if stream.is_written_here and stream.kind == StreamKind.LIVE:
                # The peers acknowledge only to the writer, so they would otherwise wait for a disk or a heartbeat.
                own = self._own_streams.get(stream.kind)
                is_awaited = committed_count > stream.durable_count or has_shared_domain
                for peer in self.peers.values():
                    is_behind = stream.peer_counts.get(peer.name, 0) < previous_count
                    is_receiving = own is not None and self._is_in_window(peer.name, own)
                    peer.is_status_due |= is_awaited or (is_behind and is_receiving)
        self._deliver_entries(stream)
        visible_count = min(stream.durable_count, stream.committed_count)
        if visible_count > stream.visible_count:
            stream.visible_count = visible_count
            self._actions.append(PublishEntries(stream_id, visible_count))
            self.history_completeness.handle_progress(stream)
        if self._redundancy_counts.get(stream_id, math.inf) <= two_disk_count:
            del self._redundancy_counts[stream_id]
        if stream.reordered or visible_count < max(highest_count, stream.received_count, stream.committed_count):
            self.unsettled_streams[stream_id] = stream
        else:
            stream.fetch_time_s = None
            self.unsettled_streams.pop(stream_id, None)

    def _count_quorum_entries(self, stream: StreamState) -> int:
        counts = stream.peer_counts | {self.name: stream.durable_count}
        return max((min(counts.get(first, 0), counts.get(second, 0)) for first, second in self._quorums), default=0)

    def _forget_reports(self, peer: PeerState) -> None:
        for stream in self.streams.values():
            stream.peer_counts.pop(peer.name, None)
        for tracker in self._trackers:
            tracker.remove_witness(peer.name)

    def _start_redundancy_check(self) -> None:
        for stream in self.streams.values():
            self._redundancy_counts[stream.stream_id] = max(stream.durable_count, stream.committed_count)
            self._update_stream(stream)

    def _rotate_stream(self, kind: StreamKind, now_s: float) -> None:
        """Close the own stream if a storing peer cannot follow it, so that the peer can acknowledge the next one."""
        own, limits = self._own_streams.get(kind), self.limits
        if own is None or all(own.state.peer_counts.get(name, 0) >= own.window_start_index for name in self.peers):
            return
        counts = {item.sender: own.state.peer_counts.get(item.sender, 0) for item in self.get_storing_statuses(now_s)}
        if not counts or min(counts.values()) >= own.window_start_index:
            return
        # Back off, or a peer that is always too slow would cause a new stream every second.
        interval_s, age_s = self._rotation_intervals_s[kind], now_s - own.opened_s
        is_faster_peer_lost = max(counts.get(name, 0) for name in self._partner_names) < own.state.committed_count
        is_peer_excluded = not all(self._is_in_window(name, own) for name in counts)
        if (is_peer_excluded and age_s >= interval_s) or is_faster_peer_lost:
            del self._own_streams[kind]
            longer_interval_s = min(2 * interval_s, limits.max_rotation_interval_s)
            is_recurring = age_s < 4 * interval_s
            self._rotation_intervals_s[kind] = longer_interval_s if is_recurring else limits.min_rotation_interval_s

    def _send_status(self, peer: PeerState, now_s: float) -> None:
        changes = []
        for stream_id in reversed(self._change_sequences):
            if self._change_sequences[stream_id] <= peer.confirmed_sequence:
                break
            stream = self.streams[stream_id]
            changes.append((stream_id, stream.durable_count, stream.committed_count))
        self._sequence += 1
        status = LogStatus(
            sender=self.name,
            epoch=self.membership.epoch,
            probe=Probe(self._incarnation, self._sequence, now_s),
            echo=peer.probe,
            accepted_incarnation=peer.incarnation,
            applied_sequence=peer.applied_sequence,
            base_sequence=peer.confirmed_sequence,
            streams=changes,
            is_in_standing=self.is_in_standing,
            is_redundant=self.is_redundant,
            is_storing=self.is_storing(now_s),
            is_drained=self.is_drained(),
            disk_state=self.disk_state,
            suspects=self.get_suspects(now_s),
            record_version=RECORD_VERSION,
            has_damaged_segments=self.has_damaged_segments,
            replay_bytes_per_s=self.replay_bytes_per_s,
            is_stalled=self.is_stalled,
            is_caught_up=self.is_caught_up(now_s),
            working_peers=[item.sender for item in self.get_storing_statuses(now_s) if not item.is_stalled],
            received_counts={
                stream_id: stream.received_count
                for stream_id, stream in self.unsettled_streams.items()
                if stream.queued_bytes
            },
        )
        peer.sent_s, peer.is_status_due = now_s, False
        self._actions.append(SendMessage(peer.name, status))

    def _accept_status(self, peer: PeerState, status: LogStatus) -> Probe | None:
        """Return the probe that `status` echoes if the status is the newest of the peer's newest incarnation."""
        probe, echo = status.probe, status.echo
        if peer.probe is None or peer.probe.incarnation != probe.incarnation:
            peer.probe, peer.is_status_due = probe, True
        elif probe.sequence > peer.probe.sequence:
            peer.probe = probe
        if echo is None or echo.incarnation != self._incarnation:
            return None
        if probe.incarnation != peer.incarnation:
            # An earlier incarnation had ended before the last switch, so it cannot echo a later probe.
            if echo.sequence <= peer.switch_sequence:
                return None
            peer.incarnation, peer.switch_sequence = probe.incarnation, self._sequence
            peer.status, peer.applied_sequence, peer.is_status_due = None, 0, True
            self._forget_reports(peer)
            self._start_redundancy_check()
        return echo if peer.status is None or probe.sequence > peer.status.probe.sequence else None

    def _handle_status(self, peer: PeerState, status: LogStatus, now_s: float) -> None:
        if status.epoch < self.membership.epoch:
            self._actions.append(SendMessage(peer.name, LogEpochNotice(self.membership)))
        echo = self._accept_status(peer, status)
        if echo is None:
            return
        peer.status = status
        peer.contact_s = max(peer.contact_s, echo.sent_s)
        if status.is_working:
            peer.working_s = peer.contact_s
        peer.drained_s = min(peer.drained_s, now_s) if status.is_drained else math.inf
        peer.confirmed_sequence = status.applied_sequence if status.accepted_incarnation == self._incarnation else 0
        for stream_id, durable_count, committed_count in status.streams:
            stream = self._get_stream(stream_id)
            if durable_count != stream.peer_counts.get(peer.name) or committed_count > stream.committed_count:
                stream.peer_counts[peer.name] = durable_count
                self._update_stream(stream, committed_count)
        if status.base_sequence > peer.applied_sequence:
            return
        peer.applied_sequence = status.probe.sequence
        if not (self.is_in_standing and self.is_epoch_confirmed):
            self._update_standing(now_s)
        if self.is_in_standing and status.is_in_standing and status.epoch == self.membership.epoch:
            for tracker in self._trackers:
                tracker.add_witness(peer.name, echo.sent_s, self.unsettled_streams.values())

    def _update_standing(self, now_s: float) -> None:
        statuses = self.get_current_statuses(now_s)
        if len(statuses) < len(self.peers):
            return
        self.is_epoch_confirmed = True
        # A removed member may have acknowledged entries until the moment of its removal.
        if (self.membership.is_replacing_member or self.needs_published_entries) and not self.has_published_entries:
            return
        if self.is_redundant and all(
            status.is_redundant and status.accepted_incarnation == self._incarnation for status in statuses
        ):
            self.is_in_standing = True

    def _handle_entries(self, message: LogEntries, now_s: float) -> None:
        stream = self._get_stream(message.stream_id)
        if message.is_response:
            self._catch_up.handle_response(stream, message.sender, not message.entries, now_s)
        if stream.is_installing or not self.is_storing(now_s):
            return
        for entry in message.entries:
            if entry.index == stream.received_count and self._has_queue_space(stream.kind):
                stream.writer_name = None if message.is_response else message.sender
                if not message.is_response:
                    stream.fetch_time_s = None
                self._store_consecutive_entries(stream, entry, now_s)
            elif entry.index > stream.received_count and entry.index not in stream.reordered:
                self._buffer_entry(stream, entry, now_s)

    def _store_consecutive_entries(self, stream: StreamState, entry: Entry, now_s: float) -> None:
        self._store_entry(stream, entry, now_s)
        while (next_entry := stream.reordered.pop(stream.received_count, None)) is not None:
            stream.reordered_bytes -= len(next_entry.payload)
            self._store_entry(stream, next_entry, now_s)

    def _buffer_entry(self, stream: StreamState, entry: Entry, now_s: float) -> None:
        if stream.reordered_bytes < self.limits.window_bytes:
            if not stream.reordered:
                stream.progress_s = now_s
            stream.reordered[entry.index] = entry
            stream.reordered_bytes += len(entry.payload)
            self.unsettled_streams[stream.stream_id] = stream

    def _handle_fetch(self, request: LogFetch) -> None:
        stream = self.streams.get(request.stream_id)
        if stream is not None and request.start_index < request.end_index <= stream.durable_count:
            self._actions.append(ServeFetch(request))
        else:
            self._actions.append(SendMessage(request.sender, LogEntries(self.name, request.stream_id, [], True)))
