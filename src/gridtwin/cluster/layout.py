"""How many nodes of each role a cluster has."""

from typing import Literal

import msgspec

from gridtwin.errors import InvalidInputError
from gridtwin.runtime.config import REPLICA_COUNT
from gridtwin.runtime.config_file import MAX_NODE_COUNT

ETCD_MEMBER_COUNT = 3
FULL_SIZE_BUS_COUNT = 38_000
FULL_SIZE_CORE_COUNT = 16
MULTI_HOST_SHARD_FACTOR = 1.5
"""TLS and a real network fill a log node's core sooner, and two replicas must carry the gateways of three."""


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """With a result shard, the defaults are the full-size layout for one machine."""

    shard_count: int = 4
    result_shard_count: int = 0
    worker_count: int = 8
    sequencer_count: int = 2
    api_count: int = 2
    history_count: int = 2
    whatif_count: int = 2
    spare_count: int | None = None
    """Log nodes without a shard, which replace a failed replica. None stands for as many as the repair of any one
    host or failure domain needs, which is none on up to three hosts. Unless it is 0, etcd gets such spares too."""
    metadata: Literal["embedded", "etcd"] = "embedded"

    def __post_init__(self) -> None:
        minimums = dict.fromkeys(("shard", "worker", "sequencer", "api"), 1)
        minimums |= dict.fromkeys(("result_shard", "history", "whatif", "spare"), 0)
        for name, minimum in minimums.items():
            if (count := getattr(self, f"{name}_count")) is not None and not minimum <= count <= MAX_NODE_COUNT:
                raise InvalidInputError(f"{name}_count={count}; expected {minimum} to {MAX_NODE_COUNT}")
        if self.metadata not in ("embedded", "etcd"):
            raise InvalidInputError(f"metadata={self.metadata!r}; expected 'embedded' or 'etcd'")

    def limit_to_areas(self, area_count: int) -> "Layout":
        """Drop the shards that would have no area, and all but one such worker, which remains as a backup."""
        return msgspec.structs.replace(
            self, shard_count=min(self.shard_count, area_count), worker_count=min(self.worker_count, area_count + 1)
        )


def choose_layout(bus_count: int, core_count: int) -> Layout:
    """Scale the full-size layout down to the smaller of what the grid needs and what the cores can run."""
    full_size = Layout()
    scale = min(bus_count / FULL_SIZE_BUS_COUNT, core_count / FULL_SIZE_CORE_COUNT, 1.0)
    standby_count = 1 if core_count > 4 else 0
    background_count = 2 if scale > 0.5 else 1
    return Layout(
        shard_count=max(1, round(scale * full_size.shard_count)),
        result_shard_count=1 if scale > 0.5 else 0,
        worker_count=max(2, round(scale * full_size.worker_count)),
        sequencer_count=1 + standby_count,
        api_count=1 + standby_count,
        history_count=background_count,
        whatif_count=background_count,
    )


def choose_multi_host_layout(bus_count: int, host_count: int) -> Layout:
    """Give every role a standby, and turn the hosts that the other roles leave over into shards."""
    scaled = choose_layout(bus_count, FULL_SIZE_CORE_COUNT)
    layout = Layout(result_shard_count=scaled.result_shard_count, worker_count=scaled.worker_count, metadata="etcd")
    if host_count > REPLICA_COUNT:  # Like a repaired shard, each then outlasts a restart after the loss of a host.
        layout = msgspec.structs.replace(
            layout, sequencer_count=3, api_count=3, worker_count=max(3, layout.worker_count)
        )
    other_count = layout.sequencer_count + layout.api_count + layout.history_count + layout.whatif_count
    free_host_count = max(0, host_count - layout.worker_count - other_count - ETCD_MEMBER_COUNT)
    min_shard_count = max(
        scaled.shard_count, min(int(MULTI_HOST_SHARD_FACTOR * scaled.shard_count), 2 * host_count // REPLICA_COUNT)
    )
    shard_count = max(min_shard_count, free_host_count // REPLICA_COUNT - layout.result_shard_count)
    return msgspec.structs.replace(layout, shard_count=shard_count)
