"""A subscription to nodes that all deliver late must not multiply their load."""

from types import SimpleNamespace

from gridtwin.client.operator_subscription import Subscription, _Connection

VERSION_INTERVAL_S = 0.2


class DiscardingSocket:
    async def send_frame(self, data, message_type):
        pass


async def create_subscription(node_count):
    subscription = Subscription(SimpleNamespace(history_id=None, urls=[""] * node_count), None)
    subscription._connections = {index: _Connection(DiscardingSocket()) for index in range(node_count)}
    await subscription._activate(0)
    return subscription, list(subscription._connections.values())


async def test_every_node_is_tried_but_one_usually_serves_while_all_lag():
    subscription, connections = await create_subscription(4)
    activity = []
    for version in range(300):
        await subscription._keep_connection(connections[0], True, version * VERSION_INTERVAL_S)
        activity.append([connection.is_active for connection in connections])
    active_counts = [sum(flags) for flags in activity]
    assert max(active_counts) == 2
    assert sum(active_counts) / len(active_counts) < 1.15
    assert all(any(flags) for flags in zip(*activity, strict=True))


async def test_a_prompt_node_replaces_a_lagging_one_at_once():
    subscription, connections = await create_subscription(2)
    await subscription._keep_connection(connections[0], True, 0.0)
    assert connections[1].is_active
    await subscription._keep_connection(connections[1], False, VERSION_INTERVAL_S)
    assert [connection.is_active for connection in connections] == [False, True]
