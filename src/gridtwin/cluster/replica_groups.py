"""Reads the members and spares of etcd and of each shard from a running cluster, and moves members off a host."""

import asyncio
import contextlib
from collections.abc import Callable

from gridtwin.cluster.host_plans import ReplicaGroup
from gridtwin.errors import NotFoundError, UnavailableError
from gridtwin.log.administration import fetch_memberships, set_drain_request, wait_until_replaced
from gridtwin.log.head.checked_store import require_current_store
from gridtwin.log.membership import NODE_PREFIX, fetch_node_records
from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.etcd_reconfiguration import (
    DRAIN_PREFIX,
    fetch_members,
    fetch_members_from_any,
    get_peer_url,
    list_initial_members,
)
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.security import Security
from gridtwin.runtime.status import collect_statuses

POLL_INTERVAL_S = 0.5


class ReplicaGroups:
    def __init__(self, config: ClusterConfig, security: Security, store: MetadataStore, peers: RpcPool) -> None:
        self._config, self._store, self._peers = config, store, peers
        self._etcd = EtcdStore([], security.mutual_client_context)

    async def aclose(self) -> None:
        await self._etcd.close()

    async def fetch_running_names(self) -> set[str]:
        return {status.name for status in await collect_statuses(self._config, self._peers) if status.process}

    async def fetch_groups(self, running_names: set[str]) -> list[ReplicaGroup]:
        await require_current_store(self._store)
        records, groups = await fetch_node_records(self._store), []
        records = [record for record in records if record.node.name in running_names and not record.is_drain_requested]
        for membership in await fetch_memberships(self._store, self._config):
            spares = [
                record.node
                for record in records
                if (record.node.spare_for if record.shard is None else record.shard) in (None, membership.shard)
            ]
            groups.append(ReplicaGroup(membership.shard, membership.members, spares))
        if nodes := self._config.get_nodes("etcd"):
            drains = await self._store.list_prefix(DRAIN_PREFIX)
            spares = [node for node in nodes if node.name in running_names and DRAIN_PREFIX + node.name not in drains]
            groups.append(ReplicaGroup(None, await self._fetch_etcd_members(), spares))
        return groups

    async def drain_host(self, host: str, report: Callable[[str], None]) -> None:
        """Return once no node of `host` is a member or can become one, and their successors have all data."""
        nodes = [node for node in self._config.nodes if node.host == host]
        member_names = {name for item in await fetch_memberships(self._store, self._config) for name in item.names}
        # The host's spares come first, so that none of them succeeds a member.
        log_nodes = sorted((node for node in nodes if node.role == "log"), key=lambda node: node.name in member_names)
        for node in log_nodes:
            with contextlib.suppress(NotFoundError):
                await set_drain_request(self._store, node.name, True)
        etcd_nodes = [node for node in nodes if node.role == "etcd"]
        for node in etcd_nodes:
            await self._store.compare_and_swap(DRAIN_PREFIX + node.name, 0, b"")
        for node in (*etcd_nodes, *log_nodes):
            report(f"Waiting until {node.name} is in no group, and its group is complete")
            while True:
                with contextlib.suppress(UnavailableError):
                    if node.role == "log":
                        await wait_until_replaced(self._store, self._config, self._peers, node.name)
                        break
                    if await self._is_etcd_complete_without(node):
                        break
                await asyncio.sleep(POLL_INTERVAL_S)

    async def delete_records(self, nodes: list[NodeConfig]) -> None:
        for key in (prefix + node.name for node in nodes for prefix in (NODE_PREFIX, DRAIN_PREFIX)):
            if (stored := await self._store.get(key)) is not None:
                await self._store.compare_and_swap(key, stored.revision, None)

    async def _fetch_etcd_members(self) -> list[NodeConfig]:
        _, members = await fetch_members_from_any(self._etcd, nodes := self._config.get_nodes("etcd"))
        return [node for node in nodes if get_peer_url(node) in {member.peer_url for member in members}]

    async def _is_etcd_complete_without(self, node: NodeConfig) -> bool:
        members = await self._fetch_etcd_members()
        for member in members:
            await fetch_members(self._etcd, member)
        return node not in members and len(members) == len(list_initial_members(self._config))
