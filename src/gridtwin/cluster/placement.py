"""Assigns the nodes of a layout to hosts and ports."""

import fcntl
import re
import socket
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridtwin.cluster.layout import ETCD_MEMBER_COUNT, Layout
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.files import get_temporary_directory
from gridtwin.log.writer_order import get_writer_index
from gridtwin.model.files import decode_text, read_file
from gridtwin.runtime.config import REPLICA_COUNT, NodeConfig, Role, normalize_domain
from gridtwin.runtime.config_file import validate_host
from gridtwin.runtime.tls_policy import is_loopback

PORTS_PER_NODE = 4
DEFAULT_BASE_PORT = 7400
AUTOMATIC_PORTS = range(10_000, 32_000)
"""Below Linux's ephemeral range, so that no outgoing connection takes the port of a restarting node."""

_ROLE_LOAD: dict[Role, int] = {
    "log": 10,
    "worker": 10,
    "api": 6,
    "history": 4,
    "whatif": 4,
    "etcd": 3,
    "metadata": 3,
    "sequencer": 2,
}
_WRITER_LOAD = 15
"""In addition, for the replica that terminates a shard's gateway connections. See journal/nine-machines.md."""
_METADATA_ROLES = ("etcd", "metadata")
_SHARED_DISK_PENALTY = 8
"""Log writes delay etcd's fsyncs, and with them every commit."""


class Host(NamedTuple):
    name: str
    failure_domain: str | None = None

    @property
    def domain(self) -> str:
        return normalize_domain(self.failure_domain or self.name)


class _Group(NamedTuple):
    """Nodes that should not fail together."""

    role: Role
    names: list[str]
    shard: int | None = None


def parse_host(text: str) -> Host:
    """Parse `HOST` or `HOST@FAILURE_DOMAIN`."""
    name, _, failure_domain = text.strip().partition("@")
    validate_host(name)
    if re.search("[@,;]", failure_domain):
        raise InvalidInputError(
            f"host={text[:80]!r} has @, a comma or a semicolon in its failure domain; expected one HOST@FAILURE_DOMAIN"
        )
    return Host(name, failure_domain.strip() or None)


def split_hosts(text: str) -> list[str]:
    """Split at commas. In a list without commas, spaces separate hosts, unless they could be part of a domain."""
    if "," in text:
        return [item.strip() for item in text.split(",") if item.strip()]
    words = text.split()
    if any("@" in word and "@" not in following for word, following in pairwise(words)):
        raise InvalidInputError(f"hosts={text[:80]!r} is ambiguous; separate the hosts by commas")
    return words


def read_hosts_file(path: Path) -> list[str]:
    """Return the `HOST` or `HOST@FAILURE_DOMAIN` on each line. `#` starts a comment."""
    hosts = []
    for line_number, line in enumerate(decode_text(read_file(path)).split("\n"), 1):
        text = line.partition("#")[0].strip()
        # Two words are usually an address and its name. As two hosts, one machine could get two replicas of a shard.
        if len(text.partition("@")[0].split()) > 1 or text.count("@") > 1 or re.search("[,;]", text):
            raise InvalidInputError(f"{path}: line {line_number} is {line[:80]!r}; expected one host per line")
        hosts += [text] if text else []
    if not hosts:
        raise InvalidInputError(f"{path} lists no host; expected one host per line")
    return hosts


def place_nodes(layout: Layout, hosts: Sequence[str] = (), base_port: int | None = None) -> tuple[NodeConfig, ...]:
    """Without `hosts` every node is on loopback. Without `base_port` a loopback cluster takes free ports."""
    parsed_hosts = [parse_host(text) for text in hosts] or [Host("127.0.0.1")]
    _validate_hosts(parsed_hosts)
    groups = list(_create_groups(layout))
    if base_port is None:
        is_local = len(parsed_hosts) == 1 and is_loopback(parsed_hosts[0].name)
        port_count = PORTS_PER_NODE * sum(len(group.names) for group in groups)
        base_port = allocate_ports(port_count) if is_local else DEFAULT_BASE_PORT
    placement = _Placement(parsed_hosts, base_port)
    members = placement.add_reading_shards(groups[: layout.shard_count])
    members += [placement.add_group(group) for group in groups[layout.shard_count :]]
    for group, nodes in zip(groups, members, strict=True):
        if layout.spare_count is None and group.shard is not None:
            placement.add_spares(nodes, f"spare-{group.shard}", spare_for=group.shard)
        elif layout.spare_count != 0 and group.role == "etcd":
            placement.add_spares(nodes, "etcd-spare", is_spare=True)
    return tuple(placement.nodes)


