"""A gateway's disk queue for the batches that are not acknowledged yet."""

import errno
import fcntl
import os
import struct
import threading
import zlib
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import structlog

from gridtwin.errors import InvalidInputError
from gridtwin.protocol.batch import HEADER_SIZE, MAX_BATCH_SIZE, READING_SIZE, Batch, decode_batch, encode_batch
from gridtwin.protocol.gateway import SensorTable
from gridtwin.runtime.files import sync_directory, write_file_atomically

SPOOL_FORMAT_VERSION = 1
MAX_SEGMENT_BYTES = 4 << 20
"""A segment is deleted as a whole, so this also bounds what a restarted gateway sends twice."""

_RECORD_PREFIX = struct.Struct("<II")
"""The CRC-32 of the batch message that follows, and the message's own first field, its size."""
_CHECKSUM_SIZE = 4

logger = structlog.get_logger()


class Location(NamedTuple):
    segment_number: int
    offset: int
    size: int

    @property
    def reading_count(self) -> int:
        return (self.size - _CHECKSUM_SIZE - HEADER_SIZE) // READING_SIZE


class _Identity(msgspec.Struct):
    format_version: int
    gateway_id: str
    sensors: SensorTable | None = None


class Spool:
    """Append-only segment files in one directory. `write_batches` may run in a thread, one call at a time."""

    def __init__(self, directory: Path, gateway_id: str) -> None:
        self._directory = directory
        self._identity_path = directory / "gateway.json"
        try:
            directory.mkdir(parents=True, exist_ok=True)
            self._lock_file = (directory / "lock").open("w")
        except OSError as error:
            raise InvalidInputError(f"spool_directory={directory} is not writable: {error.strerror}") from error
        self._mutex = threading.Lock()
        self._unreleased_counts: Counter[int] = Counter()
        self._corrupt_segments: set[int] = set()
        try:
            self._lock_directory()
            self._identity = self._load_identity(gateway_id)
            numbers = sorted(int(path.stem) for path in directory.glob("*.spool") if path.stem.isdecimal())
            self.recovered = [location for number in numbers for location in self._scan_segment(number)]
            """The batches that an earlier process left, oldest first."""
        except BaseException:
            self.close()
            raise
        self._segment_number = max(numbers, default=0) + 1
        self._segment_size = 0

    @property
    def sensors(self) -> SensorTable | None:
        """The table that defines the wire indices of the spooled batches."""
        return self._identity.sensors

    def save_sensors(self, sensors: SensorTable) -> None:
        self._identity.sensors = sensors
        write_file_atomically(self._identity_path, msgspec.json.encode(self._identity))

    def write_batches(self, batches: Sequence[Batch]) -> list[Location]:
        """Append and sync `batches`. After an OSError none of them counts as spooled."""
        messages = [encode_batch(batch, 0, 0) for batch in batches]
        records = [zlib.crc32(message).to_bytes(_CHECKSUM_SIZE, "little") + message for message in messages]
        with self._mutex:
            if self._segment_size >= MAX_SEGMENT_BYTES or not self._unreleased_counts[self._segment_number]:
                self._segment_number, self._segment_size = self._segment_number + 1, 0
            number, is_new = self._segment_number, self._segment_size == 0
            locations = []
            for record in records:
                locations.append(Location(number, self._segment_size, len(record)))
                self._segment_size += len(record)
            self._unreleased_counts[number] += len(records)
        try:
            with self._get_path(number).open("ab") as file:
                file.writelines(records)
                file.flush()
                os.fsync(file.fileno())
            if is_new:
                sync_directory(self._directory)
        except OSError:
            self._segment_size = MAX_SEGMENT_BYTES  # Nothing may follow a partial record.
            for location in locations:
                self.release_batch(location)
            raise
        return locations

    def read_batch(self, location: Location) -> Batch | None:
        """Return None for a corrupt record, whose segment is then kept with the suffix `.corrupt`.

        Raises OSError if the process lacks a descriptor or memory, which says nothing about the record.
        """
        path = self._get_path(location.segment_number)
        try:
            with path.open("rb") as file:
                record = os.pread(file.fileno(), location.size, location.offset)
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
                raise
            record = b""
        message = record[_CHECKSUM_SIZE:]
        if len(record) == location.size and zlib.crc32(message) == _RECORD_PREFIX.unpack_from(record)[0]:
            return decode_batch(message)
        logger.error("spool_record_corrupt", path=str(path), offset=location.offset)
        self._corrupt_segments.add(location.segment_number)
        return None

    def release_batch(self, location: Location) -> None:
        """Record that the batch needs no further transmission."""
        with self._mutex:
            self._unreleased_counts[location.segment_number] -= 1
            if self._unreleased_counts[location.segment_number] == 0:
                self._remove_segment(location.segment_number)

    def close(self) -> None:
        self._lock_file.close()

    def _get_path(self, segment_number: int) -> Path:
        return self._directory / f"{segment_number:012d}.spool"

    def _remove_segment(self, number: int) -> None:
        self._unreleased_counts.pop(number, None)
        path = self._get_path(number)
        if number in self._corrupt_segments and path.exists():
            path.rename(path.with_suffix(f".{os.urandom(4).hex()}.corrupt"))
        path.unlink(missing_ok=True)

    def _lock_directory(self) -> None:
        try:
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"spool_directory={self._directory} is in use by another client") from None

    def _load_identity(self, gateway_id: str) -> _Identity:
        if not self._identity_path.exists():
            write_file_atomically(self._identity_path, msgspec.json.encode(_Identity(SPOOL_FORMAT_VERSION, gateway_id)))
        try:
            identity = msgspec.json.decode(self._identity_path.read_bytes(), type=_Identity)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{self._identity_path} is invalid: {error}") from error
        if (identity.format_version, identity.gateway_id) != (SPOOL_FORMAT_VERSION, gateway_id):
            raise InvalidInputError(
                f"{self._identity_path} has format_version={identity.format_version} and "
                f"gateway_id={identity.gateway_id!r}; expected {SPOOL_FORMAT_VERSION} and {gateway_id!r}"
            )
        return identity

    def _scan_segment(self, number: int) -> list[Location]:
        path = self._get_path(number)
        file_size = path.stat().st_size
        locations = []
        offset = 0
        with path.open("rb") as file:
            while len(prefix := os.pread(file.fileno(), _RECORD_PREFIX.size, offset)) == _RECORD_PREFIX.size:
                message_size = _RECORD_PREFIX.unpack(prefix)[1]
                size = _CHECKSUM_SIZE + message_size
                if not HEADER_SIZE <= message_size <= MAX_BATCH_SIZE or offset + size > file_size:
                    break
                locations.append(Location(number, offset, size))
                offset += size
        if offset < file_size:
            logger.warning("spool_tail_unreadable", path=str(path), offset=offset, file_size=file_size)
            self._corrupt_segments.add(number)
        self._unreleased_counts[number] = len(locations)
        if not locations:
            self._remove_segment(number)
        return locations
