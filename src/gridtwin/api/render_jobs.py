"""The messages between an API node and its render processes, which do the work that would stall subscribers."""

import msgspec

from gridtwin.model.storage import ModelLocation
from gridtwin.protocol.alarms import Condition
from gridtwin.protocol.operator import ExportFormat


class EncodedVersion(msgspec.Struct, frozen=True):
    """Some areas of one version, in ascending order, as `versions.codec` encoded them."""

    model: ModelLocation
    version: int
    as_of_us: int
    areas: tuple[int, ...]
    keyframes: tuple[bytes, ...]
    deltas: tuple[bytes, ...]


class RenderState(msgspec.Struct, frozen=True, tag=True):
    source: EncodedVersion
    format: ExportFormat


class RenderViolations(msgspec.Struct, frozen=True, tag=True):
    source: EncodedVersion
    limit: int


class RenderRejections(msgspec.Struct, frozen=True, tag=True):
    source: EncodedVersion
    limit: int


class RenderModel(msgspec.Struct, frozen=True, tag=True):
    """The output is gzip-compressed JSON."""

    model: ModelLocation


class EvaluateAlarms(msgspec.Struct, frozen=True, tag=True):
    """The output is the changed conditions in MessagePack, or nil if the process lacks the earlier samples."""

    source: EncodedVersion
    areas: tuple[tuple[bool, tuple[int, ...]], ...]
    """Whether each area had a frame, and its silent gateways."""
    active: tuple[Condition, ...] | None = None
    """The listed alarms, for the first evaluation and after a change of the model."""
    is_first: bool = False
    """Discard the earlier samples."""
    is_replay: bool = False
    """The list already reflects this version, so it only advances the timers."""


RenderJob = RenderState | RenderViolations | RenderRejections | RenderModel | EvaluateAlarms
