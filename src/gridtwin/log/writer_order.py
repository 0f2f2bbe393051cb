"""Which replica of a shard gets the gateways' live batches. It is only a preference: any replica accepts any entry."""

from collections.abc import Sequence

from gridtwin.runtime.config import NodeConfig


def get_writer_index(shard: int, member_count: int) -> int:
    """The rotation by `shard` divides the writers among hosts that have a replica of every shard."""
    return shard % member_count


def order_writer_first(members: Sequence[NodeConfig], shard: int) -> list[NodeConfig]:
    index = get_writer_index(shard, len(members))
    return [*members[index:], *members[:index]]
