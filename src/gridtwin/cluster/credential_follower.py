"""Keeps a node's registry and credential records current, and on its disk, so that they apply without a quorum.

A node whose disk has no registry may have confirmed a revocation before it lost that disk. It accepts no credential
until it has read a metadata store that is proven current, or has heard from SOURCE_COUNT nodes that know theirs.
"""

import asyncio
import contextlib
import itertools
import random

import msgspec
import structlog

from gridtwin.cluster import registry_exchange as exchange
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.files import read_checked_json, write_checked_json, write_file_atomically
from gridtwin.log.head.checked_store import get_polled_store, get_unchecked_store
from gridtwin.metadata.polling import get_poll_factor
from gridtwin.runtime.cluster_key import delete_cluster_keys
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.credential_records import RECORD_CACHE_NAME, CredentialRecord, GetCredentialRecords
from gridtwin.runtime.credentials import PUBLIC_ROLES
from gridtwin.runtime.registry import SignedRegistry
from gridtwin.runtime.secret_paths import REGISTRY_NAME

PARTNER_REGISTRY_NAME = "partner.registry"
POLL_INTERVAL_S = 1.0
FULL_POLL_PERIOD = 30
"""In polls. It covers a command that failed between its writes of the registry and of the order."""
SOURCE_COUNT = 2
"""One node can have missed the newest change."""

logger = structlog.get_logger()


