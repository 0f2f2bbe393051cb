"""The SQLite index of a replica's sealed segments, by position and by event time.

A restart reads one row for each stream and nothing for each segment. For the event-time index, segments are grouped
by the bit length of their time span: within a group, those that overlap an interval are one range of start times.
"""

import sqlite3
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from xxhash import xxh3_64_digest

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.entries import READING_KINDS, get_stream_kind
from gridtwin.log.segment import CorruptSegmentError, Segment, SegmentFormat

CATALOG_VERSION = 1
MIN_TIME_US = -(2**63)
MAX_TIME_US = 2**63 - 1

_SCHEMA = f"""
BEGIN;
CREATE TABLE streams (
    stream_id INTEGER PRIMARY KEY,
    sealed_count INTEGER NOT NULL DEFAULT 0,
    committed_count INTEGER NOT NULL DEFAULT 0,
    local_bytes INTEGER NOT NULL DEFAULT 0
);
CREATE TABLE segments (
    stream_id INTEGER NOT NULL,
    first_index INTEGER NOT NULL,
    span_bits INTEGER,
    min_event_us INTEGER NOT NULL,
    max_event_us INTEGER NOT NULL,
    is_compactable INTEGER NOT NULL,
    local_bytes INTEGER NOT NULL,
    sealed_us INTEGER NOT NULL,
    checksum BLOB NOT NULL,
    body BLOB NOT NULL,
    PRIMARY KEY (stream_id, first_index)
);
CREATE INDEX segments_by_event_time ON segments (span_bits, min_event_us, max_event_us);
CREATE INDEX local_segments_by_age ON segments (is_compactable, sealed_us) WHERE local_bytes > 0;
PRAGMA user_version = {CATALOG_VERSION};
COMMIT;
"""
_SELECT = "SELECT checksum, body FROM segments WHERE "
_decode_segment = msgspec.msgpack.Decoder(Segment).decode


class CorruptCatalogError(CorruptSegmentError):
    """The catalog cannot be trusted, so the replica has to start again with an empty directory."""


class StreamRow(NamedTuple):
    stream_id: int
    sealed_count: int
    committed_count: int
    local_bytes: int


