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
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.entries import READING_KINDS, StreamKind, get_stream_kind
from gridtwin.log.segment import CorruptSegmentError, Deletion, Segment, SegmentFormat, SegmentSummary

CATALOG_VERSION = 2
"""Version 1 has checksums only for the bodies of segments. It is migrated by a rebuild."""
APPLICATION_ID_FACTOR = 0x4754
"""The application ID is this multiple of the version, which tells a newer format from a damaged version number."""
MAX_LATER_MIN_TIME_COUNT = 128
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
    retention_start_us INTEGER,
    has_summary INTEGER NOT NULL,
    checksum BLOB NOT NULL,
    body BLOB NOT NULL,
    PRIMARY KEY (stream_id, first_index)
)""",
    "CREATE INDEX segments_by_event_time ON segments (span_bits, min_event_us, max_event_us)",
    "CREATE INDEX local_segments_by_age ON segments (is_compactable, sealed_us) WHERE local_bytes > 0",
    "CREATE INDEX retained_segments ON segments (retention_start_us) WHERE retention_start_us IS NOT NULL",
    "CREATE INDEX unsummarized_segments ON segments (sealed_us) WHERE local_bytes = 0 AND has_summary = 0",
    """CREATE TABLE event_times (
    span_bits INTEGER,
    min_event_us INTEGER,
    max_event_us INTEGER,
    stream_id INTEGER,
    first_index INTEGER,
    PRIMARY KEY (span_bits, min_event_us, max_event_us, stream_id, first_index)
) WITHOUT ROWID""",
)
_UNMATCHED_EVENT_TIMES = """SELECT
    (SELECT count(*) FROM event_times) - (SELECT count(*) FROM segments WHERE span_bits IS NOT NULL),
    (SELECT count(*) FROM event_times LEFT JOIN segments
        USING (span_bits, min_event_us, max_event_us, stream_id, first_index) WHERE sealed_us IS NULL)"""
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


def is_compactable(segment: Segment) -> bool:
    has_readings = get_stream_kind(segment.stream_id) in READING_KINDS and segment.summary is None
    return has_readings and segment.format == SegmentFormat.RAW and segment.file_checksum is None


def _get_retention_start_us(segment: Segment, summary: SegmentSummary) -> int | None:
    """An override's event times reach to its expiry. Any cut may name a checkpoint, so those are kept."""
    kind = get_stream_kind(segment.stream_id)
    if kind == StreamKind.CHECKPOINT or segment.deletion is not None:
        return None
    return max(segment.sealed_us, summary.max_event_us if kind in READING_KINDS else 0)


def _list_later_min_times(segments: list[Segment]) -> tuple[tuple[int, int], ...]:
    """A backup has the start of an expired range, and needs the times of the rest. Recent indexes are kept densest."""
    times: list[tuple[int, int]] = []
    for segment in segments:
        summary = segment.summarize()
        times = [(index, min(time_us, summary.min_event_us)) for index, time_us in times]
        times += (segment.first_index, summary.min_event_us), *summary.later_min_times

    def get_relative_gap(position: int) -> float:
        return (times[position + 1][0] - times[position - 1][0]) / (segments[-1].end_index - times[position - 1][0])

    while len(times) > MAX_LATER_MIN_TIME_COUNT:
        del times[min(range(1, len(times) - 1), key=get_relative_gap)]
    return tuple(times[1:])


def _merge_tombstones(segments: list[Segment]) -> Segment:
    first, summaries = segments[0], [segment.summarize() for segment in segments]
    summary = SegmentSummary(
        segments[-1].end_index - first.first_index,
        min(summary.min_event_us for summary in summaries),
        max(summary.max_event_us for summary in summaries),
        deletion=Deletion.EXPIRED,
        later_min_times=_list_later_min_times(segments) if get_stream_kind(first.stream_id) in READING_KINDS else (),
    )
    return replace(first, sealed_us=max(segment.sealed_us for segment in segments), summary=summary)


def _get_event_times(segment: Segment) -> tuple[int | None, int, int]:
    """Return the columns span_bits, min_event_us and max_event_us."""
    summary, has_readings = segment.summarize(), get_stream_kind(segment.stream_id) in READING_KINDS
    span_bits = max(0, summary.max_event_us - summary.min_event_us).bit_length() if has_readings else None
    return span_bits, summary.min_event_us, summary.max_event_us


