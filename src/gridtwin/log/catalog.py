"""The SQLite index of a replica's sealed segments, by position and by event time.

A restart reads one row for each stream and nothing for each segment. For the event-time index, segments are grouped
by the bit length of their time span: within a group, those that overlap an interval are one range of start times.

SQLite has no checksums, so no result is trusted by itself. Rows have checksums, the number of streams is stored, and
the event-time index exists twice, because a damaged index omits rows without an error.
"""

import sqlite3
import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from xxhash import xxh3_64_digest

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.entries import READING_KINDS, get_stream_kind
from gridtwin.log.segment import CorruptSegmentError, Segment, SegmentFormat

CATALOG_VERSION = 2
"""Version 1 has checksums only for the bodies of segments. It is migrated by a rebuild."""
APPLICATION_ID_FACTOR = 0x4754
"""The application ID is this multiple of the version, which tells a newer format from a damaged version number."""
MIN_TIME_US = -(2**63)
MAX_TIME_US = 2**63 - 1

_SCHEMA = (
    """CREATE TABLE streams (
    stream_id INTEGER PRIMARY KEY,
    sealed_count INTEGER NOT NULL,
    committed_count INTEGER NOT NULL,
    local_bytes INTEGER NOT NULL,
    checksum BLOB NOT NULL
)""",
    "CREATE TABLE totals (stream_count INTEGER NOT NULL)",
    """CREATE TABLE segments (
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
)""",
    "CREATE INDEX segments_by_event_time ON segments (span_bits, min_event_us, max_event_us)",
    "CREATE INDEX local_segments_by_age ON segments (is_compactable, sealed_us) WHERE local_bytes > 0",
    """CREATE TABLE event_times (
    span_bits INTEGER,
    min_event_us INTEGER,
    max_event_us INTEGER,
    stream_id INTEGER,
    first_index INTEGER,
    PRIMARY KEY (span_bits, min_event_us, max_event_us, stream_id, first_index)
) WITHOUT ROWID""",
)
_ENVIRONMENT_ERRORS = (
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_NOMEM,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_PROTOCOL,
)
"""The statements are constant, so every other error stems from the file's content."""
_decode_segment = msgspec.msgpack.Decoder(Segment).decode


class CorruptCatalogError(CorruptSegmentError):
    """The catalog cannot be trusted, so the replica has to restart and rebuild it."""


class OutdatedCatalogError(GridtwinError):
    """The catalog has format version 1."""


class StreamRow(NamedTuple):
    stream_id: int
    sealed_count: int = 0
    committed_count: int = 0
    local_bytes: int = 0

    def compute_checksum(self) -> bytes:
        return xxh3_64_digest(msgspec.msgpack.encode(self))


def get_corruption_marker_path(catalog_path: Path) -> Path:
    return catalog_path.with_suffix(".corrupt")


def decode_segment_row(checksum: object, body: object) -> Segment | None:
    """Return None unless the row is intact."""
    return _decode_segment(body) if isinstance(body, bytes) and xxh3_64_digest(body) == checksum else None


def _is_compactable(segment: Segment) -> bool:
    has_readings = get_stream_kind(segment.stream_id) in READING_KINDS
    return has_readings and segment.format == SegmentFormat.RAW and segment.file_checksum is None


