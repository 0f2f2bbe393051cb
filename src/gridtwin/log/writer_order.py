"""Which replica of a shard gets the gateways' live batches. It is only a preference: any replica accepts any entry."""

from collections.abc import Sequence

from gridtwin.runtime.config import NodeConfig


def order_writer_first(members: Sequence[NodeConfig], shard: int) -> list[NodeConfig]:
    """The rotation by `shard` divides the writers among hosts that have a replica of every shard."""
    index = shard % len(members)
    return [*members[index:], *members[:index]]
