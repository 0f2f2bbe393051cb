"""The messages between a gateway and a log node; docs/gateways.md specifies them.

Every message starts with PREFIX. Batches and acknowledgements are binary, and the other messages are JSON.
"""

import struct
from enum import IntEnum
from typing import Literal, TypeVar

import msgspec
import xxhash

from gridtwin.errors import InvalidInputError
from gridtwin.protocol.batch import BATCH_MESSAGE_TYPE, FORMAT_VERSION
from gridtwin.runtime.config import Address

PREFIX = struct.Struct("<IBB2x")
"""The size of the whole message in bytes, its MessageType and FORMAT_VERSION."""
ACKNOWLEDGEMENT = struct.Struct("<IBB2xI")
"""PREFIX and the batch ID."""
MAX_CONTROL_SIZE = 4096
"""The limit for a JSON message from a gateway."""
MAX_RESPONSE_SIZE = 32 << 20
"""The limit for a message from a log node, which is reached only by a sensor table."""
NO_RESTORE_ID = "none"

Channel = Literal["live", "replay"]
RefusalCause = Literal["overloaded", "needs_credit", "unavailable"]


class MessageType(IntEnum):
    BATCH = BATCH_MESSAGE_TYPE
    HELLO = 2
    BACKLOG = 3
    CLOCK_REQUEST = 4
    ACKNOWLEDGEMENT = 16
    WELCOME = 17
    REDIRECT = 18
    FAILURE = 19
    REFUSAL = 20
    REJECTION = 21
    CREDIT = 22
    MEMBERSHIP = 23
    CLOCK_RESPONSE = 24
    MOVE = 25
    SYNC_PENDING = 26


class SensorTable(msgspec.Struct, frozen=True):
    """A gateway's sensors; the position in `ids` is the wire index."""

    ids: list[str]
    breakers: list[int]
    on_change_breakers: list[int]
    """The on-change sensors whose position a gateway repeats: breakers, taps, shunt steps and generator statuses."""
    definitions: list[str] = []
    """For each wire index, a hash of what its sensor measures. Release 0.4.0 has none, and an unknown one is empty."""

    def compute_hash(self) -> str:
        """It omits `definitions`, as in release 0.4.0."""
        fields = {"ids": self.ids, "breakers": self.breakers, "on_change_breakers": self.on_change_breakers}
        return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))


def hash_definitions(definitions: list[str]) -> str | None:
    """The result starts with their count, so that a node can compare it with the start of a table that has grown."""
    return f"{len(definitions)}-{xxhash.xxh3_64_hexdigest(' '.join(definitions).encode())}" if definitions else None


class Hello(msgspec.Struct, frozen=True, omit_defaults=True):
    gateway_id: str
    credential: str
    channel: Channel = "live"
    needs_sensors: bool = False
    sensor_table_hash: str | None = None
    """From an earlier Welcome. The log node refuses the connection if the wire indices have changed since."""
    time_us: int | None = None
    """The gateway's clock. With it, the Welcome has the cluster's."""
    cached_sensor_id: str | None = None
    """Any ID of the cached table, from a gateway that translates its wire indices to the table of the Welcome. If the
    log node's table has that ID too, an unknown `sensor_table_hash` is no reason for a refusal."""
    definitions_hash: str | None = None
    """From the same Welcome as `sensor_table_hash`, and checked like it."""
    restore_id: str | None = None
    """From a gateway without a sensor table: that of its first Welcome, or empty before it."""
    accepts_moves: bool = False
    proves_clock: bool = False
    """The gateway holds each time until its own samples prove that its clock was not fast. Otherwise its first batch
    has to prove that, by following the Welcome at once."""

    def __repr__(self) -> str:
        return f"Hello(gateway_id={self.gateway_id!r}, channel={self.channel!r})"


class Backlog(msgspec.Struct, frozen=True):
    """On a replay connection: requests credit for the readings that the gateway has not sent yet."""

    reading_count: int


class Welcome(msgspec.Struct, frozen=True, omit_defaults=True):
    replicas: list[Address]
    """The first one usually has the live batches."""
    sensors: SensorTable | None = None
    sensor_table_hash: str | None = None
    address: Address | None = None
    """The node's own. A gateway that dialled another is behind a proxy or NAT."""
    fallbacks: list[Address] = []
    """Other log nodes, which may become replicas or can redirect to them."""
    time_us: int | None = None
    """The cluster clock between the Hello and this message, if the Hello had `time_us` and the node could verify it."""
    accepts_clock_requests: bool = False
    stored_until_us: int | None = None
    """With 0, a gateway of release 0.4.0 judges each unacknowledged batch again, which the node's lookup makes safe."""
    definitions_hash: str | None = None
    restore_id: str = NO_RESTORE_ID
    """Differs after each restore of the cluster."""


class ClockRequest(msgspec.Struct, frozen=True):
    """Requests the cluster clock again. A connection has at most one unanswered."""

    time_us: int
    """The gateway's clock."""