def place_added_shards(nodes: Sequence[NodeConfig], shards: Sequence[int], hosts: Sequence[str]) -> list[NodeConfig]:
    """Return the members and spares of `shards`, on the least loaded of `hosts` or, without any, of all hosts."""
    known = {node.host: Host(node.host, node.failure_domain) for node in nodes}
    spellings = {normalize_domain(name): name for name in known}
    chosen = [
        host._replace(name=spellings.get(normalize_domain(host.name), host.name)) for host in map(parse_host, hosts)
    ]
    chosen = chosen or list(known.values())
    for host in chosen:
        if host.failure_domain not in (None, known.get(host.name, host).failure_domain):
            raise InvalidInputError(f"host={host.name!r} is in failure domain {known[host.name].domain!r}")
        if host.name not in known and host.failure_domain is None and all(node.failure_domain for node in nodes):
            raise InvalidInputError(f"host={host.name!r} is new and has no failure domain; expected HOST@DOMAIN")
    chosen = [known.get(host.name, host) for host in chosen]
    _validate_hosts(chosen)
    if (len(known) == 1) != (len(chosen) == 1) or (len(known) == 1 and chosen[0].name not in known):
        expected = "only that one" if len(known) == 1 else f"at least {REPLICA_COUNT}"
        raise InvalidInputError(f"hosts={list(hosts)}, and the cluster has {len(known)}; expected {expected}")
    placement = _Placement(list({*known.values(), *chosen}), min(node.port for node in nodes))
    for node in nodes:
        placement.record_node(node, known[node.host])
    if all(is_loopback(node.host) and node.port in AUTOMATIC_PORTS for node in nodes):
        placement.skip_ports(allocate_ports(2 * REPLICA_COUNT * len(shards) * PORTS_PER_NODE))
    placement.hosts = chosen
    groups = placement.add_reading_shards([_create_shard_group(shard) for shard in shards])
    placement.hosts = list(dict.fromkeys([*chosen, *known.values()]))
    for shard, members in zip(shards, groups, strict=True):
        placement.add_spares(members, f"spare-{shard}", spare_for=shard)
    return placement.nodes[len(nodes) :]


class _Placement:
    def __init__(self, hosts: Sequence[Host], base_port: int) -> None:
        self.nodes: list[NodeConfig] = []
        self.hosts = hosts
        """Those that get further nodes."""
        self._load = dict.fromkeys(hosts, 0)
        self._next_ports = dict.fromkeys(hosts, base_port)
        self._log_hosts: set[Host] = set()
        self._metadata_hosts: set[Host] = set()
        self._pair_counts: Counter[tuple[Host, Host]] = Counter()
        """How many shards two hosts share. The fewer, the more hosts divide the load of one that fails."""

    def add_reading_shards(self, groups: Sequence[_Group]) -> list[list[NodeConfig]]:
        """The writers are chosen among the shards' hosts afterwards, or shards would share more hosts."""
        first_index, hosts = len(self.nodes), {host.name: host for host in self.hosts}
        shards = [self.add_group(group) for group in groups]
        for nodes, index in zip(shards, _choose_writers(shards), strict=True):
            writer, other = nodes[index], nodes[writer_index := _get_writer_index(nodes)]
            nodes[writer_index], nodes[index] = replace(writer, name=other.name), replace(other, name=writer.name)
            self._load[hosts[writer.host]] += _WRITER_LOAD
        self.nodes[first_index:] = [node for nodes in shards for node in nodes]
        return shards

    def add_group(self, group: _Group) -> list[NodeConfig]:
        """Put each node on the least loaded host among the failure domains that `group` uses least."""
        role, names, shard = group
        domain_counts: Counter[str] = Counter()
        group_counts: Counter[Host] = Counter()
        # Workers hold no data, so balance matters more for them than spreading over domains.
        spread, nodes = 0 if role == "worker" else 1, []
        for name in names:
            host = min(
                self.hosts,
                key=lambda host: (
                    spread * domain_counts[host.domain],
                    group_counts[host],
                    self._get_load(host, role),
                    sum(self._pair_counts[host, other] for other in group_counts if shard is not None),
                    domain_counts[host.domain],
                ),
            )
            nodes.append(self._add_node(name, role, host, shard=shard))
            domain_counts[host.domain] += 1
            if shard is not None:
                self._pair_counts.update(pair for other in group_counts for pair in ((host, other), (other, host)))
            group_counts[host] += 1
        return nodes

    def add_spares(self, members: Sequence[NodeConfig], prefix: str, **fields: Any) -> None:
        """One spare in a failure domain without a member can replace any. Otherwise each domain needs its own."""
        role, domains = members[0].role, {node.domain for node in members}
        free_hosts = [host for host in self.hosts if all(node.host != host.name for node in members)]
        choices = [[host for host in free_hosts if host.domain not in domains]]
        if not choices[0]:
            choices = [[host for host in free_hosts if host.domain == domain] for domain in sorted(domains)]
        for index, hosts in enumerate(filter(None, choices)):
            self._add_node(f"{prefix}-{index}", role, min(hosts, key=lambda host: self._get_load(host, role)), **fields)

    def _get_load(self, host: Host, role: Role) -> int:
        avoided_hosts = self._log_hosts if role in _METADATA_ROLES else self._metadata_hosts if role == "log" else ()
        return self._load[host] + _SHARED_DISK_PENALTY * (host in avoided_hosts)

    def _add_node(self, name: str, role: Role, host: Host, **fields: Any) -> NodeConfig:
        node = NodeConfig(name, role, self._next_ports[host], host.name, failure_domain=host.failure_domain, **fields)
        self.record_node(node, host)
        return node

    def record_node(self, node: NodeConfig, host: Host) -> None:
        self.nodes.append(node)
        self._load[host] += _ROLE_LOAD[node.role]
        self._next_ports[host] = max(self._next_ports[host], node.port + PORTS_PER_NODE)
        if node.role == "log":
            self._log_hosts.add(host)
        elif node.role in _METADATA_ROLES:
            self._metadata_hosts.add(host)

    def skip_ports(self, next_port: int) -> None:
        """Other clusters on this machine may have the ports that follow this one's."""
        self._next_ports = dict.fromkeys(self._next_ports, next_port)


