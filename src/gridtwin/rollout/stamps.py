"""Orders the model changes of two centres. `model apply` gives a model a new stamp, and a copy keeps that.

The time of an activation would not do: a slow copy, or a move between shards, would outrank a later change.
"""

import msgspec

from gridtwin.errors import UnavailableError
from gridtwin.log.head.manifest import Activation
from gridtwin.protocol.centres import ModelReply
from gridtwin.runtime.context import NodeContext

STAMP_KEY = "centres/model-stamp"


class StampRecord(msgspec.Struct, frozen=True):
    stamp_us: int
    base_version: int
    """The `first_version` of the activation that had `stamp_us`. Later ones keep it, unless they are `pending`."""
    pending: dict[str, int] = {}
    """By model hash, the stamps of the changes that may directly follow that activation."""


def compute_stamp_us(record: StampRecord | None, activations: list[Activation]) -> int:
    """Without a record, the best guess is the time of the last change."""
    if record is None:
        return activations[-1].first_as_of_us if len(activations) > 1 else 0
    successor = next((item for item in activations if item.first_version > record.base_version), None)
    return record.stamp_us if successor is None else record.pending.get(successor.model_hash, record.stamp_us)


async def read_stamp(context: NodeContext) -> ModelReply:
    """Return the active model's. The first call stores the record."""
    while True:
        revision, record, active = await _read_record(context)
        if revision or await _write_record(context, revision, record):
            return ModelReply(active.model_hash, record.stamp_us)


async def announce_change(context: NodeContext, model_hash: str, stamp_us: int, is_copy: bool = False) -> None:
    """Call this before `model_hash` is activated. A change that is no copy outranks the active model."""
    if context.security.credentials.registry.partner is None and await context.metadata.get(STAMP_KEY) is None:
        return
    while True:
        revision, record, _ = await _read_record(context)
        pending = {**record.pending, model_hash: stamp_us if is_copy else max(stamp_us, record.stamp_us + 1)}
        if await _write_record(context, revision, msgspec.structs.replace(record, pending=pending)):
            return


async def adopt_stamp(context: NodeContext, model_hash: str, stamp_us: int) -> None:
    """Record that the model `model_hash`, if it is still active, equals the partner's model with `stamp_us`."""
    revision, record, active = await _read_record(context)
    if active.model_hash == model_hash and stamp_us > record.stamp_us:
        await _write_record(context, revision, msgspec.structs.replace(record, stamp_us=stamp_us))


async def _read_record(context: NodeContext) -> tuple[int, StampRecord, Activation]:
    """Return the record for the active model. The head is read second, so it is not older than the record."""
    entry = await context.metadata.get(STAMP_KEY)
    if (head := await context.models.read_current_head()) is None or head.activation is None:
        raise UnavailableError("no version has named a stored model yet")
    stored = None if entry is None else msgspec.json.decode(entry.value, type=StampRecord)
    if stored is None or stored.base_version != head.activation.first_version:
        stamp_us = compute_stamp_us(stored, await context.models.list_activations(head))
        stored = StampRecord(stamp_us, head.activation.first_version)
    return entry.revision if entry else 0, stored, head.activation


async def _write_record(context: NodeContext, revision: int, record: StampRecord) -> bool:
    return await context.metadata.compare_and_swap(STAMP_KEY, revision, msgspec.json.encode(record)) is not None
