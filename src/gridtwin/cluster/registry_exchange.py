"""How the registry of credentials travels: through the metadata store, and between the nodes."""

import asyncio
import contextlib
from collections.abc import Iterable

import msgspec
import structlog

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.credential_verifier import CredentialVerifier
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.rpc import RpcPool

REGISTRY_KEY = "credentials/registry"
ORDER_KEY = "credentials/registry-order"
"""Nodes poll this small value, and read the registry only if it differs from theirs."""
REQUEST_TIMEOUT_S = 1.0
MAX_SOURCE_COUNT = 8
"""Of each role."""

logger = structlog.get_logger()


class GetRegistry(msgspec.Struct):
    """Answered with a RegistryReply."""

    known_order: tuple[int, int]


class RegistryReply(msgspec.Struct):
    data: bytes | None
    """None unless it is newer than `known_order`."""
    is_informed: bool


class OfferRegistry(msgspec.Struct):
    """Answered once the node applies this registry or a newer one, and has it on its disk."""

    data: bytes


def select_sources(config: ClusterConfig, shard: int = 0) -> list[NodeConfig]:
    log_nodes = sorted(config.get_nodes("log"), key=lambda node: node.shard != shard)
    return [*config.get_nodes("api")[:MAX_SOURCE_COUNT], *log_nodes[:MAX_SOURCE_COUNT]]


def _offer_registry(verifier: CredentialVerifier, data: bytes | None, source: str) -> None:
    try:
        if data is not None:
            verifier.offer_registry(data)
    except InvalidInputError as error:
        logger.warning("registry_refused", source=source, error=str(error))


async def ask_nodes(verifier: CredentialVerifier, peers: RpcPool, nodes: Iterable[NodeConfig]) -> int:
    """Apply the newest registry of `nodes`, and return how many of them have answered and are informed."""

    async def ask_node(node: NodeConfig) -> bool:
        with contextlib.suppress(UnavailableError):
            request = GetRegistry(verifier.registry.order)
            reply = await peers.get(node.rpc_address).call(request, RegistryReply, REQUEST_TIMEOUT_S)
            _offer_registry(verifier, reply.data, node.name)
            return reply.is_informed
        return False

    return sum(await asyncio.gather(*map(ask_node, nodes)))


async def read_store(verifier: CredentialVerifier, store: MetadataStore) -> tuple[int, bytes | None]:
    """Apply the stored registry if it is newer, and return its revision and bytes."""
    entry = await store.get(REGISTRY_KEY)
    _offer_registry(verifier, entry and entry.value, "the metadata store")
    return (0, None) if entry is None else (entry.revision, entry.value)


async def synchronize_store(verifier: CredentialVerifier, store: MetadataStore) -> None:
    """Like `read_store`, but also replace a stored registry that is older, as after a loss of the store."""
    order_entry = await store.get(ORDER_KEY)
    revision, data = await read_store(verifier, store)
    if (signed := verifier.signed) is None or not verifier.is_informed:
        return
    if data == signed.data or await store.compare_and_swap(REGISTRY_KEY, revision, signed.data) is not None:
        order = msgspec.json.encode(signed.registry.order)
        if order_entry is None or order_entry.value != order:
            await store.compare_and_swap(ORDER_KEY, order_entry.revision if order_entry else 0, order)


async def has_other_order(verifier: CredentialVerifier, store: MetadataStore) -> bool:
    if (entry := await store.get(ORDER_KEY)) is None:
        return verifier.signed is not None
    return entry.value != msgspec.json.encode(verifier.registry.order)
