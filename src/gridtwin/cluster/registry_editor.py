"""The administrator's changes of the registry. The metadata store orders them, so that none is lost to another."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable
from types import NoneType

from gridtwin.cluster import registry_exchange as exchange
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.head.checked_store import get_unchecked_store
from gridtwin.runtime.authority import Authority
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.registry import Registry, SignedRegistry, save_registry, sign_registry
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.security import Security
from gridtwin.runtime.status import MAX_CONCURRENT_REQUESTS

DISTRIBUTION_TIMEOUT_S = 5.0
STORE_TIMEOUT_S = 5.0
RETRY_DELAY_S = 0.2


class RegistryEditor:
    def __init__(self, config: ClusterConfig, security: Security, store: MetadataStore, peers: RpcPool) -> None:
        self._config, self._store, self._peers = config, store, peers
        self._paths, self._verifier = security.paths, security.credentials

    @property
    def merged_registry(self) -> Registry:
        """The last fetched registry, with what the partner's adds to it."""
        return self._verifier.registry

    async def fetch_registry(self) -> SignedRegistry | None:
        """Return the newest of the directory's, the nodes' and the store's, or None if the cluster has none."""
        await self._fetch_revision()
        return self._verifier.signed

    async def change_registry(self, change: Callable[[Registry], Registry]) -> SignedRegistry:
        """Sign and store the result of `change`, which is called again if another command comes first."""
        authority = Authority(self._paths)
        while True:
            revision = await self._fetch_revision()
            if self._verifier.signed is None and self._verifier.cluster_keys is None:
                raise InvalidInputError("the restored cluster has no credentials; run `gridtwin credentials confirm`")
            signed = sign_registry(change(self._verifier.registry), authority)
            if await self._store.compare_and_swap(exchange.REGISTRY_KEY, revision, signed.data) is not None:
                self.adopt_registry(signed)
                return signed

    def adopt_registry(self, signed: SignedRegistry) -> None:
        """Apply `signed`, and write it to the administrator's directory unless that has a newer one."""
        self._verifier.offer_registry(signed.data)
        self._verifier.is_informed = True
        save_registry(signed, self._paths.registry, self._verifier.ca_certificate)

    async def write_store(self) -> None:
        """Give the store this directory's registry unless it has a newer one, also while it awaits its restore."""
        await exchange.synchronize_store(self._verifier, get_unchecked_store(self._store))

    async def distribute_registry(self, nodes: Iterable[NodeConfig], *, retries: bool = True) -> list[str]:
        """Return the names of those of `nodes` that have not confirmed the registry."""
        assert self._verifier.signed is not None
        request, semaphore = (
            exchange.OfferRegistry(self._verifier.signed.data),
            asyncio.Semaphore(MAX_CONCURRENT_REQUESTS),
        )
        deadline_s = time.monotonic() + DISTRIBUTION_TIMEOUT_S

        async def offer_registry(node: NodeConfig) -> str | None:
            while True:
                with contextlib.suppress(UnavailableError):
                    async with semaphore:
                        await self._peers.get(node.rpc_address).call(request, NoneType, DISTRIBUTION_TIMEOUT_S)
                    return None
                if not retries or time.monotonic() >= deadline_s:
                    return node.name
                await asyncio.sleep(RETRY_DELAY_S)

        names = await asyncio.gather(*map(offer_registry, nodes))
        with contextlib.suppress(UnavailableError):  # The nodes that have confirmed do this too.
            await self.write_store()
        return [name for name in names if name is not None]

    async def _fetch_revision(self) -> int:
        """It retries, because the upgrade reopens each connection, and a host's revocation restarts etcd."""
        deadline_s = time.monotonic() + STORE_TIMEOUT_S
        while True:
            await exchange.ask_nodes(self._verifier, self._peers, exchange.select_sources(self._config))
            try:
                revision, _ = await exchange.read_store(self._verifier, self._store)
                return revision
            except UnavailableError:
                if time.monotonic() >= deadline_s:
                    raise
            await asyncio.sleep(RETRY_DELAY_S)
