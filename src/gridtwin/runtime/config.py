"""The cluster configuration, which every machine reads from the same TOML file."""

import functools
import hashlib
import os
import unicodedata
from typing import TYPE_CHECKING, Literal

import msgspec

from gridtwin.errors import NotFoundError

if TYPE_CHECKING:
    from gridtwin.model.shard_map import ShardMap
    from gridtwin.model.system import System

NODE_ID_HEADER = "Gridtwin-Node-Id"
REPLICA_COUNT = 3
"""The log nodes of a complete shard."""

Role = Literal["log", "worker", "sequencer", "api", "history", "whatif", "metadata", "etcd"]
TlsMode = Literal["off_loopback", "always"]


@functools.cache
def normalize_domain(name: str) -> str:
    """Return one spelling for names that differ only in case, width, spaces or a final dot."""
    return "".join(unicodedata.normalize("NFKC", name).casefold().split()).rstrip(".")


class Address(msgspec.Struct, frozen=True, array_like=True):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class NodeConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One process. It uses the three ports that start at `port`; an etcd member uses four."""

    name: str
    role: Role
    port: int
    host: str = "127.0.0.1"
    shard: int | None = None
    """The shard of which a log node is an initial replica; a log node without one is a spare."""
    failure_domain: str | None = None
    spare_for: int | None = None
    """The shard for which a spare log node was placed. Another takes it only if it has no equally good one."""
    is_spare: bool = False
    """An etcd node that is no initial member, and runs no server until it replaces one."""

    @property
    def domain(self) -> str:
        """The effective failure domain: the host, unless `failure_domain` names a larger unit such as a rack."""
        return normalize_domain(self.failure_domain or self.host)

    @property
    def ports(self) -> range:
        return range(self.port, self.port + (4 if self.role == "etcd" else 3))

    @property
    def rpc_address(self) -> Address:
        return Address(self.host, self.port)

    @property
    def public_address(self) -> Address:
        """Where a log node accepts gateways, an API node accepts HTTP and an etcd member accepts clients."""
        return Address(self.host, self.port + 1)

    @property
    def monitoring_address(self) -> Address:
        return Address(self.host, self.port + 2)


class LogConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    max_data_bytes: int | None = None
    """The limit for one log node's data directory; without it the file system's free space is the limit."""
    replace_after_s: float = 60.0
    """How long a replica or an etcd member must be unreachable before a spare replaces it."""
    segment_bytes: int = 64 * 2**20
    scrub_interval_s: float = 3600.0
    """The pause between two passes that verify every local segment."""
    compaction: bool = False
    """Rewrites every segment of readings as Parquet, as `gridtwin log compact` does on request. That saves 40% of a
    normal day, whose batches are small, but nothing in a storm, where it would double the writes and take 6
    cores. Turn it on where disk space is scarcer than CPU and disk bandwidth; see journal/compaction.md."""
    compact_after_s: float = 300.0
    """How long a sealed segment of readings stays in the raw format, which is faster to query."""
    archive: str | None = None
    """An absolute directory or s3://BUCKET/PREFIX to which old segments move; without it they stay on the replicas."""
    archive_endpoint_url: str | None = None
    archive_mirror: str | None = None
    """A second location, on another disk, that gets a copy of every archived object."""
    archive_is_redundant: bool | None = None
    """Whether the archive survives the loss of a disk; by default, only S3 without `archive_endpoint_url` does.
    Without that or a mirror, no local copy is deleted."""
    archive_prefix: str = ""
    """Precedes the key of each archived segment. `restore` and `cluster reset` set it, so that the new incarnation
    and the earlier one never delete each other's objects. Never edit it."""
    archive_after_s: float = 86400.0
    retention_s: float | None = None
    """Readings, versions and answers are deleted for good at this age, in the archive too. Without it, never."""
    audit_retention_s: float | None = None
    """Audit records are deleted for good at this age, which is at least `retention_s`. Without it, never."""
    forgets_expired_answers: bool = False
    """Also deletes the keys of the answers that `retention_s` has deleted, about 80 bytes each. It is off because the
    ID of such a what-if then gets status 404 instead of the documented 410. Turn it on where nothing may outlive the
    retention time without bound; see journal/life-cycle.md."""

    @property
    def archive_locations(self) -> list[str]:
        return [location for location in (self.archive, self.archive_mirror) if location]


class IngestConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    group_commit_ms: float = 20.0
    """How often a log node reads its gateways and appends an entry; see journal/gateway-port.md. While the replicas of
    a busy shard share its gateways, each takes up to twice as long."""
    max_gateway_bytes_per_s: int = 16 * 2**20
    """The live bytes that one gateway may send, with a burst of 16 s. A reading has 10 bytes."""


class EstimationConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    version_interval_ms: float = 50.0
    """The shortest time between the starts of two attempts."""
    as_of_lag_ms: float = 100.0
    """The least by which the as-of time trails the cluster clock. It also waits for gateways that flush often."""


class ContingencyConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    cores_per_node: float = 0.25
    """The CPU that each what-if node may spend on continuous N-1, of which it can use one core. 0 turns it off."""


class ClusterConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Relative paths are resolved against the configuration file's directory when it is loaded."""

    format_version: int
    nodes: tuple[NodeConfig, ...]
    model_path: str = "model"
    secrets_directory: str = "secrets"
    data_directory: str = "data"
    incarnation_id: str | None = None
    """Drawn by `cluster init`, `restore` and `cluster reset`; never edit it. Nodes, disks and metadata of different
    incarnations do not mix. A cluster that 0.4.0 or earlier has created has none. See journal/incarnations.md."""
    nodes_revision: int = 0
    """Counts the runs of `cluster add-host`, `remove-host` and `shards add`; never edit it. A node that has heard of a
    later one uses that list of nodes instead."""
    tls: TlsMode = "off_loopback"
    public_hosts: tuple[str, ...] = ()
    """The names or addresses of proxies and NAT that clients dial. `gridtwin cluster certify` adds them to every
    host's certificate."""
    result_shard_count: int = 0
    """This many shards, the last that are not in `added_shards`, have no areas and no gateways. Versions and answers
    are stored there, so that they never queue behind readings. It takes three more log nodes for each, so it pays only
    on a grid whose log nodes are busy. See journal/result-shard.md."""
    added_shards: tuple[int, ...] = ()
    """The shards of readings that `shards add` has added; never edit it. They store no results."""
    shard_block_count: int | None = None
    """Of the first shard map, as in `create_initial_map`; never edit it."""
    log: LogConfig = LogConfig()
    ingest: IngestConfig = IngestConfig()
    estimation: EstimationConfig = EstimationConfig()
    contingencies: ContingencyConfig = ContingencyConfig()

    @property
    def shard_count(self) -> int:
        """Of `reading_shards`, whose numbers need not be consecutive."""
        return self.total_shard_count - self.result_shard_count

    @property
    def initial_shard_count(self) -> int:
        """Of the shards that stored readings when the cluster was created."""
        return self.shard_count - len(self.added_shards)

    @property
    def reading_shards(self) -> list[int]:
        return [*range(self.initial_shard_count), *self.added_shards]

    @property
    def blob_shards(self) -> list[int]:
        """Those that may store versions, answers and the audit log."""
        return [shard for shard in range(self.total_shard_count) if shard not in self.added_shards]

    @property
    def total_shard_count(self) -> int:
        return len({node.shard for node in self.nodes if node.shard is not None})

    def get_shard_map(self, system: "System") -> "ShardMap":
        from gridtwin.model.shard_map import create_initial_map  # Most commands need no NumPy.

        area_count = system.partition.area_count
        return system.shard_map or create_initial_map(area_count, self.initial_shard_count, self.shard_block_count)

    def get_node_id(self, node: NodeConfig) -> str:
        """Return a hash of the node's directory, which differs between the clusters of one machine."""
        return hashlib.sha256(os.fsencode(os.path.realpath(self.data_directory)) + node.name.encode()).hexdigest()[:16]

    def get_nodes(self, role: Role) -> list[NodeConfig]:
        return [node for node in self.nodes if node.role == role]

    def find_node(self, name: str) -> NodeConfig | None:
        return next((node for node in self.nodes if node.name == name), None)

    def get_node(self, name: str) -> NodeConfig:
        if (node := self.find_node(name)) is None:
            raise NotFoundError(f"node name={name!r} is not in the configuration")
        return node