class Catalog:
    """Thread-safe. A failure of the disk is raised as UnavailableError. Other processes may only find segments."""

    def __init__(self, path: Path, *, is_synchronous: bool = True) -> None:
        self._is_corrupt = False
        self._path = path
        self._lock = threading.RLock()
        self._connection = sqlite3.connect(path, check_same_thread=False)
        try:
            with self._begin() as connection:
                connection.execute("PRAGMA journal_mode = WAL")
                connection.execute(f"PRAGMA synchronous = {'FULL' if is_synchronous else 'OFF'}")
            self._prepare_schema()
            self._streams = self._load_streams()
        except BaseException:
            self._connection.close()
            raise

    @property
    def is_corrupt(self) -> bool:
        """Whether this or another process has found damage."""
        return self._is_corrupt or get_corruption_marker_path(self._path).exists()

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    def list_streams(self) -> list[StreamRow]:
        with self._lock:
            return list(self._streams.values())

    def store_committed_counts(self, counts: Mapping[int, int], *, may_decrease: bool = False) -> None:
        with self._lock:
            rows = []
            for stream_id, count in counts.items():
                row = self._streams.get(stream_id, StreamRow(stream_id))
                rows.append(row._replace(committed_count=count if may_decrease else max(count, row.committed_count)))
            with self._begin():
                self._write_streams(rows)
            self._streams |= {row.stream_id: row for row in rows}

    def store_segment(self, segment: Segment, now_us: int) -> int:
        """Insert `segment` or replace its earlier form, and return the growth in local bytes."""
        with self._lock:
            previous = self.find_segment(segment.stream_id, segment.first_index)
            growth_bytes = segment.local_bytes - (previous.local_bytes if previous else 0)
            self._write_segment(segment, now_us, growth_bytes)
        return growth_bytes

    def import_segments(self, segments: Iterable[tuple[Segment, int]]) -> None:
        """Insert new segments in any order, each with the time at which it was sealed."""
        for segment, sealed_us in segments:
            self._write_segment(segment, sealed_us, segment.local_bytes)

    def _write_segment(self, segment: Segment, now_us: int, growth_bytes: int) -> None:
        key = (segment.stream_id, segment.first_index)
        min_event_us = min(location.min_event_us for location in segment.locations)
        max_event_us = max(location.max_event_us for location in segment.locations)
        has_readings = get_stream_kind(segment.stream_id) in READING_KINDS
        times = (max(0, max_event_us - min_event_us).bit_length() if has_readings else None, min_event_us, max_event_us)
        body = msgspec.msgpack.encode(segment)
        with self._lock:
            row = self._streams.get(segment.stream_id, StreamRow(segment.stream_id))
            row = StreamRow(
                segment.stream_id,
                max(row.sealed_count, segment.end_index),
                # Only committed entries are compacted or archived.
                max(row.committed_count, 0 if segment.file_checksum is None else segment.end_index),
                row.local_bytes + growth_bytes,
            )
            with self._begin() as connection:
                (sealed_us,) = connection.execute(
                    "SELECT sealed_us FROM segments WHERE stream_id = ? AND first_index = ?", key
                ).fetchone() or (now_us,)
                state = (_is_compactable(segment), segment.local_bytes, sealed_us)
                connection.execute(
                    "INSERT OR REPLACE INTO segments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                    (*key, *times, *state, xxh3_64_digest(body), body),
                )
                if has_readings:
                    connection.execute("INSERT OR IGNORE INTO event_times VALUES (?, ?, ?, ?, ?)", (*times, *key))
                self._write_streams([row])
            self._streams[row.stream_id] = row

    def find_segment(self, stream_id: int, index: int) -> Segment | None:
        condition = "stream_id = ? AND first_index <= ? ORDER BY first_index DESC LIMIT 1"
        with self._lock:
            for segment in self._select(condition, stream_id, index):
                if segment.stream_id == stream_id and segment.first_index <= index < segment.end_index:
                    return segment
            if 0 <= index < self._streams.get(stream_id, StreamRow(stream_id)).sealed_count:
                raise self.report_corruption(f"entry {index} of stream {stream_id:016x} has no segment")
        return None

    def find_overlapping_segments(self, start_us: int, end_us: int) -> list[tuple[int, int]]:
        """Return (stream_id, first_index) of each segment of readings that overlaps [start_us, end_us]."""
        start_us, end_us = max(start_us, MIN_TIME_US), min(end_us, MAX_TIME_US)
        keys: list[tuple[int, int]] = []
        mirrored_keys: list[tuple[int, int]] = []
        with self._begin() as connection:
            # One snapshot for both tables, while the log node writes from another process.
            connection.execute("BEGIN")
            for source, found in (("segments INDEXED BY segments_by_event_time", keys), ("event_times", mirrored_keys)):
                for span_bits in range(65):
                    found.extend(
                        connection.execute(
                            f"SELECT stream_id, first_index FROM {source}"
                            " WHERE span_bits = ? AND min_event_us BETWEEN ? AND ? AND max_event_us >= ?",
                            (span_bits, max(MIN_TIME_US, start_us - 2**span_bits), end_us, start_us),
                        )
                    )
        if len(keys) != len(mirrored_keys) or set(keys) != set(mirrored_keys):
            raise self.report_corruption("the two event-time indexes differ")
        return keys

    def find_local_segments(self, is_compactable: bool, sealed_before_us: int, limit: int) -> list[Segment]:
        """Return the oldest segments that are not archived."""
        condition = "local_bytes > 0 AND is_compactable = ? AND sealed_us < ? ORDER BY sealed_us LIMIT ?"
        segments = self._select(condition, is_compactable, sealed_before_us, limit)
        if any(segment.is_archived or _is_compactable(segment) != is_compactable for segment in segments):
            raise self.report_corruption("the index by age contradicts a segment")
        return segments

    def count_compactable_segments(self, sealed_before_us: int) -> int:
        statement = "SELECT count(*) FROM segments WHERE local_bytes > 0 AND is_compactable = 1 AND sealed_us < ?"
        return int(self._query(statement, sealed_before_us)[0][0])

    def check_integrity(self) -> None:
        """Check every page, index and row. Its own connection reads the disk, and other calls do not wait for it."""
        with self._translate_errors(), closing(Catalog(self._path)) as reopened:
            ((result,),) = reopened._query("PRAGMA integrity_check(1)")
            reopened.find_overlapping_segments(MIN_TIME_US, MAX_TIME_US)
            for row in reopened.list_streams():
                index = 0
                while (segment := reopened.find_segment(row.stream_id, index)) is not None:
                    index = segment.end_index
        if result != "ok":
            raise self.report_corruption(result)

    def report_corruption(self, cause: object) -> CorruptCatalogError:
        self._is_corrupt = True
        with suppress(OSError):
            get_corruption_marker_path(self._path).touch()
        return CorruptCatalogError(f"catalog {self._path} is corrupt: {cause}")

    def _prepare_schema(self) -> None:
        ((version, application_id),) = self._query("SELECT * FROM pragma_user_version, pragma_application_id")
        schema = {sql for (sql,) in self._query("SELECT sql FROM sqlite_master WHERE sql IS NOT NULL")}
        if version == application_id == 0 and not schema:
            statements = (
                *_SCHEMA,
                "INSERT INTO totals VALUES (0)",
                f"PRAGMA user_version = {CATALOG_VERSION}",
                f"PRAGMA application_id = {CATALOG_VERSION * APPLICATION_ID_FACTOR}",
            )
            with self._begin() as connection:
                connection.executescript(f"BEGIN; {'; '.join(statements)}; COMMIT;")
        elif (version, application_id) == (1, 0):
            raise OutdatedCatalogError(f"{self._path} has format version=1")
        elif version > CATALOG_VERSION and application_id == version * APPLICATION_ID_FACTOR:
            raise GridtwinError(f"{self._path} has format version={version}; expected at most {CATALOG_VERSION}")
        elif version != CATALOG_VERSION or schema != set(_SCHEMA):
            raise self.report_corruption(f"its schema with {version=} is unknown")

    def _load_streams(self) -> dict[int, StreamRow]:
        with self._begin() as connection:
            connection.execute("BEGIN")
            stored = connection.execute("SELECT * FROM streams").fetchall()
            totals = connection.execute("SELECT * FROM totals").fetchall()
        rows = {item[0]: row for item in stored if (row := StreamRow(*item[:4])).compute_checksum() == item[4]}
        if totals != [(len(rows),)] or len(rows) != len(stored):
            raise self.report_corruption(f"{len(rows)} of {len(stored)} streams pass their checksum; expected {totals}")
        return rows

    def _write_streams(self, rows: list[StreamRow]) -> None:
        """The rows derive from memory, so that damage on the disk never gets a valid checksum."""
        self._connection.executemany(
            "INSERT OR REPLACE INTO streams VALUES (?, ?, ?, ?, ?)", [(*row, row.compute_checksum()) for row in rows]
        )
        if added_count := sum(row.stream_id not in self._streams for row in rows):
            self._connection.execute("UPDATE totals SET stream_count = ?", (len(self._streams) + added_count,))

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, UnicodeDecodeError, OutdatedCatalogError) as error:
            is_closed = isinstance(error, sqlite3.ProgrammingError)
            if is_closed or getattr(error, "sqlite_errorcode", 0) & 0xFF in _ENVIRONMENT_ERRORS:
                raise UnavailableError(f"catalog {self._path} failed: {error}") from error
            raise self.report_corruption(error) from error

    @contextmanager
    def _begin(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._translate_errors(), self._connection:
            yield self._connection

    def _query(self, statement: str, *parameters: int) -> list[Any]:
        with self._begin() as connection:
            return connection.execute(statement, parameters).fetchall()

    def _select(self, condition: str, *parameters: int) -> list[Segment]:
        rows = self._query("SELECT checksum, body FROM segments WHERE " + condition, *parameters)
        segments = [segment for row in rows if (segment := decode_segment_row(*row)) is not None]
        if len(segments) < len(rows):
            raise self.report_corruption("a segment's index fails its checksum")
        return segments
