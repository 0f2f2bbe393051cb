"""The list of nodes after a host is added or removed. No I/O."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from gridtwin.cluster.placement import PORTS_PER_NODE, Host
from gridtwin.errors import InvalidInputError
from gridtwin.runtime.config import ClusterConfig, NodeConfig, Role
from gridtwin.runtime.spares import is_on_one_host, rank_replacements

STATELESS_ROLES: tuple[Role, ...] = ("worker", "sequencer", "api", "history", "whatif")


class ReplicaGroup(NamedTuple):
    """A shard or, with `shard` None, etcd."""

    shard: int | None
    members: Sequence[NodeConfig]
    spares: Sequence[NodeConfig]
    """The running ones that are meant for this group, or for any."""

    @property
    def title(self) -> str:
        return "etcd" if self.shard is None else f"shard={self.shard}"

    def has_spare_for(self, member: NodeConfig, spares: Sequence[NodeConfig], *, is_planned: bool = True) -> bool:
        others = [node for node in spares if not is_on_one_host((node, member))]
        return bool(rank_replacements(others, self.members, member.name, is_planned=is_planned))

    def gains_from(self, spare: NodeConfig) -> bool:
        """Return whether `spare` could repair a loss that no present spare could, or could repair as well."""
        return any(
            self.has_spare_for(member, [spare], is_planned=is_planned)
            and not self.has_spare_for(member, self.spares, is_planned=is_planned)
            for member in self.members
            for is_planned in (False, True)
        )


def plan_added_nodes(
    config: ClusterConfig,
    groups: Sequence[ReplicaGroup],
    host: Host,
    base_port: int,
    counts: Mapping[Role, int],
    model_host: str | None = None,
) -> list[NodeConfig]:
    """Return a spare for each group that gains from one, and `counts` nodes of STATELESS_ROLES.

    With `model_host`, also one node for each of that host's. Names end with the revision, so none is ever reused.
    """
    nodes: list[NodeConfig] = []
    suffix, models = f"r{config.nodes_revision + 1}", [node for node in config.nodes if node.host == model_host]

    def create_node(name: str, role: Role, **fields: Any) -> NodeConfig:
        port = base_port + PORTS_PER_NODE * len(nodes)
        return NodeConfig(f"{name}-{suffix}", role, port, host.name, failure_domain=host.failure_domain, **fields)

    for group in groups:
        if group.shard is None:
            spare = create_node("etcd-spare", "etcd", is_spare=True)
            has_model = any(node.role == "etcd" for node in models)
        else:
            spare = create_node(f"spare-{group.shard}", "log", spare_for=group.shard)
            has_model = any(node.host == model_host for node in group.members)
            has_model |= any(group.shard in (node.shard, node.spare_for) for node in models)
        is_replaceable = group.shard is not None or len(group.members) > 1
        if is_replaceable and (has_model or group.gains_from(spare)):
            nodes.append(spare)
    total_counts = Counter(node.role for node in models) + Counter(counts)
    for role in STATELESS_ROLES:
        for index in range(total_counts[role]):
            nodes.append(create_node(f"{role}-{index}", role))
    if not nodes:
        raise InvalidInputError(
            f"host={host.name!r} would get no node, since no spare is lacking; give counts or --like"
        )
    return nodes


def require_successors(groups: Sequence[ReplicaGroup], host: str, running_names: Collection[str]) -> None:
    """A running member leaves only for a spare that keeps its group in as many failure domains."""
    for group in groups:
        for member in (node for node in group.members if node.host == host):
            if not group.has_spare_for(member, group.spares, is_planned=member.name in running_names):
                raise InvalidInputError(
                    f"{group.title} has no running spare that could replace {member.name}; first run "
                    f"`gridtwin cluster add-host` with --like {host}, and start that host"
                )


def plan_remaining_nodes(config: ClusterConfig, groups: Sequence[ReplicaGroup], host: str) -> tuple[NodeConfig, ...]:
    """Omit the nodes of `host`. A group that so loses an initial member gets its present members as initial ones."""
    nodes = {node.name: node for node in config.nodes if node.host != host}
    removed = [node for node in config.nodes if node.host == host]
    for group in groups:
        if group.shard is None and any(node.role == "etcd" and not node.is_spare for node in removed):
            names = {node.name for node in group.members}
            nodes |= {
                name: replace(node, is_spare=name not in names) for name, node in nodes.items() if node.role == "etcd"
            }
        elif group.shard is not None and any(node.shard == group.shard for node in removed):
            for name, node in nodes.items():
                nodes[name] = replace(node, shard=None, spare_for=group.shard) if node.shard == group.shard else node
            # The file allows one initial replica in each failure domain.
            for name in {node.domain: node.name for node in reversed(group.members) if node.name in nodes}.values():
                nodes[name] = replace(nodes[name], shard=group.shard, spare_for=None)
    return tuple(nodes.values())
