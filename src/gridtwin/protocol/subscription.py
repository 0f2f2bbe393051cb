"""The WebSocket subscription protocol between an API node and an operator's client.

The client sends JSON text messages. The server sends one binary message per version: a u32 header length, the JSON
`UpdateHeader`, and one entry per area. An entry is three u32 (area, keyframe length, delta length) followed by those
bytes, as `versions.codec` encoded them. A keyframe length of 0 selects the keyframe that this connection last
carried for the area. Integers are little-endian.
"""

import itertools
import struct
from collections.abc import Iterable
from typing import Annotated, NamedTuple

import msgspec

from gridtwin.errors import InvalidInputError
from gridtwin.protocol.operator import PairStatus

SUBSCRIPTION_PATH = "/v1/subscribe"
HISTORY_ID_HEADER = "Gridtwin-History-Id"
FORMAT_VERSION = 1
MAX_UNACKNOWLEDGED_UPDATES = 4
"""The server skips versions while this many updates await an acknowledgement, which bounds memory and queueing."""

STALE_AFTER_S = 5.0
"""An estimate is stale when it is older than this, or has not been confirmed for this long."""

CLOSE_INVALID_INPUT = 4400
CLOSE_UNAUTHENTICATED = 4401

_LENGTH = struct.Struct("<I")
_ENTRY = struct.Struct("<III")

Unsigned = Annotated[int, msgspec.Meta(ge=0, lt=2**53)]


class Subscribe(msgspec.Struct, tag="subscribe"):
    """Start or replace the subscription. The first update is at least the head when this message arrived."""

    request_id: Unsigned
    areas: list[Unsigned] | None = None
    """None selects every area."""
    min_version: Unsigned = 0
    history_id: str | None = None
    """Of the updates that `min_version` stems from. If the cluster has another, `min_version` is ignored."""


class Acknowledge(msgspec.Struct, tag="acknowledge"):
    """Report the newest version received on this connection, and ask that the next update's age be confirmed."""

    request_id: Unsigned
    version: Unsigned


class Pause(msgspec.Struct, tag="pause"):
    """Stop updates and keep the connection as a standby."""


ClientMessage = Subscribe | Acknowledge | Pause


class UpdateHeader(msgspec.Struct):
    format_version: int
    model_hash: str
    version: int
    as_of_us: int
    request_id: int
    """The newest request that the server had received on this connection."""
    age_us: int
    """How far `as_of_us` was behind the present when that request arrived; negative if the request is older.

    The client adds the time since it sent the request, so a message that was delayed anywhere renews nothing.
    """
    stale_areas: list[int]
    """The subscribed areas that are stale regardless of age."""
    silent_areas: list[int] = []
    """The subscribed areas in which most gateways are silent, or no voltage is known."""
    silent_gateway_count: int = 0
    history_id: str | None = None
    """Version numbers are comparable only within one history."""
    frameless_areas: list[int] = []
    """Only in /v1/encoded-state: the areas that had no frame, and so were stale even while the version was current."""
    pair: PairStatus | msgspec.UnsetType = msgspec.UNSET


def is_telemetry_lost(silent_area_count: int, area_count: int) -> bool:
    """Return whether the selected areas as a whole must be shown as having lost their telemetry."""
    return 2 * silent_area_count > area_count


class AreaEntry(NamedTuple):
    area: int
    keyframe: bytes | memoryview
    delta: bytes | memoryview


_header_encoder = msgspec.json.Encoder()
_header_decoder = msgspec.json.Decoder(UpdateHeader)


def encode_header(header: UpdateHeader) -> bytes:
    """Return the start of a message, which the results of `encode_entry` complete."""
    header_bytes = _header_encoder.encode(header)
    return _LENGTH.pack(len(header_bytes)) + header_bytes


def encode_entry(area: int, keyframe: bytes | memoryview, delta: bytes | memoryview) -> bytes:
    return b"".join((_ENTRY.pack(area, len(keyframe), len(delta)), keyframe, delta))


def encode_update(header: UpdateHeader, entries: Iterable[AreaEntry]) -> bytes:
    return b"".join((encode_header(header), *itertools.starmap(encode_entry, entries)))


def decode_update(message: bytes) -> tuple[UpdateHeader, dict[int, bytes], dict[int, bytes]]:
    """Return the header, the keyframes that `message` carries, and its deltas, both by area.

    The result has no container or view per area, since those would make the client's garbage collector run a full
    collection every second (journal/subscriptions.md).
    """
    keyframes, deltas = {}, {}
    try:
        offset = _LENGTH.size + _LENGTH.unpack_from(message)[0]
        header = _header_decoder.decode(message[_LENGTH.size : offset])
        if header.format_version != FORMAT_VERSION:
            raise InvalidInputError(f"update has format_version={header.format_version}; expected {FORMAT_VERSION}")
        while offset < len(message):
            area, keyframe_length, delta_length = _ENTRY.unpack_from(message, offset)
            delta_start = offset + _ENTRY.size + keyframe_length
            offset = delta_start + delta_length
            deltas[area] = message[delta_start:offset]
            if keyframe_length:
                keyframes[area] = message[delta_start - keyframe_length : delta_start]
    except (struct.error, msgspec.DecodeError) as error:
        raise InvalidInputError(f"update of {len(message)} bytes is malformed: {error}") from error
    if offset != len(message):
        raise InvalidInputError(f"update has {len(message)} bytes; its entries need {offset}")
    return header, keyframes, deltas
