"""Validated reading and crash-safe writing of small files."""

import os
import tempfile
import tomllib
from pathlib import Path
from typing import TypeVar

import msgspec
from xxhash import xxh3_64_hexdigest

from gridtwin.errors import InvalidInputError

MAX_TOML_BYTES = 32 * 1024 * 1024
RESTORE_TOKEN_NAME = "restore.token"
"""Marks a directory that has only an unfinished restore's files, which its repetition may delete."""

Document = TypeVar("Document")


def read_toml(
    path: Path, document_type: type[Document], *, format_version: int = 1, max_bytes: int = MAX_TOML_BYTES
) -> Document:
    """Decode `path` into `document_type`, or raise InvalidInputError that names the file and the field."""
    try:
        with path.open("rb") as file:
            data = file.read(max_bytes + 1)
        if len(data) > max_bytes:
            raise InvalidInputError(f"{path} is larger than the limit of {max_bytes} bytes")
        table = tomllib.loads(data.decode("utf-8-sig"))
        if (found_version := table.get("format_version", format_version)) != format_version:
            raise InvalidInputError(f"{path}: format_version={found_version!r}; expected {format_version}")
        return msgspec.convert(table, document_type)
    except OSError as error:
        raise InvalidInputError(f"{path} is unreadable: {error.strerror}") from error
    except RecursionError as error:
        raise InvalidInputError(f"{path} is nested too deeply") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def get_temporary_directory() -> Path:
    """Return a directory that only this user can write, shared by all of the user's gridtwin processes."""
    directory = Path(tempfile.gettempdir()) / f"gridtwin-{os.getuid()}"
    directory.mkdir(mode=0o700, exist_ok=True)
    status = directory.lstat()
    if status.st_uid != os.getuid() or status.st_mode & 0o022:
        raise InvalidInputError(f"{directory} is writable by another user; remove it or set TMPDIR")
    return directory


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and deletion of the entries of `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_checked_json(path: Path, document: object) -> None:
    """Replace `path` durably with a line that holds a checksum, and then `document` as JSON."""
    body = msgspec.json.encode(document)
    write_file_atomically(path, xxh3_64_hexdigest(body).encode(), b"\n", body)


def read_checked_json(path: Path, document_type: type[Document]) -> Document:
    """Raise msgspec.DecodeError if the file is damaged. Release 0.2.0 wrote some files as one line of JSON alone."""
    *checksum, body = path.read_bytes().split(b"\n", 1)
    if checksum and checksum[0] != xxh3_64_hexdigest(body).encode():
        raise msgspec.DecodeError(f"{path} fails its checksum")
    try:
        return msgspec.json.decode(body, type=document_type)
    except UnicodeDecodeError as error:
        raise msgspec.DecodeError(f"{path} is not UTF-8") from error


def write_file_atomically(path: Path, *chunks: bytes | memoryview, mode: int = 0o600) -> None:
    """Replace `path` durably; after a crash it holds either its previous content or all of `chunks`."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    try:
        with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
            file.writelines(chunks)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)
