"""The steps of adding and removing a host, and of adding shards. Each command can be repeated after an interruption."""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from gridtwin.cli.connections import Connections
from gridtwin.cli.options import print_progress
from gridtwin.cli.registry_changes import change_registry, create_editor, report_warning, upgrade_if_needed
from gridtwin.cluster.bootstrap import is_on_one_machine
from gridtwin.cluster.host_export import require_output_directory
from gridtwin.cluster.host_plans import STATELESS_ROLES, plan_added_nodes, plan_remaining_nodes, require_successors
from gridtwin.cluster.node_list import REMOVAL_DELAY_S, copy_node_list, merge_nodes
from gridtwin.cluster.placement import Host, place_added_shards
from gridtwin.cluster.replica_groups import ReplicaGroups
from gridtwin.errors import InvalidInputError, NotFoundError, UnavailableError
from gridtwin.files import read_toml
from gridtwin.log.administration import describe_drain_delay
from gridtwin.runtime.certificates import certify_nodes, find_serials_of_host
from gridtwin.runtime.config import ClusterConfig, NodeConfig, Role, normalize_domain
from gridtwin.runtime.config_file import resolve_config_path, save_config, validate_config
from gridtwin.runtime.registry import Registry
from gridtwin.runtime.spares import is_on_one_host
from gridtwin.runtime.status import require_one_release


