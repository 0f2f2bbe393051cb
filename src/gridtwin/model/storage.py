"""The system directory: `system.json` describes the arrays that `<content hash>.bin` holds, 64-byte aligned.

The content hash is a SHA-256 prefix over the description and the array file. A save writes the array file first and
then replaces `system.json` atomically, so a reader sees the old system or the new one. An optional column without
values, or an optional table that is empty, is not stored, so that adding one to the format changes no content hash.
"""

import hashlib
import math
import mmap
import os
import re
from collections.abc import Iterable, Iterator, Sized
from dataclasses import MISSING, fields, is_dataclass
from pathlib import Path
from types import UnionType
from typing import Annotated, Any, cast, get_args, get_type_hints

import msgspec
import numpy as np
from numpy.typing import NDArray

from gridtwin.errors import InvalidInputError
from gridtwin.model.files import read_file, write_file
from gridtwin.model.grid import is_undeclared
from gridtwin.model.system import System

FORMAT_VERSION = 1
MANIFEST_NAME = "system.json"
_ALIGNMENT = 64
_HASH_LENGTH = 32


class _ArrayLayout(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    offset: int


class _Layout(msgspec.Struct, omit_defaults=True):
    base_mva: float
    arrays: dict[str, _ArrayLayout]
    importer_revision: int = 0


class _Header(msgspec.Struct):
    format_version: int


class _Manifest(_Header):
    content_hash: Annotated[str, msgspec.Meta(pattern=rf"^[0-9a-f]{{{_HASH_LENGTH}}}\Z")]
    layout: _Layout


class ModelLocation(msgspec.Struct, frozen=True):
    """Names a model to a child process."""

    model_hash: str
    path: str

    def read_files(self) -> tuple[bytes, bytes]:
        """Return the verified content of `system.json` and of the array file."""
        files = read_file(Path(self.path) / MANIFEST_NAME), read_file(Path(self.path) / f"{self.model_hash}.bin")
        self.load_system()
        return files

    def load_system(self) -> System:
        system = load_system(self.path)
        if system.content_hash != self.model_hash:
            raise InvalidInputError(f"{self.path} has model_hash={system.content_hash}; expected {self.model_hash}")
        return system


def read_content_hash(path: Path) -> str:
    """Return the hash that the system directory `path` declares, without reading its arrays."""
    try:
        return msgspec.json.decode(read_file(path / MANIFEST_NAME), type=_Manifest).content_hash
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"{path / MANIFEST_NAME} does not describe a valid system: {error}") from error


def compute_content_hash(system: System) -> str:
    return _hash_content(*_serialize_system(system))


def encode_system(system: System) -> tuple[bytes, list[bytes | memoryview]]:
    """Return the content of `system.json`, and the pieces of the array file."""
    layout, chunks = _serialize_system(system)
    manifest = msgspec.json.encode(_Manifest(FORMAT_VERSION, _hash_content(layout, chunks), layout))
    return msgspec.json.format(manifest) + b"\n", chunks


def save_system(system: System, path: str | os.PathLike[str]) -> None:
    """Write `system` to the directory `path`, replacing a system that is already there."""
    directory = Path(path)
    description, chunks = encode_system(system)
    array_path = directory / f"{msgspec.json.decode(description, type=_Manifest).content_hash}.bin"
    write_file(array_path, chunks)
    write_file(directory / MANIFEST_NAME, [description])
    for other in directory.iterdir():
        if other != array_path and re.fullmatch(rf"[0-9a-f]{{{_HASH_LENGTH}}}\.bin", other.name):
            other.unlink(missing_ok=True)


def load_system(path: str | os.PathLike[str]) -> System:
    """Verify and memory-map the system in the directory `path`."""
    manifest_path = Path(path) / MANIFEST_NAME
    content = read_file(manifest_path)
    try:
        version = msgspec.json.decode(content, type=_Header).format_version
        if version != FORMAT_VERSION:
            raise InvalidInputError(f"{manifest_path}: format_version={version}; expected {FORMAT_VERSION}")
        manifest = msgspec.json.decode(content, type=_Manifest)
        with (Path(path) / f"{manifest.content_hash}.bin").open("rb") as file:
            # Reading instead of hashing the mapping keeps unused pages out of the process's resident set.
            actual_hash = _hash_content(manifest.layout, iter(lambda: file.read(1 << 20), b""))
            if actual_hash != manifest.content_hash:
                raise InvalidInputError(f"{file.name} is corrupt: hash={actual_hash}; expected {manifest.content_hash}")
            # Copy-on-write arrays are writable, so Numba uses the same compiled kernels as for in-memory arrays.
            buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
        values: dict[str, Any] = {"content_hash": manifest.content_hash, "grid.base_mva": manifest.layout.base_mva}
        values["grid.importer_revision"] = manifest.layout.importer_revision
        for name, array in manifest.layout.arrays.items():
            values[name] = np.frombuffer(buffer, array.dtype, math.prod(array.shape), array.offset).reshape(array.shape)
        for name in ("sensors.scan_period_s", "sensors.deadband"):  # As arrays, 27 MB of NaN in every process.
            values.setdefault(name, np.broadcast_to(np.nan, len(values["sensors.id"])))
        system: System = _construct_dataclass(System, values, "")
    except (OSError, ValueError, KeyError, TypeError, RecursionError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{manifest_path} does not describe a valid system: {error}") from error
    return system


def _iterate_arrays(value: Any, prefix: str) -> Iterator[tuple[str, NDArray[Any]]]:
    for field in fields(value):
        member = getattr(value, field.name)
        if is_dataclass(member):
            if field.default_factory is not MISSING and len(cast(Sized, member)) == 0:
                continue
            yield from _iterate_arrays(member, f"{prefix}{field.name}.")
        elif isinstance(member, np.ndarray) and (field.default_factory is MISSING or not is_undeclared(member)):
            yield prefix + field.name, member


def _construct_dataclass(cls: Any, values: dict[str, Any], prefix: str) -> Any:
    hints = {name: get_args(h)[0] if isinstance(h, UnionType) else h for name, h in get_type_hints(cls).items()}
    return cls(
        **{
            name: _construct_dataclass(hint, values, f"{prefix}{name}.")
            if is_dataclass(hint)
            else values[prefix + name]
            for name, hint in hints.items()
            if any(f"{key}.".startswith(f"{prefix}{name}.") for key in values)
        }
    )


def _serialize_system(system: System) -> tuple[_Layout, list[bytes | memoryview]]:
    layout = _Layout(float(system.grid.base_mva), {}, system.grid.importer_revision)
    chunks: list[bytes | memoryview] = []
    offset = 0
    for name, array in _iterate_arrays(system, ""):
        layout.arrays[name] = _ArrayLayout(array.dtype.str, array.shape, offset)
        padding = bytes(-array.nbytes % _ALIGNMENT)
        chunks += [array.ravel().view(np.uint8).data, padding]
        offset += array.nbytes + len(padding)
    return layout, chunks


def _hash_content(layout: _Layout, chunks: Iterable[bytes | memoryview]) -> str:
    digest = hashlib.sha256(msgspec.json.encode(layout))
    for chunk in chunks:
        digest.update(chunk)
    return digest.hexdigest()[:_HASH_LENGTH]
