"""Orders the model changes of two centres. `model apply` gives a model a new stamp, and a copy keeps that.

The time of an activation would not do: a slow copy, or a move between shards, would outrank a later change. The stamp
is in the model's record in the log, so it outlasts the metadata store and is in every backup.
"""

from collections.abc import Callable

import msgspec

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.head.manifest import Activation
from gridtwin.protocol.centres import ModelReply
from gridtwin.runtime.context import NodeContext

STAMP_KEY = "centres/model-stamp"
PARTNER_STATE_PREFIX = "centres/partner-state/"


class StampRecord(msgspec.Struct, frozen=True):
    """A stamp that no model's record has: that of the partner's equal model, or one of release 0.5.0."""

    stamp_us: int
    base_version: int
    """The `first_version` of the activation that had `stamp_us`. Later ones keep it, unless they are `pending`."""
    pending: dict[str, int] = {}
    """By model hash, the stamps that release 0.5.0 gave to the changes that may directly follow that activation."""


class PartnerState(msgspec.Struct, frozen=True):
    """What the API nodes have learned from the partner."""

    stamp_us: int = 0
    failed_stamp_us: int = 0
    """Of the last model whose copy has failed."""
    copied_until_us: int = 0
    """As in OverrideCopier."""


def compute_stamp_us(record: StampRecord | None, activations: list[Activation]) -> int:
    """Without a record, the result outranks only a centre that has had fewer changes, and no real stamp."""
    if record is None:
        return len(activations) - 1
    successor = next((item for item in activations if item.first_version > record.base_version), None)
    return record.stamp_us if successor is None else record.pending.get(successor.model_hash, record.stamp_us)


def choose_stamp_us(own_us: int, partner: PartnerState, now_us: int) -> int:
    """Return the stamp of a `model apply`. At a centre that is behind, it stays below the partner's."""
    if partner.stamp_us <= own_us:
        # After a clock that was ahead, two centres would otherwise give different models one stamp.
        return now_us if now_us > own_us else own_us + 1 + now_us % 1_000_000
    if partner.failed_stamp_us != partner.stamp_us:
        raise InvalidInputError(
            "this centre is still copying the partner's newer model, so nothing was changed; "
            "repeat the command once `gridtwin centre status` no longer says so"
        )
    return min(own_us + 1, partner.stamp_us - 1)


async def read_stamp(context: NodeContext) -> ModelReply:
    """Return the active model's. In a pair, the first call stores the record."""
    while True:
        revision, record, active = await _read_record(context)
        is_single = context.security.credentials.registry.partner is None
        if revision or is_single or await _write_record(context, revision, record):
            return ModelReply(active.model_hash, record.stamp_us)


async def adopt_stamp(context: NodeContext, model_hash: str, stamp_us: int) -> None:
    """Record that the model `model_hash`, if it is still active, equals the partner's model with `stamp_us`."""
    revision, record, active = await _read_record(context)
    if active.model_hash == model_hash and stamp_us > record.stamp_us:
        await _write_record(context, revision, msgspec.structs.replace(record, stamp_us=stamp_us))


async def read_partner_state(context: NodeContext) -> PartnerState:
    return await update_partner_state(context, lambda state: state)


async def update_partner_state(context: NodeContext, change: Callable[[PartnerState], PartnerState]) -> PartnerState:
    if (partner := context.security.credentials.registry.partner) is None:
        return PartnerState()
    key = f"{PARTNER_STATE_PREFIX}{partner.authority.serial_number:x}"
    while True:
        entry = await context.metadata.get(key)
        stored = PartnerState() if entry is None else msgspec.json.decode(entry.value, type=PartnerState)
        if (state := change(stored)) == stored:
            return state
        if await context.metadata.compare_and_swap(key, entry.revision if entry else 0, msgspec.json.encode(state)):
            return state


async def _read_record(context: NodeContext) -> tuple[int, StampRecord, Activation]:
    """Return the record for the active model. The head is read second, so it is not older than the record."""
    entry = await context.metadata.get(STAMP_KEY)
    if (head := await context.models.read_current_head()) is None or head.activation is None:
        raise UnavailableError("no version has named a stored model yet")
    stored = None if entry is None else msgspec.json.decode(entry.value, type=StampRecord)
    stamp_us = compute_stamp_us(stored, await context.models.list_activations(head))
    record = StampRecord(max(stamp_us, await context.models.store.read_stamp_us(head)), head.activation.first_version)
    return entry.revision if entry else 0, record, head.activation


async def _write_record(context: NodeContext, revision: int, record: StampRecord) -> bool:
    return await context.metadata.compare_and_swap(STAMP_KEY, revision, msgspec.json.encode(record)) is not None
