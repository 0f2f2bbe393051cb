"""When an etcd node with an empty disk may start its member.

Such a node has forgotten its votes. It therefore begins a store only if no other can exist; otherwise it joins under a
new member ID, or waits as a spare until the leader's node adds it.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Callable, Mapping
from typing import Literal, NamedTuple

import msgspec
import structlog

from gridtwin.errors import UnavailableError
from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.etcd_reconfiguration import Member, fetch_members_from_any, get_peer_url, list_initial_members
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.spares import CHECK_TIMEOUT_S

DEFAULT_CLUSTER_TOKEN = "etcd-cluster"
"""etcd's default, with which releases up to 0.3.0 created a store."""
RETRY_INTERVAL_S = 0.2
SPARE_POLL_INTERVAL_S = 2.0
STATE_TIMEOUT_S = 2.0

logger = structlog.get_logger()


class GetEtcdMemberState(msgspec.Struct):
    needs_join_problem: bool = False


class EtcdMemberState(msgspec.Struct):
    has_joined_quorum: bool
    cluster_token: str = DEFAULT_CLUSTER_TOKEN
    """etcd derives its cluster ID from it, and ignores the messages of any other cluster."""
    token_share: str = ""
    """Random for each empty disk. A new store's token is the hash of all shares, so it differs from the lost one's."""
    is_idle: bool = False
    """The node has no data, and waits to be added."""
    join_problem: str | None = None

    @property
    def is_member(self) -> bool:
        return self.has_joined_quorum and not self.is_idle


class Start(NamedTuple):
    cluster_state: Literal["new", "existing"]
    cluster_token: str
    members: Mapping[str, str]
    """The peer URLs by name."""


def list_other_nodes(context: NodeContext) -> list[NodeConfig]:
    return [node for node in context.config.get_nodes("etcd") if node.name != context.node.name]


async def fetch_node_state(context: NodeContext, node: NodeConfig) -> EtcdMemberState | None:
    with contextlib.suppress(UnavailableError):
        return await context.peers.get(node.rpc_address).call(GetEtcdMemberState(), EtcdMemberState, STATE_TIMEOUT_S)
    return None


async def can_node_join(context: NodeContext, node: NodeConfig) -> bool:
    """Whether the spare `node` writes its disk and reaches a quorum."""
    with contextlib.suppress(UnavailableError):
        request = GetEtcdMemberState(needs_join_problem=True)
        state = await context.peers.get(node.rpc_address).call(request, EtcdMemberState, CHECK_TIMEOUT_S)
        if state.join_problem is not None:
            logger.warning("etcd_spare_unusable", name=node.name, error=state.join_problem)
        return state.is_idle and state.join_problem is None
    return False


async def fetch_other_states(context: NodeContext) -> dict[NodeConfig, EtcdMemberState]:
    """Return the states of the other etcd nodes that answer."""
    nodes = list_other_nodes(context)
    states = await asyncio.gather(*(fetch_node_state(context, node) for node in nodes))
    return {node: state for node, state in zip(nodes, states, strict=True) if state is not None}


def plan_new_store(config: ClusterConfig, states: Mapping[NodeConfig, EtcdMemberState]) -> Start | None:
    """Return None unless every initial member is new, and the spares that do not answer are too few for a quorum."""
    initial = list_initial_members(config)
    shares = [states[node].token_share for node in initial if node in states and not states[node].has_joined_quorum]
    silent_count = len(config.get_nodes("etcd")) - len(states)
    if len(shares) < len(initial) or silent_count > len(initial) // 2 or any(x.is_member for x in states.values()):
        return None
    token = hashlib.sha256("".join(sorted(shares)).encode()).hexdigest() if all(shares) else DEFAULT_CLUSTER_TOKEN
    return Start("new", token, {node.name: get_peer_url(node) for node in initial})


async def wait_for_membership(
    context: NodeContext, store: EtcdStore, get_state: Callable[[], EtcdMemberState], set_idle: Callable[[], None]
) -> Start:
    own_url, last_error, must_add_itself = get_peer_url(context.node), "", False
    while True:
        states, node = await fetch_other_states(context), context.config.find_node(context.node.name)
        if node is None or node.is_spare:
            set_idle()
        elif start := plan_new_store(context.config, states | {node: get_state()}):
            return start
        try:
            source, members = await fetch_members_from_any(store, [key for key in states if states[key].is_member])
            index = store.get_index(source.public_address)
            entry = next((member for member in members if member.peer_url == own_url), None)
            if entry is not None and not entry.has_started:
                return _plan_start(context, members, entry, states[source].cluster_token)
            if entry is not None:
                must_add_itself = True
                await store.post(index, "cluster/member/remove", {"ID": entry.id})
                continue
            if must_add_itself and len(members) < len(list_initial_members(context.config)):
                await store.post(index, "cluster/member/add", {"peerURLs": [own_url]})
                logger.warning("etcd_member_replaced", peer_url=own_url)
                continue
            must_add_itself = False
            set_idle()
        except UnavailableError as error:
            if str(error) != last_error:
                logger.info("etcd_rejoin_deferred", error=(last_error := str(error)))
        await asyncio.sleep(SPARE_POLL_INTERVAL_S if get_state().is_idle and not must_add_itself else RETRY_INTERVAL_S)


def _plan_start(context: NodeContext, members: list[Member], entry: Member, cluster_token: str) -> Start:
    """Only a member of the initial configuration has a name before its first start."""
    urls = {context.node.name if item == entry else item.name or item.id: item.peer_url for item in members}
    return Start("new" if entry.name else "existing", cluster_token, urls)


async def has_been_removed(context: NodeContext, store: EtcdStore) -> bool:
    """Return whether a quorum says that this node is no member."""
    with contextlib.suppress(UnavailableError):
        _, members = await fetch_members_from_any(store, list_other_nodes(context))
        return get_peer_url(context.node) not in {member.peer_url for member in members}
    return False