def _get_writer_index(members: Sequence[NodeConfig]) -> int:
    assert members[0].shard is not None
    return get_writer_index(members[0].shard, len(members))


def _choose_writers(shards: Sequence[Sequence[NodeConfig]]) -> list[int]:
    """Return an index into each shard's members, such that the hosts have equal numbers of writers where possible."""
    from scipy.optimize import linear_sum_assignment

    replica_counts = Counter(node.host for nodes in shards for node in nodes)
    slots = [(host, rank) for host, count in replica_counts.items() for rank in range(count)]
    slot_hosts, slot_ranks = map(np.array, zip(*slots, strict=True))
    costs, indices = np.full((len(shards), len(slots)), np.inf), np.zeros((len(shards), len(slots)), int)
    for row, nodes in enumerate(shards):
        for index, node in sorted(enumerate(nodes), key=lambda item: item[0] == _get_writer_index(nodes)):
            is_own = slot_hosts == node.host
            costs[row, is_own] = len(shards) * slot_ranks[is_own] + (index != _get_writer_index(nodes)) / 2
            indices[row, is_own] = index
    return list(indices[linear_sum_assignment(costs)].tolist())


def allocate_ports(port_count: int) -> int:
    """Return the first of `port_count` consecutive free loopback ports.

    A cursor file makes successive calls, also from other processes, return disjoint ranges before any is bound.
    """
    with (get_temporary_directory() / "port_cursor").open("a+") as cursor_file:
        fcntl.flock(cursor_file, fcntl.LOCK_EX)
        cursor_file.seek(0)
        port = int(text) if (text := cursor_file.read()).isdigit() else AUTOMATIC_PORTS.start
        for _ in range(len(AUTOMATIC_PORTS) // port_count):
            if port not in AUTOMATIC_PORTS or port + port_count > AUTOMATIC_PORTS.stop:
                port = AUTOMATIC_PORTS.start
            if all(map(_is_port_free, range(port, port + port_count))):
                cursor_file.truncate(0)
                cursor_file.write(str(port + port_count))
                return port
            port += port_count
    raise UnavailableError(f"no {port_count} consecutive ports are free in {AUTOMATIC_PORTS}")


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def _validate_hosts(hosts: Sequence[Host]) -> None:
    name, count = Counter(host.name.lower() for host in hosts).most_common(1)[0]
    if count > 1:
        raise InvalidInputError(f"hosts lists host={name!r} {count} times")
    domains = sorted({host.domain for host in hosts})
    if len(hosts) > 1 and len(domains) < REPLICA_COUNT:
        raise InvalidInputError(
            f"hosts has the failure domains {domains}; expected one host, or at least 3 domains. For two control "
            "centres, create a cluster at each, the second with --pair-with"
        )


def _create_shard_group(shard: int) -> _Group:
    return _Group("log", [f"log-{shard}-{index}" for index in range(REPLICA_COUNT)], shard)


def _create_groups(layout: Layout) -> Iterator[_Group]:
    def create_group(role: Role, count: int, prefix: str | None = None) -> _Group:
        return _Group(role, [f"{prefix or role}-{index}" for index in range(count)])

    for shard in range(layout.shard_count + layout.result_shard_count):
        yield _create_shard_group(shard)
    yield create_group("worker", layout.worker_count)
    yield create_group("api", layout.api_count)
    yield create_group("etcd", ETCD_MEMBER_COUNT) if layout.metadata == "etcd" else create_group("metadata", 1)
    yield create_group("sequencer", layout.sequencer_count)
    yield create_group("history", layout.history_count)
    yield create_group("whatif", layout.whatif_count)
    yield create_group("log", layout.spare_count or 0, "spare")