class Catalog:
    """Thread-safe. A failure of the disk is raised as UnavailableError."""

    def __init__(self, path: Path) -> None:
        self.is_corrupt = False
        self._path = path
        self._lock = threading.Lock()
        self._connection = sqlite3.connect(path, check_same_thread=False)
        try:
            with self._begin() as connection:
                connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")
                version = connection.execute("PRAGMA user_version").fetchone()[0]
                if version == 0:
                    connection.executescript(_SCHEMA)
                elif version != CATALOG_VERSION:
                    raise GridtwinError(f"{path} has format version={version}; expected {CATALOG_VERSION}")
        except BaseException:
            self._connection.close()
            raise

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    def list_streams(self) -> list[StreamRow]:
        return [StreamRow(*row) for row in self._query("SELECT * FROM streams")]

    def store_committed_counts(self, counts: Mapping[int, int]) -> None:
        with self._begin() as connection:
            connection.executemany(
                "INSERT INTO streams (stream_id, committed_count) VALUES (?, ?)"
                " ON CONFLICT DO UPDATE SET committed_count = max(committed_count, excluded.committed_count)",
                counts.items(),
            )

    def store_segment(self, segment: Segment, now_us: int) -> int:
        """Insert `segment` or replace its earlier form, and return the growth in local bytes."""
        key = (segment.stream_id, segment.first_index)
        min_event_us = min(location.min_event_us for location in segment.locations)
        max_event_us = max(location.max_event_us for location in segment.locations)
        has_readings = get_stream_kind(segment.stream_id) in READING_KINDS
        span_bits = max(0, max_event_us - min_event_us).bit_length() if has_readings else None
        is_compactable = has_readings and segment.format == SegmentFormat.RAW and segment.file_checksum is None
        body = msgspec.msgpack.encode(segment)
        with self._begin() as connection:
            old_bytes, sealed_us = connection.execute(
                "SELECT local_bytes, sealed_us FROM segments WHERE stream_id = ? AND first_index = ?", key
            ).fetchone() or (0, now_us)
            columns = (span_bits, min_event_us, max_event_us, is_compactable, segment.local_bytes, sealed_us)
            connection.execute(
                "INSERT OR REPLACE INTO segments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                (*key, *columns, xxh3_64_digest(body), body),
            )
            growth_bytes: int = segment.local_bytes - old_bytes
            # Only committed entries are compacted or archived.
            committed_count = 0 if segment.file_checksum is None else segment.end_index
            connection.execute(
                "INSERT INTO streams VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET"
                " sealed_count = max(sealed_count, excluded.sealed_count),"
                " committed_count = max(committed_count, excluded.committed_count),"
                " local_bytes = local_bytes + excluded.local_bytes",
                (segment.stream_id, segment.end_index, committed_count, growth_bytes),
            )
        return growth_bytes

    def find_segment(self, stream_id: int, index: int) -> Segment | None:
        segments = self._select(
            "stream_id = ? AND first_index <= ? ORDER BY first_index DESC LIMIT 1", stream_id, index
        )
        return segments[0] if segments and index < segments[0].end_index else None

    def find_overlapping_segments(self, start_us: int, end_us: int) -> list[tuple[int, int]]:
        """Return (stream_id, first_index) of each segment of readings that overlaps [start_us, end_us]."""
        start_us, end_us = max(start_us, MIN_TIME_US), min(end_us, MAX_TIME_US)
        keys = []
        with self._begin() as connection:
            for span_bits in range(65):
                keys += connection.execute(
                    "SELECT stream_id, first_index FROM segments INDEXED BY segments_by_event_time"
                    " WHERE span_bits = ? AND min_event_us BETWEEN ? AND ? AND max_event_us >= ?",
                    (span_bits, max(MIN_TIME_US, start_us - 2**span_bits), end_us, start_us),
                ).fetchall()
        return keys

    def find_local_segments(self, is_compactable: bool, sealed_before_us: int, limit: int) -> list[Segment]:
        """Return the oldest segments that are not archived."""
        condition = "local_bytes > 0 AND is_compactable = ? AND sealed_us < ? ORDER BY sealed_us LIMIT ?"
        return self._select(condition, is_compactable, sealed_before_us, limit)

    def count_compactable_segments(self, sealed_before_us: int) -> int:
        statement = "SELECT count(*) FROM segments WHERE local_bytes > 0 AND is_compactable = 1 AND sealed_us < ?"
        return int(self._query(statement, sealed_before_us)[0][0])

    def check_integrity(self) -> None:
        """Check every page and index. It uses its own connection, so other calls do not wait for it."""
        connection = sqlite3.connect(self._path)
        try:
            with self._translate_errors():
                (result,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
        finally:
            connection.close()
        if result != "ok":
            raise self.report_corruption(result)

    def report_corruption(self, cause: object) -> CorruptCatalogError:
        self.is_corrupt = True
        return CorruptCatalogError(f"catalog {self._path} is corrupt: {cause}")

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                raise self.report_corruption(error) from error
            raise UnavailableError(f"catalog {self._path} failed: {error}") from error

    @contextmanager
    def _begin(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._translate_errors(), self._connection:
            yield self._connection

    def _query(self, statement: str, *parameters: int) -> list[Any]:
        with self._begin() as connection:
            return connection.execute(statement, parameters).fetchall()

    def _select(self, condition: str, *parameters: int) -> list[Segment]:
        rows = self._query(_SELECT + condition, *parameters)
        if any(xxh3_64_digest(body) != checksum for checksum, body in rows):
            raise self.report_corruption("a segment's index fails its checksum")
        return [_decode_segment(body) for _, body in rows]
