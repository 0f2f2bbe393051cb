"""The archive of old segments: a directory or an S3 bucket, read through a small local cache.

An object's key includes its checksum, so objects are immutable and replicas with identical files share one object.
"""

import os
import shutil
import threading
import uuid
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol
from urllib.parse import urlsplit

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.entries import get_stream_kind
from gridtwin.log.segment import CorruptSegmentError, Segment, compute_file_checksum
from gridtwin.runtime.files import sync_directory

CACHE_BYTES = 512 * 2**20
RETRY_DELAY_S = 1.0


class ObjectStore(Protocol):
    """Blocking. A missing object raises CorruptSegmentError; any other failure raises UnavailableError."""

    def has_object(self, key: str) -> bool: ...

    def upload_file(self, path: Path, key: str) -> None: ...

    def download_file(self, key: str, path: Path) -> None: ...


class DirectoryObjectStore:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def has_object(self, key: str) -> bool:
        with self._translate_errors():
            return (self._directory / key).exists()

    def upload_file(self, path: Path, key: str) -> None:
        target_path = self._directory / key
        temporary_path = target_path.with_name(f".{uuid.uuid4().hex}.tmp")
        with self._translate_errors():
            target_path.parent.mkdir(parents=True, exist_ok=True)
            try:
                with path.open("rb") as source, temporary_path.open("wb") as target:
                    shutil.copyfileobj(source, target, 2**20)
                    target.flush()
                    os.fsync(target.fileno())
                temporary_path.replace(target_path)
            finally:
                temporary_path.unlink(missing_ok=True)
            for directory in target_path.parents[: key.count("/") + 1]:
                sync_directory(directory)

    def download_file(self, key: str, path: Path) -> None:
        if not self.has_object(key):
            raise CorruptSegmentError(f"archive {self._directory} has no object {key}")
        with self._translate_errors():
            shutil.copyfile(self._directory / key, path)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise UnavailableError(f"archive {self._directory} failed: {error}", RETRY_DELAY_S) from error


class S3ObjectStore:
    """Credentials come only from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN."""

    def __init__(self, url: str, endpoint_url: str | None) -> None:
        try:
            import boto3
            from botocore.config import Config
        except ImportError as error:
            raise InvalidInputError(f"log.archive={url!r} needs boto3; install gridtwin[s3]") from error

        parts = urlsplit(url)
        if not parts.netloc:
            raise InvalidInputError(f"log.archive={url!r} names no bucket; expected s3://BUCKET/PREFIX")
        if not (os.environ.get("AWS_ACCESS_KEY_ID") and os.environ.get("AWS_SECRET_ACCESS_KEY")):
            raise InvalidInputError(f"log.archive={url!r} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        self._url = url
        self._bucket = parts.netloc
        self._prefix = f"{parts.path.strip('/')}/".lstrip("/")
        self._client = boto3.session.Session().client(
            "s3",
            endpoint_url=endpoint_url,
            aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
            aws_session_token=os.environ.get("AWS_SESSION_TOKEN"),
            config=Config(
                connect_timeout=5,
                read_timeout=30,
                retries={"total_max_attempts": 2},
                # Archived files are verified by their own checksum, and not every S3 server accepts trailers.
                request_checksum_calculation="when_required",
            ),
        )

    def has_object(self, key: str) -> bool:
        try:
            with self._translate_errors(key):
                self._client.head_object(Bucket=self._bucket, Key=self._prefix + key)
        except CorruptSegmentError:
            return False
        return True

    def upload_file(self, path: Path, key: str) -> None:
        with self._translate_errors(key), path.open("rb") as file:
            self._client.put_object(Bucket=self._bucket, Key=self._prefix + key, Body=file)

    def download_file(self, key: str, path: Path) -> None:
        with self._translate_errors(key), path.open("wb") as file:
            shutil.copyfileobj(
                self._client.get_object(Bucket=self._bucket, Key=self._prefix + key)["Body"], file, 2**20
            )

    @contextmanager
    def _translate_errors(self, key: str) -> Iterator[None]:
        from botocore.exceptions import BotoCoreError, ClientError

        try:
            yield
        except (BotoCoreError, ClientError, OSError) as error:
            if isinstance(error, ClientError) and error.response["Error"].get("Code") in ("404", "NoSuchKey"):
                raise CorruptSegmentError(f"archive {self._url} has no object {key}") from error
            raise UnavailableError(f"archive {self._url} failed: {error}", RETRY_DELAY_S) from error


def open_object_store(location: str, endpoint_url: str | None) -> ObjectStore:
    if location.startswith("s3://"):
        return S3ObjectStore(location, endpoint_url)
    if not Path(location).is_absolute():
        raise InvalidInputError(f"log.archive={location!r} is neither an absolute path nor s3://BUCKET/PREFIX")
    return DirectoryObjectStore(Path(location))


class Archive:
    """The archived segments of one shard. Blocking and thread-safe."""

    def __init__(self, objects: ObjectStore, shard: int, cache_directory: Path) -> None:
        self._objects = objects
        self._shard = shard
        self._cache_directory = cache_directory
        self._cached_bytes: OrderedDict[Path, int] = OrderedDict()
        self._lock = threading.Lock()
        shutil.rmtree(cache_directory, ignore_errors=True)
        cache_directory.mkdir(parents=True)

    def has_segment(self, segment: Segment) -> bool:
        return self._objects.has_object(self._get_key(segment))

    def store_segment(self, segment: Segment, path: Path) -> None:
        """Return once the archive has been read back and found to hold the file at `path`."""
        try:
            self._download_segment(segment).unlink()
        except CorruptSegmentError:
            self._objects.upload_file(path, self._get_key(segment))
            self._download_segment(segment).unlink()

    def fetch_segment(self, segment: Segment) -> Path:
        """Return a verified local copy, which stays until newer downloads have filled the cache."""
        path = self._cache_directory / Path(self._get_key(segment)).name
        with self._lock:
            if path in self._cached_bytes:
                self._cached_bytes.move_to_end(path)
                return path
        self._download_segment(segment).replace(path)
        with self._lock:
            self._cached_bytes[path] = segment.file_bytes
            while len(self._cached_bytes) > 1 and sum(self._cached_bytes.values()) > CACHE_BYTES:
                self._cached_bytes.popitem(last=False)[0].unlink(missing_ok=True)
        return path

    def _download_segment(self, segment: Segment) -> Path:
        path = self._cache_directory / f"{uuid.uuid4().hex}.tmp"
        try:
            self._objects.download_file(self._get_key(segment), path)
            if compute_file_checksum(path) != segment.file_checksum:
                raise CorruptSegmentError(f"archived object {self._get_key(segment)} fails its checksum")
        except BaseException:
            path.unlink(missing_ok=True)
            raise
        return path

    def _get_key(self, segment: Segment) -> str:
        kind_name = get_stream_kind(segment.stream_id).name.lower()
        return f"shard-{self._shard}/{kind_name}/{segment}-{segment.file_checksum:016x}{segment.suffix}"