def _insert_segment(connection: sqlite3.Connection, segment: Segment) -> None:
    if segment.summary is not None and segment.locations:
        segment = replace(segment, locations=[]) if segment.is_archived else replace(segment, summary=None)
    key, times = (segment.stream_id, segment.first_index), _get_event_times(segment)
    retention_start_us = _get_retention_start_us(segment, segment.summarize())
    state = (is_compactable(segment), segment.local_bytes, segment.sealed_us, retention_start_us)
    body = msgspec.msgpack.encode(segment)
    connection.execute(
        "INSERT OR REPLACE INTO segments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        (*key, *times, *state, segment.summary is not None, xxh3_64_digest(body), body),
    )
    if times[0] is not None:
        connection.execute("INSERT OR IGNORE INTO event_times VALUES (?, ?, ?, ?, ?)", (*times, *key))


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
            sealed_us = segment.sealed_us or (previous.sealed_us if previous else 0) or now_us
            segment, replaced = replace(segment, sealed_us=sealed_us), [previous] if previous else []
            if segment.deletion == Deletion.EXPIRED:
                # Adjacent expired segments share one row, so retention bounds the catalog too.
                before, after = (
                    [item]
                    if (item := self.find_segment(segment.stream_id, index)) and item.deletion == Deletion.EXPIRED
                    else []
                    for index in (segment.first_index - 1, segment.end_index)
                )
                segment, replaced = _merge_tombstones([*before, segment, *after]), [*replaced, *before, *after]
            self._write_segments([segment], growth_bytes, replaced)
        return growth_bytes

    def split_segment(self, segment: Segment, pieces: list[Segment]) -> int:
        """Atomically replace `segment` with `pieces`, which cover its entries, and return the growth in local bytes."""
        growth_bytes = sum(piece.local_bytes for piece in pieces) - segment.local_bytes
        self._write_segments(pieces, growth_bytes, [segment])
        return growth_bytes

    def import_segments(self, segments: Iterable[tuple[Segment, int]]) -> None:
        """Insert new segments in any order, each with the time at which it was sealed."""
        for segment, sealed_us in segments:
            self._write_segments([replace(segment, sealed_us=segment.sealed_us or sealed_us)], segment.local_bytes, [])

    def _write_segments(self, segments: list[Segment], growth_bytes: int, replaced: list[Segment]) -> None:
        """`segments` are consecutive."""
        last = segments[-1]
        # Only committed entries are compacted, archived or deleted.
        committed_counts = [
            item.end_index for item in segments if item.file_checksum is not None or item.deletion is not None
        ]
        with self._lock:
            row = self._streams.get(last.stream_id, StreamRow(last.stream_id))
            row = StreamRow(
                last.stream_id,
                max(row.sealed_count, last.end_index),
                max([row.committed_count, *committed_counts]),
                row.local_bytes + growth_bytes,
            )
            with self._begin() as connection:
                for item in replaced:
                    item_key = (item.stream_id, item.first_index)
                    connection.execute("DELETE FROM segments WHERE (stream_id, first_index) = (?, ?)", item_key)
                    connection.execute(
                        "DELETE FROM event_times WHERE (span_bits, min_event_us, max_event_us, stream_id, first_index)"
                        " = (?, ?, ?, ?, ?)",
                        (*_get_event_times(item), *item_key),
                    )
                for segment in segments:
                    _insert_segment(connection, segment)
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

    def find_local_segments(
        self, awaits_compaction: bool, sealed_before_us: int, limit: int, read_before_us: int = MAX_TIME_US
    ) -> list[Segment]:
        """Return the oldest segments that are not archived, and have no readings later than `read_before_us`.

        The event loop reads checkpoints, so they are omitted.
        """
        condition = (
            "local_bytes > 0 AND is_compactable = ? AND sealed_us < ? AND stream_id & 3 != ?"
            " AND (span_bits IS NULL OR max_event_us <= ?) ORDER BY sealed_us LIMIT ?"
        )
        parameters = awaits_compaction, sealed_before_us, StreamKind.CHECKPOINT, read_before_us, limit
        segments = self._select(condition, *parameters)
        if any(not segment.local_bytes or is_compactable(segment) != awaits_compaction for segment in segments):
            raise self.report_corruption("the index by age contradicts a segment")
        return segments

    def find_unsummarized_segments(self) -> list[Segment]:
        """Return some archived segments whose locations are still in the catalog, as release 0.2.0 left them."""
        segments = self._select("local_bytes = 0 AND has_summary = 0 ORDER BY sealed_us LIMIT 16")
        if any(not segment.is_archived or segment.summary for segment in segments):
            raise self.report_corruption("the index of unsummarized segments contradicts a segment")
        return segments

    def find_expired_segments(self, before_us: int, offset: int, limit: int) -> list[Segment]:
        """Return the oldest segments that were sealed, and whose readings were taken, before `before_us`."""
        condition = "retention_start_us < ? ORDER BY retention_start_us LIMIT ? OFFSET ?"
        segments = self._select(condition, before_us, limit, offset)
        if any((_get_retention_start_us(item, item.summarize()) or MAX_TIME_US) >= before_us for item in segments):
            raise self.report_corruption("the index by retention contradicts a segment")
        return segments

    def find_lost_override_tombstones(self) -> list[Segment]:
        """Return those of accepted losses that can stand for an override. It reads every row."""
        segments = self._select("retention_start_us IS NULL AND stream_id & 3 = ?", StreamKind.LIVE)
        lost = [(segment, segment.summarize()) for segment in segments if segment.deletion == Deletion.LOST]
        # Release 0.3.0 recorded neither field.
        return [segment for segment, summary in lost if summary.newest_override_us or summary.reading_range is None]

    def find_newest_sealed_us(self) -> int | None:
        """It reads every row."""
        ((sealed_us,),) = self._query("SELECT max(sealed_us) FROM segments")
        return None if sealed_us is None else int(sealed_us)

    def count_compactable_segments(self, sealed_before_us: int) -> int:
        statement = "SELECT count(*) FROM segments WHERE local_bytes > 0 AND is_compactable = 1 AND sealed_us < ?"
        return int(self._query(statement, sealed_before_us)[0][0])

    def check_integrity(self) -> None:
        """Check every page, index and row. Its own connection reads the disk, and other calls do not wait for it."""
        with self._translate_errors(), closing(Catalog(self._path)) as reopened:
            ((result,),) = reopened._query("PRAGMA integrity_check(1)")
            if reopened._query(_UNMATCHED_EVENT_TIMES) != [(0, 0)]:
                raise self.report_corruption("the two event-time indexes differ")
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
