"""How the registry of credentials travels: through the metadata store, and between the nodes."""

import asyncio
import contextlib
from collections.abc import Iterable

import msgspec
import structlog

from gridtwin.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.credential_verifier import CredentialVerifier
from gridtwin.runtime.metadata_store import MetadataStore, Versioned
from gridtwin.runtime.partner import Partner
from gridtwin.runtime.registry import SignedRegistry
from gridtwin.runtime.rpc import RpcPool

REGISTRY_KEY = "credentials/registry"
ORDER_KEY = "credentials/registry-order"
"""Nodes poll this small value, and read the registry only if it differs from theirs."""
PARTNER_REGISTRY_PREFIX = "credentials/partner-registry/"
REQUEST_TIMEOUT_S = 1.0
MAX_SOURCE_COUNT = 8
"""Of each role."""

logger = structlog.get_logger()


class GetRegistry(msgspec.Struct):
    """Answered with a RegistryReply."""

    known_order: tuple[int, int]
    known_partner_order: tuple[int, int] = (0, 0)


class RegistryReply(msgspec.Struct):
    data: bytes | None
    """None unless it is newer than `known_order`."""
    is_informed: bool
    partner_data: bytes | None = None


class OfferRegistry(msgspec.Struct):
    """Answered once the node applies this registry or a newer one, and has it on its disk."""

    data: bytes


def select_sources(config: ClusterConfig, shard: int = 0) -> list[NodeConfig]:
    log_nodes = sorted(config.get_nodes("log"), key=lambda node: node.shard != shard)
    return [*config.get_nodes("api")[:MAX_SOURCE_COUNT], *log_nodes[:MAX_SOURCE_COUNT]]


def _offer_registry(verifier: CredentialVerifier, data: bytes | None, source: str, is_partner: bool = False) -> None:
    try:
        if data is not None:
            (verifier.offer_partner_registry if is_partner else verifier.offer_registry)(data)
    except InvalidInputError as error:
        logger.warning("registry_refused", source=source, error=str(error))


async def ask_nodes(verifier: CredentialVerifier, peers: RpcPool, nodes: Iterable[NodeConfig]) -> int:
    """Apply the newest registry of `nodes`, and return how many of them have answered and are informed."""

    async def ask_node(node: NodeConfig) -> bool:
        with contextlib.suppress(UnavailableError, PermissionDeniedError):  # Release 0.5.0 answers only some roles.
            request = GetRegistry(verifier.registry.order, verifier.partner_order)
            reply = await peers.get(node.rpc_address).call(request, RegistryReply, REQUEST_TIMEOUT_S)
            _offer_registry(verifier, reply.data, node.name)
            _offer_registry(verifier, reply.partner_data, node.name, is_partner=True)
            return reply.is_informed
        return False

    return sum(await asyncio.gather(*map(ask_node, nodes)))


async def read_store(verifier: CredentialVerifier, store: MetadataStore) -> tuple[int, bytes | None]:
    """Apply the stored registry if it is newer, and return its revision and bytes."""
    entry = await store.get(REGISTRY_KEY)
    _offer_registry(verifier, entry and entry.value, "the metadata store")
    await _read_partner_registry(verifier, store)
    return (0, None) if entry is None else (entry.revision, entry.value)


def _get_partner_key(partner: Partner) -> str:
    return f"{PARTNER_REGISTRY_PREFIX}{partner.authority.serial_number:x}"


async def _read_partner_registry(verifier: CredentialVerifier, store: MetadataStore) -> Versioned | None:
    entry = None if (partner := verifier.registry.partner) is None else await store.get(_get_partner_key(partner))
    _offer_registry(verifier, entry and entry.value, "the metadata store", is_partner=True)
    return entry


async def _write_partner_registry(verifier: CredentialVerifier, store: MetadataStore) -> SignedRegistry | None:
    """Return the partner's registry that the store has afterwards."""
    while verifier.partner_signed is not None and (partner := verifier.registry.partner) is not None:
        entry = await _read_partner_registry(verifier, store)
        if (signed := verifier.partner_signed) is None or (entry is not None and entry.value == signed.data):
            return signed
        await store.compare_and_swap(_get_partner_key(partner), entry.revision if entry else 0, signed.data)
    return None


def _encode_order(signed: SignedRegistry | None, partner_signed: SignedRegistry | None) -> bytes:
    own_order = (0, 0) if signed is None else signed.registry.order
    return msgspec.json.encode((*own_order, *(partner_signed.registry.order if partner_signed else ())))


async def synchronize_store(verifier: CredentialVerifier, store: MetadataStore) -> None:
    """Like `read_store`, but also replace a stored registry that is older, as after a loss of the store."""
    order_entry = await store.get(ORDER_KEY)
    revision, data = await read_store(verifier, store)
    if (signed := verifier.signed) is None or not verifier.is_informed:
        return
    if data == signed.data or await store.compare_and_swap(REGISTRY_KEY, revision, signed.data) is not None:
        order = _encode_order(signed, await _write_partner_registry(verifier, store))
        if order_entry is None or order_entry.value != order:
            await store.compare_and_swap(ORDER_KEY, order_entry.revision if order_entry else 0, order)


async def has_other_order(verifier: CredentialVerifier, store: MetadataStore) -> bool:
    if (entry := await store.get(ORDER_KEY)) is None:
        return verifier.signed is not None
    return entry.value != _encode_order(verifier.signed, verifier.partner_signed)
