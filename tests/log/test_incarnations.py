"""Nothing crosses incarnations, and empty disks never form a shard by themselves."""

import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.log.membership import Membership
from gridtwin.metadata.memory import MemoryStore
from gridtwin.metadata.prefixed import PrefixedStore
from gridtwin.runtime.incarnation import stamp_directory
from tests.log.harness import LogCluster, wait_until
from tests.log.incarnation_simulation import run_incarnation_schedule

SCHEDULE_COUNT = 40
INITIAL_NAMES, SPARE_NAMES = ("a0", "b0", "c0"), ("s0", "s1", "s2")


def test_random_restores_keep_the_incarnations_apart():
    simulations = [run_incarnation_schedule(seed) for seed in range(SCHEDULE_COUNT)]
    for event, min_count in (("restore", 1.8), ("epoch", 4)):
        assert sum(simulation.event_counts[event] for simulation in simulations) > min_count * SCHEDULE_COUNT


@pytest.mark.parametrize(
    ("disabled_rule", "message"),
    [
        ("node_authentication", "claims to be complete|of another incarnation"),
        ("directory_stamp", "shows entry .* of another incarnation"),
        ("fence", "beside the store of another incarnation"),
        ("join", "claims to be complete"),
    ],
)
def test_the_simulation_fails_without_a_rule(disabled_rule, message):
    with pytest.raises(AssertionError, match=message):
        [run_incarnation_schedule(seed, disabled_rule) for seed in range(SCHEDULE_COUNT)]


async def count_polls(cluster, names, poll_count):
    """Return once each of `names` has read the metadata store about `poll_count` times."""
    keys, get = [], cluster.metadata.get

    async def record_read(key):
        keys.append(key)
        return await get(key)

    cluster.metadata.get = record_read
    await wait_until(lambda: keys.count("log/v1/shards/0") >= poll_count * len(names))


@pytest.mark.parametrize("erased_names", [INITIAL_NAMES, INITIAL_NAMES[1:]])
async def test_drained_nodes_with_empty_disks_form_no_shard_while_its_members_are_down(tmp_path, erased_names):
    """A node that is not erased was replaced while it was down."""
    async with LogCluster(tmp_path, spare_count=3) as cluster:
        await cluster.stop(*INITIAL_NAMES)
        membership = Membership(0, 6, tuple(map(cluster.config.get_node, SPARE_NAMES)))
        await cluster.replace_members(membership)
        await cluster.stop(*SPARE_NAMES)
        cluster.metadata = MemoryStore()
        for name in erased_names:
            cluster.wipe(name)
        await cluster.start(*INITIAL_NAMES)
        await count_polls(cluster, INITIAL_NAMES, 6)
        assert {cluster.services[name].get_status().state for name in erased_names} == {"empty"}
        await cluster.start(*SPARE_NAMES)
        await wait_until(lambda: {cluster.services[name].get_status().state for name in erased_names} == {"spare"})


@pytest.mark.parametrize(("first_id", "second_id"), [("a", "b"), (None, "b"), ("a", None)])
def test_a_directory_of_another_incarnation_is_refused(tmp_path, first_id, second_id):
    (tmp_path / "lost+found").mkdir()
    stamp_directory(tmp_path, first_id)
    (tmp_path / "log.identity").touch()
    with pytest.raises(InvalidInputError, match=f"has data of incarnation_id={first_id}; expected {second_id}"):
        stamp_directory(tmp_path, second_id)
    stamp_directory(tmp_path, first_id)


async def test_incarnations_share_no_key_of_one_store():
    store = MemoryStore()
    first, second = PrefixedStore(store, "a/"), PrefixedStore(store, "b/")
    revision = await first.compare_and_swap("log/key", 0, b"first")
    assert (await second.get("log/key"), await second.list_prefix("log/"), await store.list_prefix("log/")) == (
        None,
        {},
        {},
    )
    assert await first.list_prefix("log/") == {"log/key": (b"first", revision)}
