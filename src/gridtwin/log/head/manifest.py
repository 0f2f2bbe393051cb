"""The stored records of a version: the head, manifests and result parts."""

from typing import TypeVar

import msgspec

from gridtwin.errors import InvalidInputError
from gridtwin.log.blobs import BlobRef

FORMAT_VERSION = 1
HEAD_KEY = "versions/head"

Record = TypeVar("Record", bound=msgspec.Struct)


class PartRef(msgspec.Struct, frozen=True, array_like=True):
    areas: tuple[int, ...]
    blob: BlobRef
    keyframe_blob: BlobRef
    cuts: tuple[bytes, ...]
    """The distinct cuts. They are in the manifest so that a new generation gets them even if `blob` is unreachable."""
    cut_indices: tuple[int, ...]
    cut_shards: tuple[int, ...] = ()
    """For each of `cuts`. See `VersionCuts`."""

    def get_area_cuts(self) -> dict[int, bytes]:
        return {area: self.cuts[index] for area, index in zip(self.areas, self.cut_indices, strict=True)}


class PartArea(msgspec.Struct, array_like=True):
    delta: bytes
    has_frame: bool
    silent_gateways: tuple[int, ...] = ()
    """The rows, within the area, of the gateways that had not reported for over MAX_READING_AGE_US."""
    is_silent: bool = False
    """The area has a frame, but most of its gateways are silent or none of its voltages is known."""
    checkpoint: bytes | PartRef = b""
    """See `estimation.checkpoints`. While the worker could not read the previous one, the part that has it."""
    crew_reports: bytes = b""
    """See `telemetry.crew_reports.stored`. If `checkpoint` is a part, that has these too."""


class Part(msgspec.Struct):
    """One worker's result for one attempt; `areas` and `keyframes` follow the order of `PartRef.areas`."""

    areas: list[PartArea]
    keyframes: list[bytes]
    """Empty unless this part is its own `PartRef.keyframe_blob`."""


class Ancestor(msgspec.Struct, frozen=True, array_like=True):
    version: int
    committed_at_us: int
    blob: BlobRef


class Activation(msgspec.Struct, frozen=True, array_like=True):
    """Says from which version on a model is in force. A cluster's first activation also covers all earlier ones."""

    model_hash: str
    first_version: int
    first_as_of_us: int
    record: BlobRef
    """A `versions.models.records.ModelRecord`."""


class Manifest(msgspec.Struct, frozen=True):
    version: int
    as_of_us: int
    committed_at_us: int
    """The cluster time at which the commit was issued; it increases with `version`, as `as_of_us` does,
    except at a `ClockCorrection`."""
    model_hash: str
    parts: tuple[PartRef, ...]
    ancestors: tuple[Ancestor, ...]
    """Newest first: version - 1, then that number with its lowest set bits cleared one at a time. Any earlier
    manifest is therefore at most log2(version) reads away, with no other index."""
    activation: Activation | None = None
    """None until the cluster's first model has been stored in the log."""
    history_id: str = "0"
    """Random at version 1, and inherited. It tells a cluster from its successor after an erasure; "0" if that version
    was published by 0.2.0 or earlier."""
    skipped_ranges: tuple[tuple[int, int], ...] = ()
    """The first and last of the earlier numbers that each restore or cold start has skipped, oldest first."""

    def is_skipped(self, version: int) -> bool:
        return any(first <= version <= last for first, last in self.skipped_ranges)


class Head(msgspec.Struct, frozen=True, omit_defaults=True):
    """The value at HEAD_KEY. The newest manifest lives here; it is in the log before its successor commits."""

    term: int
    manifest: Manifest | None
    is_successor_lost: bool = False
    """After a restore or a cold start. Clients may have seen one more version, whose number is never reused."""
    skipped_version: int = 0
    """`manifest` is from a backup or the log. Clients may have seen any number up to this one."""

    def get_newest_version(self) -> int:
        """Return the highest version that clients may have seen."""
        return max(self.manifest.version + self.is_successor_lost, self.skipped_version) if self.manifest else 0


def create_ancestors(parent: Manifest, parent_blob: BlobRef) -> tuple[Ancestor, ...]:
    """Return the ancestors of the version that follows `parent`."""
    inherited = (
        ancestor
        for ancestor in parent.ancestors
        if parent.version - ancestor.version < ancestor.version & -ancestor.version
    )
    return (Ancestor(parent.version, parent.committed_at_us, parent_blob), *inherited)


def encode_record(record: msgspec.Struct) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(record)


def decode_record(data: bytes, record_type: type[Record]) -> Record:
    if data[0] != FORMAT_VERSION:
        raise InvalidInputError(f"{record_type.__name__} has format_version={data[0]}; expected {FORMAT_VERSION}")
    return msgspec.msgpack.decode(memoryview(data)[1:], type=record_type)