class CredentialFollower:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._verifier = context, context.security.credentials
        self._store = get_unchecked_store(context.metadata)
        self._is_public = context.node.role in PUBLIC_ROLES
        self._record_sources: set[NodeConfig] = set()
        """Those that have supplied their records."""
        self._registry_path = context.data_directory / REGISTRY_NAME
        self._partner_path = context.data_directory / PARTNER_REGISTRY_NAME
        self._saved_partner_registry: SignedRegistry | None = None
        self._records_path = context.data_directory / RECORD_CACHE_NAME
        self._saved_registry: SignedRegistry | None = None
        self._saved_records: list[CredentialRecord] = []
        self._save_lock = asyncio.Lock()
        self.has_asked_peers = asyncio.Event()
        """The node may have missed a change while it was down, so its role starts after this."""
        self._load_files()
        context.server.register(exchange.GetRegistry, self._get_registry)
        context.server.register(exchange.OfferRegistry, self._accept_offer)
        context.server.register(GetCredentialRecords, lambda _: self._verifier.records.get_records())
        context.add_status("access", lambda: {"credentials": self._get_status()})

    @property
    def _sources(self) -> list[NodeConfig]:
        """An etcd node with an empty disk needs the present list of nodes before it can start or find the store."""
        own = self._context.node
        has_sources = self._is_public or own.role == "etcd"
        sources = exchange.select_sources(self._context.config, own.shard or 0) if has_sources else []
        return [node for node in sources if node.name != own.name]

    async def run(self) -> None:
        context = self._context
        await self.ask_peers()
        self.has_asked_peers.set()
        for count in itertools.count(1):
            await self.poll(is_full=context.node.role == "api" and count % FULL_POLL_PERIOD == 0)
            factor = get_poll_factor(context.config, context.node) if self._verifier.is_informed else 1.0
            await asyncio.sleep(POLL_INTERVAL_S * factor)

    async def ask_peers(self) -> None:
        asking = exchange.ask_nodes(self._verifier, self._context.peers, self._sources)
        informed_count, _ = await asyncio.gather(asking, self._collect_records())
        if informed_count >= SOURCE_COUNT:
            self._verifier.is_informed = True

    async def poll(self, *, is_full: bool = False) -> None:
        context, verifier = self._context, self._verifier
        if verifier.signed is None:  # `upgrade` and `confirm` write the file, perhaps without reaching this node.
            context.security.load_own_registry()
        try:
            if is_full or await exchange.has_other_order(verifier, get_polled_store(context.metadata)):
                await (exchange.synchronize_store if self._is_public else exchange.read_store)(verifier, self._store)
            if self._needs_records():
                await verifier.records.refresh_if_changed(self._store)
                await verifier.records.save_changes(self._store)
        except UnavailableError:
            # The node's list may name too few of the present etcd members, and the registry has the newest list.
            sources = self._sources or exchange.select_sources(context.config)
            await exchange.ask_nodes(verifier, context.peers, random.sample(sources, min(1, len(sources))))
        if verifier.signed is not None and not verifier.is_informed:
            await self.ask_peers()
            with contextlib.suppress(UnavailableError):
                await exchange.read_store(verifier, context.metadata)
                verifier.is_informed = True
        await self._collect_records()
        try:
            await self._save_files()
        except OSError as error:
            logger.debug("credentials_not_saved", error=str(error))

    def _needs_records(self) -> bool:
        return self._context.node.role == "api" or self._verifier.cluster_keys is not None

    async def _collect_records(self) -> None:
        async def ask_node(node: NodeConfig) -> None:
            with contextlib.suppress(UnavailableError):
                client, timeout_s = self._context.peers.get(node.rpc_address), exchange.REQUEST_TIMEOUT_S
                self._verifier.records.add_records(
                    await client.call(GetCredentialRecords(), list[CredentialRecord], timeout_s)
                )
                self._record_sources.add(node)

        if self._is_public and self._needs_records() and len(self._record_sources) < SOURCE_COUNT:
            await asyncio.gather(*map(ask_node, set(self._sources) - self._record_sources))

    def _get_registry(self, request: exchange.GetRegistry) -> exchange.RegistryReply:
        if (signed := self._verifier.signed) is None:
            return exchange.RegistryReply(None, is_informed=False)
        data = signed.data if signed.registry.order > request.known_order else None
        partner = self._verifier.partner_signed
        partner_data = partner.data if partner and partner.registry.order != request.known_partner_order else None
        return exchange.RegistryReply(data, self._verifier.is_informed, partner_data)

    async def _accept_offer(self, request: exchange.OfferRegistry) -> None:
        self._verifier.offer_registry(request.data)
        self._verifier.is_informed = True
        try:
            await self._save_files()
        except OSError as error:
            raise UnavailableError(f"the node applies the registry, but cannot save it: {error}") from error

    def _get_status(self) -> dict[str, object]:
        security = self._context.security
        return {
            "registry_number": self._verifier.registry.number,
            "is_informed": self._verifier.is_informed,
            "has_node_certificate": security.identity is not None,
            "has_cluster_key": security.paths.cluster_keys[0].exists(),
        }

    def _load_files(self) -> None:
        if self._registry_path.exists() and self._context.security.load_registry(self._registry_path):
            self._verifier.is_informed = True
        with contextlib.suppress(OSError, InvalidInputError):  # The store and the other nodes have copies.
            self._verifier.offer_partner_registry(self._partner_path.read_bytes())
        try:
            self._verifier.records.add_records(read_checked_json(self._records_path, list[CredentialRecord]))
        except FileNotFoundError:
            pass
        except msgspec.DecodeError as error:
            logger.warning("revocation_cache_corrupt", path=str(self._records_path), error=str(error))

    async def _save_files(self) -> None:
        async with self._save_lock:
            signed = self._verifier.signed
            if signed is not None and signed is not self._saved_registry and self._verifier.is_informed:
                await asyncio.to_thread(write_file_atomically, self._registry_path, signed.data)
                self._saved_registry = signed
                # The credentials from before the upgrade can be computed from it. systemd's units cannot delete it.
                with contextlib.suppress(OSError):
                    delete_cluster_keys(self._context.security.paths)
            if (partner := self._verifier.partner_signed) is not None and partner is not self._saved_partner_registry:
                await asyncio.to_thread(write_file_atomically, self._partner_path, partner.data)
                self._saved_partner_registry = partner
            if (records := self._verifier.records.get_records()) != self._saved_records:
                await asyncio.to_thread(write_checked_json, self._records_path, records)
                self._saved_records = records
