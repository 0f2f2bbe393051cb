import numpy as np
import pytest

from gridtwin.simulator.runner import select_gateways


@pytest.mark.parametrize(
    ("shard_count", "process_count", "shards_per_process"), [(1, 3, 1), (4, 10, 2), (6, 12, 1), (6, 3, 2), (5, 3, 5)]
)
def test_processes_divide_the_gateways_and_the_shards(shard_count, process_count, shards_per_process):
    rank, shard = np.random.default_rng(1).permutation(600), np.arange(600) // 20 % shard_count
    selections = [select_gateways(rank, shard, index, process_count) for index in range(process_count)]
    assert sorted(np.concatenate(selections)) == list(range(600))
    assert {len(np.unique(shard[gateways])) for gateways in selections} == {shards_per_process}


def test_every_process_gets_a_gateway_when_a_shard_has_few():
    shard = np.array([0, 0, 0, 1])
    assert [len(select_gateways(np.arange(4), shard, index, 4)) for index in range(4)] == [1, 1, 1, 1]