class HostChange:
    def __init__(self, config_path: Path, cluster: Connections) -> None:
        self._path, self._cluster = resolve_config_path(config_path), cluster
        self._config = cluster.config

    async def add_host(
        self, host: Host, base_port: int | None, counts: Mapping[Role, int], model_host: str | None, output: Path
    ) -> list[NodeConfig]:
        """Return the host's nodes."""
        await self._prepare_change()
        config = self._config
        if present := [node for node in config.nodes if normalize_domain(node.host) == normalize_domain(host.name)]:
            raise InvalidInputError(
                f"host={host.name!r} has {len(present)} nodes already; see `gridtwin cluster export-host`"
            )
        if is_on_one_host(config.nodes):
            raise InvalidInputError(
                "the cluster is on one machine, with all replicas; it cannot be spread over several"
            )
        if host.failure_domain is None and all(node.failure_domain for node in config.nodes):
            domains = sorted({node.domain for node in config.nodes})
            raise InvalidInputError(f"host={host.name!r} has no failure domain; expected HOST@DOMAIN, as in {domains}")
        if model_host is not None:
            self._list_nodes(model_host)
        require_output_directory(config, host.name, output)
        async with self._open_groups() as source:
            groups = await source.fetch_groups(await source.fetch_running_names())
        port = base_port or min(node.port for node in config.nodes)
        nodes = plan_added_nodes(config, groups, host, port, counts, model_host)
        await self._publish_nodes((*config.nodes, *nodes))
        return nodes

    async def add_shards(self, count: int, hosts: Sequence[str], output: Path | None) -> list[NodeConfig]:
        """Return their nodes. A shard cannot be removed, so the repetition of a command that failed late adds none."""
        known_count = self._config.total_shard_count
        await self._prepare_change()
        config = self._config
        if shards_added := list(range(known_count, config.total_shard_count)):
            raise InvalidInputError(
                f"an earlier command has added shards={shards_added}, which this directory did not list. On several "
                "machines, run `gridtwin cluster export-host` for their hosts. Repeat this command only to add more"
            )
        if output is None and not is_on_one_machine(config):
            raise InvalidInputError("the cluster has several machines; pass --output for their updated directories")
        shards = range(config.total_shard_count, config.total_shard_count + count)
        nodes = place_added_shards(config.nodes, shards, hosts)
        for host in {node.host for node in nodes} if output else ():
            require_output_directory(config, host, Path(output or "") / host)
        await self._publish_nodes((*config.nodes, *nodes), added_shards=shards)
        return nodes

    async def remove_host(self, host: str, timeout_s: float) -> None:
        await self._prepare_change()
        is_listed = any(node.host == host for node in self._config.nodes)
        if is_listed or not find_serials_of_host(self._cluster.security.paths, host):
            await self._remove_nodes(host, timeout_s)
        serials = find_serials_of_host(self._cluster.security.paths, host)
        async with change_registry(self._cluster, lambda registry: registry.revoke_host(host, serials), host):
            print_progress("Its certificates are revoked; the etcd members restart in turn to apply that")

    async def _remove_nodes(self, host: str, timeout_s: float) -> None:
        config, nodes = self._config, self._list_nodes(host)
        counts = {role: sum(node.host != host for node in config.get_nodes(role)) for role in STATELESS_ROLES}
        roles = sorted({node.role for node in nodes} & counts.keys())
        if last_roles := [role for role in roles if not counts[role]] + [n.role for n in nodes if n.role == "metadata"]:
            raise InvalidInputError(
                f"{host=} has the last nodes of the roles {last_roles}; add a host with --like {host}"
            )
        async with self._open_groups() as source:
            running_names = await source.fetch_running_names()
            require_successors(await source.fetch_groups(running_names), host, running_names)
            try:
                await asyncio.wait_for(source.drain_host(host, print_progress), timeout_s)
            except TimeoutError:
                cause = await describe_drain_delay((node for node in nodes if node.role == "log"), self._cluster.peers)
                raise UnavailableError(
                    f"{host=} is not drained after {timeout_s=:g}{cause}; repeat the command"
                ) from None
            await self._publish_nodes(
                plan_remaining_nodes(config, await source.fetch_groups(running_names), host), host
            )
            await asyncio.sleep(2 * REMOVAL_DELAY_S)
            await source.delete_records(nodes)
        if single_roles := [role for role in roles if counts[role] == 1]:
            report_warning(f"warning: the roles {single_roles} now have one node, and no standby")

    def _list_nodes(self, host: str) -> list[NodeConfig]:
        if not (nodes := [node for node in self._config.nodes if node.host == host]):
            hosts = sorted({node.host for node in self._config.nodes})
            raise NotFoundError(f"{host=} has no node; expected one of {', '.join(hosts[:10])}")
        return nodes

    def _open_groups(self) -> contextlib.aclosing[ReplicaGroups]:
        cluster = self._cluster
        return contextlib.aclosing(ReplicaGroups(self._config, cluster.security, cluster.store, cluster.peers))

    async def _prepare_change(self) -> None:
        """The directory's list can be older than the cluster's, as after an interruption or `credentials recover`."""
        await require_one_release(self._config, self._cluster.peers, "change the hosts")
        await upgrade_if_needed(self._cluster)
        await create_editor(self._cluster).fetch_registry()
        self._save_nodes(merge_nodes(self._config, self._cluster.security.credentials.registry))

    async def _publish_nodes(
        self, nodes: tuple[NodeConfig, ...], removed_host: str | None = None, added_shards: Sequence[int] = ()
    ) -> None:
        shards, revision = (*self._config.added_shards, *added_shards), self._config.nodes_revision + 1
        config = replace(self._config, nodes=nodes, added_shards=shards, nodes_revision=revision)
        validate_config(config)
        if added_shards:  # A supervisor that shares this directory starts them as soon as they are listed.
            certify_nodes(config, [node for node in nodes if self._config.find_node(node.name) is None])

        def set_nodes(registry: Registry) -> Registry:
            if registry.nodes_revision >= config.nodes_revision:
                raise UnavailableError("another command has changed the hosts meanwhile; repeat this one")
            return copy_node_list(config, registry)

        async with change_registry(self._cluster, set_nodes, removed_host):
            self._save_nodes(config)

    def _save_nodes(self, config: ClusterConfig) -> None:
        if config is not self._config:
            # The loaded configuration has absolute paths, which would not be valid on other machines.
            original = read_toml(self._path, ClusterConfig)
            save_config(copy_node_list(config, original), self._path)
            self._config, self._cluster = config, self._cluster._replace(config=config)
