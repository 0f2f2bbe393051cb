"""The layout of a backup. No object is ever replaced or listed.

snapshots/NNNNNNNN   what one run, or one minute of it, has added to its incarnation's chain; numbered from 1
snapshot-copies/...  the same again, because every later snapshot depends on it
files/CHECKSUM       a file of the cluster's directory, an audit file, or the metadata
file-copies/...      the same again, because a restore needs every one
registries/NNNNNNNN  the registry of credentials, after each change; numbered from 1
shard-N/...          segments, as in an archive
"""

import contextlib
import functools
import io
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePosixPath

import msgspec
import zstandard
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.object_stores import MissingObjectError, VerifiedObjects, open_object_store
from gridtwin.log.segment import CorruptSegmentError, Segment
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.config_file import CONFIG_FILE_NAME

SNAPSHOT_MAGIC = b"gridtwin backup 1\n"
CHECKSUM_BYTES = 8
MAX_GAP_COUNT = 8
"""This many numbers after a missing snapshot are checked, so that its loss is not taken for the end."""

ShardCounts = dict[int, dict[int, int]]
"""For each shard, the number of entries of each stream."""


class ClusterState(msgspec.Struct):
    """Everything but the segments. Each integer among the files is the checksum of an object under `files/`."""

    version: int
    as_of_us: int
    logged_version: int
    """No manifest in the segments has a higher version."""
    entry_counts: ShardCounts
    metadata: int
    files: dict[str, int]
    """By path within the cluster's directory."""
    audit_files: dict[str, dict[int, int]]
    """By trail and file number. For a node of release 0.3.0, the node's name stands for its trail."""
    has_file_copies: bool = False
    """Release 0.3.0 wrote no `file-copies/`."""
    member_names: dict[int, list[str]] = {}
    """Of each shard that no longer has its initial members."""
    lost_overrides: dict[int, list[Segment]] = {}
    """Each shard's tombstones that can stand for an override. An earlier snapshot may still have their entries."""


class Snapshot(msgspec.Struct):
    cluster_id: str
    stored_counts: ShardCounts
    """What this snapshot and the earlier ones of its chain hold together."""
    segments: list[tuple[int, Segment]]
    """With their shards. Each continues its stream."""
    state: ClusterState | None = None
    """None if this only records the progress of a run."""
    incarnation: str | None = None
    """The result of `format_incarnation`. Releases up to 0.5.0 wrote neither this nor `parent_number`."""
    parent_number: int | None = None
    """The snapshot that this one continues, or 0. None stands for the preceding number."""


