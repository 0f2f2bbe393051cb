"""When a log node with an empty disk may serve a shard.

Empty disks never form a shard by themselves: it would be complete without the entries that the shard has acknowledged.
An empty node joins members that have data, or it is formatted by an administrator's command.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from types import NoneType

import msgspec

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.head.checked_store import is_store_known_outdated
from gridtwin.log.head.witness import fetch_head
from gridtwin.log.membership import (
    GetKnownMembership,
    Membership,
    fetch_membership,
    fetch_node_record,
    fetch_node_records,
)
from gridtwin.log.published import fetch_published_entries
from gridtwin.log.status import GetLogStatus, LogNodeStatus
from gridtwin.log.store import SegmentStore
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.rpc import RpcPool

REQUEST_TIMEOUT_S = 1.0
FORMAT_TIMEOUT_S = 120.0
"""A member that starts to serve first loads its kernels."""
POLL_INTERVAL_S = 0.1


class FormatShard(msgspec.Struct):
    """Makes a member of `shard` whose state is `empty` serve it. Answered once it has opened its store."""

    shard: int
    is_after_loss: bool = False
    """The shard has had entries, which the member reports as lost until that is accepted."""


def get_shard_directory(node_directory: Path, shard: int) -> Path:
    return node_directory / f"shard-{shard}"


def is_formatted(node_directory: Path, shard: int) -> bool:
    directory = get_shard_directory(node_directory, shard)
    return directory.exists() and any(directory.iterdir())


def format_directory(node_directory: Path, shard: int) -> None:
    SegmentStore(get_shard_directory(node_directory, shard)).close()


def may_join_shard(membership: Membership, served_shards: Mapping[str, int | None], is_stored: bool) -> bool:
    """Decide for a member with an empty disk. `served_shards` has the shard that each answering node serves.

    One member's word counts only if `membership` `is_stored` in an intact store: that member may have been
    replaced while it was down, and the others drained and erased since.
    """
    serving_count = sum(served_shards.get(name) == membership.shard for name in membership.names)
    return serving_count >= (1 if is_stored else max(1, len(membership.members) - 1))


async def fetch_log_statuses(nodes: Iterable[NodeConfig], peers: RpcPool) -> dict[str, LogNodeStatus]:
    """Return the statuses of those `nodes` that answer, by name."""
    statuses = {}

    async def fetch_status(node: NodeConfig) -> None:
        with contextlib.suppress(GridtwinError):
            client = peers.get(node.rpc_address)
            statuses[node.name] = await client.call(GetLogStatus(), LogNodeStatus, REQUEST_TIMEOUT_S)

    await asyncio.gather(*map(fetch_status, nodes))
    return statuses


async def fetch_known_memberships(known: Membership, config: ClusterConfig, peers: RpcPool) -> list[Membership]:
    """Return those that the log nodes have on their disks for the shard of `known`."""
    memberships: list[Membership] = []

    async def ask_node(node: NodeConfig) -> None:
        with contextlib.suppress(GridtwinError):
            reply = await peers.get(node.rpc_address).call(GetKnownMembership(), list[Membership], REQUEST_TIMEOUT_S)
            memberships.extend(item for item in reply if item.shard == known.shard)

    nodes = {*known.members, *(node for node in config.get_nodes("log") if node.shard in (None, known.shard))}
    await asyncio.gather(*map(ask_node, nodes))
    return memberships


async def fetch_stored_membership(metadata: MetadataStore, config: ClusterConfig, shard: int) -> Membership | None:
    with contextlib.suppress(UnavailableError, TimeoutError):
        return (await asyncio.wait_for(fetch_membership(metadata, config, shard), REQUEST_TIMEOUT_S))[0]
    return None


async def is_store_intact(metadata: MetadataStore, name: str) -> bool:
    """Whether the store has a version or a record of node `name`, and nobody knows a later version."""
    with contextlib.suppress(UnavailableError):
        is_used = (await fetch_head(metadata)).manifest or await fetch_node_record(metadata, name)
        return bool(is_used) and not await is_store_known_outdated(metadata)
    return False


async def is_added_shard(metadata: MetadataStore, config: ClusterConfig, membership: Membership) -> bool:
    """Whether this is a later shard of which a store with versions has no trace. A member registers once it serves."""
    shard = membership.shard
    if shard < config.initial_shard_count or membership.epoch or (await fetch_head(metadata)).manifest is None:
        return False
    registered_shards = {record.shard for record in await fetch_node_records(metadata)}
    # A store that has just been restored lacks the records of all shards.
    has_others = registered_shards.issuperset(range(config.initial_shard_count))
    return has_others and shard not in registered_shards and not await is_shard_published(metadata, config, shard)


async def is_shard_published(metadata: MetadataStore, config: ClusterConfig, shard: int) -> bool:
    """Whether the newest version names entries of `shard`, without which the shard refuses reads."""
    published = await fetch_published_entries(metadata, shard, config.initial_shard_count)
    return bool(published.blob_ids or any(published.cuts))


async def list_empty_members(membership: Membership, peers: RpcPool) -> list[str]:
    """Return none unless every member answers, because an absent one may have the data."""
    statuses = await fetch_log_statuses(membership.members, peers)
    is_answered = len(statuses) == len(membership.members)
    return [name for name in membership.names if is_answered and statuses[name].state == "empty"]


async def format_shard(members: Sequence[NodeConfig], shard: int, peers: RpcPool, is_after_loss: bool = False) -> None:
    clients, request = [peers.get(node.rpc_address) for node in members], FormatShard(shard, is_after_loss)
    await asyncio.gather(*(client.call(request, NoneType, FORMAT_TIMEOUT_S) for client in clients))


async def wait_for_contact(members: Sequence[NodeConfig], shard: int, peers: RpcPool) -> None:
    """Return once the formatted `members` have heard from each other, and know what the shard lacks."""
    deadline_s = time.monotonic() + FORMAT_TIMEOUT_S
    while True:
        states = {name: status.state for name, status in (await fetch_log_statuses(members, peers)).items()}
        if len(states) == len(members) and {"serving", "catching_up", "incomplete"}.issuperset(states.values()):
            return
        if time.monotonic() > deadline_s:
            raise UnavailableError(f"the members of {shard=} have {states=} after {FORMAT_TIMEOUT_S:g} s")
        await asyncio.sleep(POLL_INTERVAL_S)
