"""Formats the disks of a new cluster, once for each incarnation."""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Callable
from pathlib import Path

from gridtwin.cluster.confirmation import carry_over_registry
from gridtwin.cluster.durability import describe_shared_devices, find_shared_mount_point
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.files import read_toml, sync_directory, write_file_atomically
from gridtwin.log.formatting import (
    fetch_log_statuses,
    format_directory,
    format_shard,
    is_added_shard,
    list_empty_members,
)
from gridtwin.log.head.checked_store import is_store_known_outdated
from gridtwin.log.head.witness import fetch_head
from gridtwin.log.membership import fetch_membership, get_initial_membership
from gridtwin.runtime.authority import Authority
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.config_file import load_config, save_config
from gridtwin.runtime.incarnation import assign_incarnation_id, create_incarnation_id, has_node_data, stamp_directory
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.secret_paths import SecretPaths
from gridtwin.runtime.security import Security
from gridtwin.runtime.status import MAX_CONCURRENT_REQUESTS
from gridtwin.runtime.tls_policy import is_loopback

PERMIT_NAME = "bootstrap.pending"
"""Beside the administrator's cluster.toml until the cluster is bootstrapped. No export or backup has it."""
POLL_INTERVAL_S = 0.25
CONNECT_TIMEOUT_S = 3.0
RESET_ORIGIN = b"reset"
"""Unlike a new cluster, a reset one has gateways that know the sensor tables of another history, as after a restore."""


def is_on_one_machine(config: ClusterConfig) -> bool:
    hosts = {node.host for node in config.nodes}
    return len(hosts) == 1 or all(map(is_loopback, hosts))


def require_no_node_data(config: ClusterConfig) -> None:
    """Check the nodes' directories on this machine."""
    for node in config.nodes:
        if has_node_data(directory := (Path(config.data_directory) / node.name).resolve()):
            raise InvalidInputError(
                f"{directory} is not empty; an existing cluster's data is never overwritten. To give it up, stop the "
                f"nodes, and move their directories out of {directory.parent}"
            )


def prepare_first_start(config_path: Path) -> None:
    """Format the disks if they are on this machine. Otherwise permit `bootstrap_cluster`."""
    config = load_config(config_path)
    # Also on one machine, whose directory may be exported to another.
    if not all(is_loopback(node.host) for node in config.nodes):
        write_file_atomically(config_path.with_name(PERMIT_NAME))
    if is_on_one_machine(config):
        for node in config.nodes:
            stamp_directory(directory := Path(config.data_directory) / node.name, config.incarnation_id)
            if node.shard is not None:
                format_directory(directory, node.shard)
        for directory in (Path(config.data_directory), Path(config.data_directory).parent):
            sync_directory(directory)


def describe_first_start(config_path: Path) -> str:
    directory, config, warning = config_path.parent, load_config(config_path), ""
    if SecretPaths.from_config(config).unconfirmed_registries.exists():
        warning = f"No credential is valid until you run: gridtwin credentials confirm {directory}\n"
    if is_on_one_machine(config):
        memberships = (get_initial_membership(config, shard) for shard in range(config.total_shard_count))
        found = [find_shared_mount_point(config, item.members, config.nodes[0].host) for item in memberships]
        warning += f"{describe_shared_devices(filter(None, found), math.inf)}\n" if any(found) else ""
        return f"{warning}Start it with: gridtwin cluster up {directory}"
    return (
        f"{warning}For each host: gridtwin cluster export-host {directory} HOST --output DIRECTORY\n"
        f"Start the hosts, and then run once: gridtwin cluster bootstrap {directory}"
    )


async def reset_cluster(config_path: Path, has_lost_hosts: bool = False) -> None:
    """Begin a new incarnation without any history, with the same nodes, first model and credentials."""
    require_no_node_data(config := load_config(config_path))
    Authority(SecretPaths.from_config(config))  # Refuses a host's directory before anything is changed.
    with contextlib.closing(RpcPool(Security.from_config(config))) as peers:
        if statuses := await fetch_log_statuses(config.get_nodes("log"), peers):
            raise InvalidInputError(
                f"these log nodes are still running: {', '.join(sorted(statuses))}; stop every host before a reset"
            )
    if not has_lost_hosts:
        await _require_closed_ports(config)
    # The loaded configuration has absolute paths, which would not be valid on other machines.
    incarnation_id = create_incarnation_id(RESET_ORIGIN)
    save_config(assign_incarnation_id(read_toml(config_path, ClusterConfig), incarnation_id), config_path)
    carry_over_registry(load_config(config_path))
    prepare_first_start(config_path)