class Backup:
    """Blocking."""

    def __init__(self, location: str, endpoint_url: str | None) -> None:
        self._store = open_object_store(location, endpoint_url)
        self.objects = VerifiedObjects([self._store])
        self.location, self.endpoint_url = location, endpoint_url
        self.read_config = functools.lru_cache(1)(lambda checksum: decode_config(self.read_file(checksum)))

    def find_last_number(self) -> int:
        """Return 0 if there is no snapshot."""
        number = _find_last_number(self._has_snapshot)
        if any(self._has_snapshot(number + 2 + gap) for gap in range(MAX_GAP_COUNT)):
            raise InvalidInputError(f"backup {self.location} lacks {_get_snapshot_keys(number + 1)[0]}")
        return number

    def _has_snapshot(self, number: int) -> bool:
        return any(map(self._store.has_object, _get_snapshot_keys(number)))

    def read_snapshot(self, number: int) -> Snapshot:
        key, copy_key = _get_snapshot_keys(number)
        try:
            return self._read_snapshot_object(key)
        except (InvalidInputError, UnavailableError):
            with contextlib.suppress(InvalidInputError):
                return self._read_snapshot_object(copy_key)
            raise

    def find_damaged_snapshot_copies(self, number: int) -> Iterator[str]:
        for key in _get_snapshot_keys(number):
            try:
                self._read_snapshot_object(key)
            except InvalidInputError as error:
                yield str(error)

    def _read_snapshot_object(self, key: str) -> Snapshot:
        try:
            with self._store.open_object(key) as file:
                data = file.read()
        except MissingObjectError:
            raise InvalidInputError(f"backup {self.location} lacks {key}") from None
        body = data[len(SNAPSHOT_MAGIC) + CHECKSUM_BYTES :]
        if not data.startswith(SNAPSHOT_MAGIC + xxh3_64_digest(body)):
            raise InvalidInputError(f"{key} of backup {self.location} is damaged, or stems from a later release")
        return msgspec.msgpack.decode(zstandard.decompress(body), type=Snapshot)

    def find_complete_snapshot(self, last_number: int) -> tuple[int, ClusterState] | None:
        """Return the newest one up to `last_number` that ended a run."""
        for number in range(last_number, 0, -1):
            if (state := self.read_snapshot(number).state) is not None:
                return number, state
        return None

    def write_snapshot(self, number: int, snapshot: Snapshot) -> None:
        body = zstandard.compress(msgspec.msgpack.encode(snapshot))
        data = SNAPSHOT_MAGIC + xxh3_64_digest(body) + body
        for key in _get_snapshot_keys(number):
            self._store.write_object(key, io.BytesIO(data))
            with self._store.open_object(key) as file:
                if file.read() != data:
                    raise UnavailableError(f"{key} of backup {self.location} differs; run only one backup at a time")

    def complete_snapshot(self, number: int) -> None:
        """Write the second copy, if a run was interrupted before it."""
        key, copy_key = _get_snapshot_keys(number)
        if not self._store.has_object(copy_key):
            with self._store.open_object(key) as file:
                self.objects.write_bytes(copy_key, file.read())

    def read_registries(self) -> Iterator[tuple[str, bytes]]:
        """Yield each one's key and content, the newest first. The content is empty if the object is missing."""
        for key in map(_get_registry_key, range(self._find_last_registry_number(), 0, -1)):
            data = b""
            with contextlib.suppress(MissingObjectError), self._store.open_object(key) as file:
                data = file.read()
            yield key, data

    def append_registry(self, data: bytes) -> None:
        while next(self.read_registries(), ("", b""))[1] != data:
            self._store.write_object(_get_registry_key(self._find_last_registry_number() + 1), io.BytesIO(data))

    def _find_last_registry_number(self) -> int:
        return _find_last_number(lambda number: self._store.has_object(_get_registry_key(number)))

    def require_relative_names(self, names: Iterable[str]) -> None:
        for name in names:
            if PurePosixPath(name).is_absolute() or ".." in PurePosixPath(name).parts:
                raise InvalidInputError(f"backup {self.location} has the file {name!r}, which is outside its directory")

    def write_file(self, data: bytes) -> int:
        for key in _get_file_keys(checksum := xxh3_64_intdigest(data)):
            self.objects.write_bytes(key, data)
        return checksum

    def complete_file(self, checksum: int) -> None:
        """Add the copy that is missing, if the other is intact."""
        with contextlib.suppress(CorruptSegmentError):
            self.write_file(self.read_file(checksum))

    def has_file(self, checksum: int) -> bool:
        return all(map(self.objects.has_object, _get_file_keys(checksum)))

    def read_file(self, checksum: int) -> bytes:
        key, copy_key = _get_file_keys(checksum)
        try:
            return self.objects.read_bytes(key, checksum)
        except UnavailableError:
            with contextlib.suppress(CorruptSegmentError):
                return self.objects.read_bytes(copy_key, checksum)
            raise

    def find_damaged_file_copies(self, checksum: int, has_copy: bool) -> Iterator[str]:
        for key in _get_file_keys(checksum)[: 1 + has_copy]:
            try:
                self.objects.verify_object(key, checksum)
            except CorruptSegmentError as error:
                yield str(error)


def decode_config(content: bytes) -> ClusterConfig:
    try:
        return msgspec.toml.decode(content.decode("utf-8-sig"), type=ClusterConfig)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{CONFIG_FILE_NAME} is invalid: {error}") from error


def _find_last_number(has_number: Callable[[int], bool]) -> int:
    """Return a number that exists and whose successor does not, or 0."""
    number, step, is_growing = 0, 1, True
    while True:
        if has_number(number + step):
            number, step = number + step, 2 * step if is_growing else step
        elif step > 1:
            step, is_growing = step // 2, False
        else:
            return number


def _get_snapshot_keys(number: int) -> tuple[str, str]:
    return f"snapshots/{number:08d}", f"snapshot-copies/{number:08d}"


def _get_registry_key(number: int) -> str:
    return f"registries/{number:08d}"


def _get_file_keys(checksum: int) -> tuple[str, str]:
    return f"files/{checksum:016x}", f"file-copies/{checksum:016x}"