class ClockResponse(msgspec.Struct, frozen=True):
    time_us: int | None
    """The cluster clock between the ClockRequest and this message, or None if the node could not verify it."""


class Redirect(msgspec.Struct, frozen=True):
    """The node is no replica of the gateway's shard, and closes the connection."""

    replicas: list[Address]
    address: Address | None = None


class Membership(msgspec.Struct, frozen=True):
    """The replicas of the gateway's shard have changed since the Welcome."""

    replicas: list[Address]
    fallbacks: list[Address] = []


class Move(msgspec.Struct, frozen=True):
    """The gateway should send its live batches to another replica, once that has answered. It may also stay."""

    address: Address


class SyncPending(msgspec.Struct, frozen=True):
    """All replicas have the connection's oldest live batch, and wait for their disks. A switch would gain nothing."""


class Failure(msgspec.Struct, frozen=True):
    """The node closes the connection; `code` is that of a GridtwinError."""

    code: str
    message: str
    retry_after_ms: int = 1000


class Refusal(msgspec.Struct, frozen=True):
    """The batch may not be stored. The gateway sends it again after the delay."""

    batch_id: int
    cause: RefusalCause
    retry_after_ms: int
    message: str = ""
    clock: Literal["unproven", "disputed"] | None = None
    """The batch lacks IS_JUDGED and has arrived late, or most gateways contradict the cluster clock."""


class InvalidReading(msgspec.Struct, frozen=True):
    row: int
    """The reading's position in its batch."""
    wire_index: int
    event_time_us: int
    message: str


class Rejection(msgspec.Struct, frozen=True):
    """A batch, or some of its readings, can never be stored. For the other readings a second response follows."""

    batch_id: int
    message: str
    is_whole_batch: bool
    invalid_count: int = 0
    readings: list[InvalidReading] = []
    """The first invalid readings; the list can be shorter than `invalid_count`."""


class Credit(msgspec.Struct, frozen=True):
    """The gateway may send this many more readings on the replay connection. With 0 it keeps waiting."""

    reading_count: int


Control = (
    Hello
    | Backlog
    | ClockRequest
    | Welcome
    | Redirect
    | Failure
    | Refusal
    | Rejection
    | Credit
    | Membership
    | ClockResponse
    | Move
    | SyncPending
)
ControlType = TypeVar("ControlType", bound=Control)
_MESSAGE_TYPES = {message_type.name.title().replace("_", ""): message_type for message_type in MessageType}
"""By the name of the message's class."""


def encode_control(message: Control) -> bytes:
    content = msgspec.json.encode(message)
    message_type = _MESSAGE_TYPES[type(message).__name__]
    return PREFIX.pack(PREFIX.size + len(content), message_type, FORMAT_VERSION) + content


def decode_control(message: bytes, expected_type: type[ControlType]) -> ControlType:
    name = _MESSAGE_TYPES[expected_type.__name__].name
    if message[4] != MessageType[name]:
        raise InvalidInputError(f"message_type={message[4]} is invalid here; expected {MessageType[name]} ({name})")
    try:
        return msgspec.json.decode(message[PREFIX.size :], type=expected_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"the {name} message is invalid: {error}") from None


class MessageSplitter:
    """Splits a byte stream into messages of at most `max_size` bytes."""

    __slots__ = ("_chunks", "_required_size", "buffered_size", "max_size")

    def __init__(self, max_size: int) -> None:
        self.max_size = max_size
        self.buffered_size = 0
        self._chunks: list[bytes] = []
        self._required_size = 0

    @property
    def missing_size(self) -> int:
        """The bytes that complete the next prefix or, after it, the next message."""
        return (self._required_size if self._chunks else PREFIX.size) - self.buffered_size

    def split_messages(self, data: bytes) -> list[bytes]:
        """Return the messages that `data` completes. After an InvalidInputError the stream is unusable."""
        if self._chunks:
            self._chunks.append(data)
            self.buffered_size += len(data)
            if self.buffered_size < self._required_size:
                return []
            data = b"".join(self._chunks)
            self._chunks.clear()
        messages = []
        offset = 0
        while True:
            size = PREFIX.size
            if len(data) - offset < size:
                break
            size, _, format_version = PREFIX.unpack_from(data, offset)
            if format_version != FORMAT_VERSION:
                raise InvalidInputError(f"format_version={format_version} is unsupported; expected {FORMAT_VERSION}")
            if not PREFIX.size <= size <= self.max_size:
                raise InvalidInputError(f"message size={size} is invalid; expected {PREFIX.size} to {self.max_size}")
            if len(data) - offset < size:
                break
            messages.append(data[offset : offset + size])
            offset += size
        self.buffered_size = len(data) - offset
        if self.buffered_size:
            self._chunks.append(data[offset:])
            self._required_size = size
        return messages
