from functools import partial

from gridtwin.model.shard_map import create_initial_map


def _get_map(shard_count, system):
    return system.shard_map or create_initial_map(system.partition.area_count, shard_count)


def create_map_getter(shard_count):
    """Return a stand-in for `ShardClient.get_map`."""
    return partial(_get_map, shard_count)