async def _require_closed_ports(config: ClusterConfig) -> None:
    """Only a refused connection shows that a node is stopped. One that does not answer may be paused or cut off."""
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def is_closed(node: NodeConfig) -> bool:
        try:
            async with semaphore, asyncio.timeout(CONNECT_TIMEOUT_S):
                (await asyncio.open_connection(await _resolve_host(node), node.rpc_address.port))[1].close()
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
        return False

    nodes = config.get_nodes("log")
    results = await asyncio.gather(*map(is_closed, nodes))
    if hosts := sorted({node.host for node, result in zip(nodes, results, strict=True) if not result}):
        raise InvalidInputError(
            f"the log nodes of these hosts may still be running, so nothing was changed: {', '.join(hosts[:10])}. "
            "If those are switched off or destroyed, pass --hosts-are-lost"
        )


async def _resolve_host(node: NodeConfig) -> str:
    """Return one address, because asyncio reports the refusals of several as a plain OSError."""
    addresses = await asyncio.get_running_loop().getaddrinfo(node.host, None, type=socket.SOCK_STREAM)
    return str(addresses[0][4][0])


async def bootstrap_cluster(
    config_path: Path, metadata: MetadataStore, peers: RpcPool, timeout_s: float, report: Callable[[str], None]
) -> None:
    """Wait for the log nodes and the metadata store, and format every new shard. It can be repeated if it fails."""
    config, permit_path = load_config(config_path), config_path.with_name(PERMIT_NAME)
    if not permit_path.exists():
        if await format_added_shards(config, metadata, peers):
            return
        raise InvalidInputError(
            f"{permit_path} is absent: the cluster has been formatted before, or this is not the administrator's "
            "directory. If its data is lost, restore a backup, or begin an empty history with `gridtwin cluster reset`"
        )
    deadline_s, reported_cause = time.monotonic() + timeout_s, ""
    while True:
        try:
            empty_shards = await _find_empty_shards(config, metadata, peers)
            break
        except UnavailableError as error:
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"nothing was formatted within {timeout_s=:g}: {error}") from error
            if str(error) != reported_cause:
                report(f"Waiting: {(reported_cause := str(error))}")
            await asyncio.sleep(POLL_INTERVAL_S)
    await asyncio.gather(
        *(format_shard(get_initial_membership(config, shard).members, shard, peers) for shard in empty_shards)
    )
    permit_path.unlink()
    sync_directory(permit_path.parent)


async def format_added_shards(config: ClusterConfig, metadata: MetadataStore, peers: RpcPool) -> list[int]:
    """Return the shards that it has formatted: those with only empty members, of which the store has no trace.

    After a start of all nodes, nothing else can tell an added result shard from one that is lost beside an old store.
    """
    shards = []
    for shard in range(config.initial_shard_count, config.total_shard_count):
        membership = get_initial_membership(config, shard)
        if (
            await list_empty_members(membership, peers) == membership.names
            and await is_added_shard(metadata, config, (await fetch_membership(metadata, config, shard))[0])
            and not await is_store_known_outdated(metadata)
        ):
            await format_shard(membership.members, shard, peers)
            shards.append(shard)
    return shards


async def _find_empty_shards(config: ClusterConfig, metadata: MetadataStore, peers: RpcPool) -> set[int]:
    """A copy of the administrator's directory can still have the permit, so the cluster must show no history either."""
    nodes = config.get_nodes("log")
    statuses = await fetch_log_statuses(nodes, peers)
    if absent_names := [node.name for node in nodes if node.name not in statuses]:
        raise UnavailableError(f"these log nodes do not answer: {', '.join(absent_names)}")
    if starting_names := [name for name, status in statuses.items() if status.state == "starting"]:
        raise UnavailableError(f"these log nodes are starting: {', '.join(sorted(starting_names))}")
    empty_shards = {node.shard for node in nodes if node.shard is not None and statuses[node.name].state == "empty"}
    has_history = (await fetch_head(metadata)).manifest is not None or any(item.epoch for item in statuses.values())
    if empty_shards and has_history:
        raise InvalidInputError(
            f"the cluster has run before, and shards {sorted(empty_shards)} are empty; see `gridtwin log accept-loss`"
        )
    return empty_shards
