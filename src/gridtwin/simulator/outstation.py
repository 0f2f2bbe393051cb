"""An IEC 60870-5-104 outstation with several stations, for the demo, the example and the benchmark."""

import asyncio
import struct
from collections import deque
from collections.abc import Mapping
from typing import Any, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridtwin.arrays import BoolArray, Int64Array, RecordArray

POINT_DTYPE = np.dtype([("time_us", "<i8"), ("value", "<f4"), ("descriptor", "u1"), ("is_position", "?")])
NOT_TOPICAL, INVALID = 0x40, 0x80
SEND_WINDOW = 12
MAX_QUEUED_COUNT = 100_000
"""The oldest ASDUs beyond this are dropped, as in a real event buffer."""
_SPONTANEOUS, _CONFIRMATION, _TERMINATION, _INTERROGATED, _UNKNOWN_STATION = 3, 7, 10, 20, 0x40 | 46
_MAX_OBJECT_BYTES = 243
_ADDRESS, _TIME = [("address", "<u2"), ("page", "u1")], [("clock", "<u4"), ("date", "<u2"), ("year", "u1")]
_OBJECT_DTYPES = {
    3: np.dtype([*_ADDRESS, ("descriptor", "u1")]),
    31: np.dtype([*_ADDRESS, ("descriptor", "u1"), *_TIME]),
    36: np.dtype([*_ADDRESS, ("value", "<f4"), ("descriptor", "u1"), *_TIME]),
}


def encode_asdus(type_id: int, cause: int, station: int, addresses: NDArray[Any], points: RecordArray) -> list[bytes]:
    objects = np.zeros(len(points), _OBJECT_DTYPES[type_id])
    objects["address"], objects["page"], objects["descriptor"] = (
        addresses & 0xFFFF,
        addresses >> 16,
        points["descriptor"],
    )
    if type_id == 36:
        objects["value"] = points["value"]
    else:
        objects["descriptor"] |= points["value"].astype(np.uint8)
    if type_id != 3:
        days, time_ms = np.divmod(points["time_us"] // 1000, 86_400_000)
        months = days.astype("datetime64[D]").astype("datetime64[M]")
        objects["clock"] = time_ms % 60_000 | time_ms // 60_000 % 60 << 16 | time_ms // 3_600_000 << 24
        day = days - months.astype("datetime64[D]").astype(np.int64) + 1
        objects["date"] = day | months.astype(np.int64) % 12 + 1 << 8
        objects["year"] = (months.astype(np.int64) // 12 + 70) % 100
    step = _MAX_OBJECT_BYTES // objects.itemsize
    parts = [objects[start : start + step] for start in range(0, len(objects), step)]
    return [struct.pack("<BBBBH", type_id, len(part), cause, 0, station) + part.tobytes() for part in parts]


class Outstation(asyncio.Protocol):
    """Serves one controlling station at a time. The object addresses of each station count from 1."""

    def __init__(self, is_position: Mapping[int, BoolArray]) -> None:
        """`is_position` says for each station which of its points are double points; the others are floats."""
        self._stations = {station: np.zeros(len(mask), POINT_DTYPE) for station, mask in is_position.items()}
        for station, points in self._stations.items():
            points["is_position"], points["descriptor"] = is_position[station], INVALID
        self._transport: asyncio.Transport | None = None
        self._queue: deque[bytes] = deque(maxlen=MAX_QUEUED_COUNT)
        self._input = b""
        self._is_started = False
        self._sent_count = self._acknowledged_count = self._received_count = 0

    async def listen(self, port: int) -> asyncio.Server:
        """Listen on loopback. While one connection is open, others are closed at once."""
        return await asyncio.get_running_loop().create_server(
            lambda: _RefusedConnection() if self._transport else self, "127.0.0.1", port
        )

    def publish_values(
        self, station: int, rows: Int64Array, values: ArrayLike, times_us: ArrayLike, flags: ArrayLike = 0
    ) -> None:
        """Send events for the points with the addresses `rows + 1`. `flags` are bits of the quality descriptor."""
        events = self._stations[station][rows]
        events["value"], events["time_us"], events["descriptor"] = values, times_us, flags
        self._stations[station][rows] = events
        self.send_asdus(self._encode_points(station, rows, events, _SPONTANEOUS))

    def mark_not_topical(self, station: int) -> None:
        """Do what a front end does when it loses a station."""
        points = self._stations[station]
        rows = np.flatnonzero(points["descriptor"] & NOT_TOPICAL == 0)
        self.publish_values(station, rows, points["value"][rows], points["time_us"][rows], NOT_TOPICAL)

    def send_asdus(self, asdus: list[bytes]) -> None:
        """They are queued while the window is full. Without a started connection they are dropped."""
        if not self._is_started or self._transport is None:
            return
        self._queue.extend(asdus)
        frames = []
        while self._queue and (self._sent_count - self._acknowledged_count) % 32768 < SEND_WINDOW:
            asdu = self._queue.popleft()
            frames.append(
                struct.pack("<BBHH", 0x68, 4 + len(asdu), self._sent_count << 1, self._received_count << 1) + asdu
            )
            self._sent_count = (self._sent_count + 1) % 32768
        if frames:
            self._transport.write(b"".join(frames))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self._input = cast(asyncio.Transport, transport), b""
        self._sent_count = self._acknowledged_count = self._received_count = 0

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport, self._is_started = None, False
        self._queue.clear()

    def data_received(self, data: bytes) -> None:
        assert self._transport is not None
        self._input += data
        while len(self._input) >= 6 and len(self._input) >= (size := max(2 + self._input[1], 6)):
            frame, self._input = self._input[:size], self._input[size:]
            if frame[2] & 3 == 3:
                self._is_started |= frame[2] == 0x07
                if frame[2] in (0x07, 0x43):  # STARTDT or TESTFR.
                    self._transport.write(bytes([0x68, 4, (frame[2] & 0xFC) << 1 | 3, 0, 0, 0]))
                continue
            self._acknowledged_count = int.from_bytes(frame[4:6], "little") >> 1
            if not frame[2] & 1:
                self._received_count = (self._received_count + 1) % 32768
                if frame[6:7] == b"\x64":
                    self._answer_interrogation(frame[6:])
        self.send_asdus([])

    def _answer_interrogation(self, request: bytes) -> None:
        station = int.from_bytes(request[4:6], "little")

        def mirror_request(cause: int) -> bytes:
            return request[:2] + bytes([cause]) + request[3:]

        if (points := self._stations.get(station)) is None:
            self.send_asdus([mirror_request(_UNKNOWN_STATION)])
            return
        asdus = self._encode_points(station, np.arange(len(points)), points, _INTERROGATED)
        self.send_asdus([mirror_request(_CONFIRMATION), *asdus, mirror_request(_TERMINATION)])

    def _encode_points(self, station: int, rows: Int64Array, points: RecordArray, cause: int) -> list[bytes]:
        asdus, is_position = [], points["is_position"]
        for type_id, mask in ((31 if cause == _SPONTANEOUS else 3, is_position), (36, ~is_position)):
            if mask.any():
                asdus += encode_asdus(type_id, cause, station, rows[mask] + 1, points[mask])
        return asdus


class _RefusedConnection(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()
